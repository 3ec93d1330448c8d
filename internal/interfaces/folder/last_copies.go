package folder

import (
	"sync"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// lastCopySearch finds the evicted files of a folder that a device is waiting for and no device in reach stores.
type lastCopySearch struct {
	mutex sync.Mutex
	// isLast has the versions that are pending or being looked up, with false, and those that no device stores.
	isLast    map[copies.Version]bool
	pending   []copies.Version
	isRunning bool
}

// isLastCopy is false until a lookup in the background has found no holder of version. A scan follows that.
func (p *peerProject) isLastCopy(version state.Version) bool {
	s, key := &p.lastCopies, copies.Version{Claim: version.Claim, Permanode: version.Permanode, Root: version.Content.Root}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isLast, isKnown := s.isLast[key]
	if isKnown {
		return isLast
	}
	if s.isLast == nil {
		s.isLast = map[copies.Version]bool{}
	}
	if s.isLast[key], s.pending = false, append(s.pending, key); !s.isRunning {
		s.isRunning = true
		p.group.Go(p.findLastCopies)
	}
	return false
}

func (p *peerProject) findLastCopies() {
	s, hasFoundCopy := &p.lastCopies, false
	s.mutex.Lock()
	for len(s.pending) > 0 {
		versions := s.pending[:min(len(s.pending), copies.MaxQueryVersions)]
		s.pending = s.pending[len(versions):]
		s.mutex.Unlock()
		sources, err := p.peer.Copies().FindSources(p.group.Context(), p.id, versions, nil, false)
		s.mutex.Lock()
		for index, version := range versions {
			if delete(s.isLast, version); err == nil && len(sources[index]) == 0 {
				s.isLast[version], hasFoundCopy = true, true
			}
		}
	}
	s.isRunning = false
	if s.mutex.Unlock(); hasFoundCopy {
		p.folder.Rescan()
	}
}
