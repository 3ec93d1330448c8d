package pool

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	locateTimeout = 4 * time.Second
	// A tree is located at most once in each locateInterval, which is shorter than the leases of the links to its holders.
	locateInterval = 5 * time.Second
	// maxLinkedHolders bounds the links that one batch of trees causes. Hosts that are no more are all linked without asking.
	maxLinkedHolders    = 24
	maxUnlocatedHolders = 3
)

// locateTrees implements copies.Locator.
func (s *Service) locateTrees(ctx context.Context, project claim.ProjectID, roots []tree.Root) (map[claim.DeviceID]int, error) {
	return s.countHolders(ctx, project, roots, true)
}

// countHolders is countHeldTrees on this host or on another.
func (s *Service) countHolders(ctx context.Context, project claim.ProjectID, roots []tree.Root, includesTakers bool) (map[claim.DeviceID]int, error) {
	ids, request := make([]treeID, len(roots)), codec.AppendBool(append([]byte{requestLocate}, project[:]...), includesTakers)
	for index, root := range roots {
		ids[index] = computeTreeID(root)
		request = append(request, ids[index][:]...)
	}
	if h := s.host.Load(); h != nil && h.isInformed(project) {
		return h.countHeldTrees(project, ids, includesTakers)
	}
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	response, err := s.askAny(ctx, s.orderByLink(s.listHosts(project)), request)
	decoder, heldCounts := codec.NewDecoder(response), map[claim.DeviceID]int{}
	for decoder.Len() > 0 {
		device := claim.DeviceID(decoder.ReadRef())
		heldCounts[device] = int(decoder.ReadBounded(copies.MaxQueryVersions))
	}
	return heldCounts, cmp.Or(err, decoder.Finish())
}

func (s *Service) answerLocate(ctx context.Context, h *host, remote claim.DeviceID, decoder *codec.Decoder) (response []byte, err error) {
	project, includesTakers := claim.ProjectID(decoder.ReadRef()), decoder.ReadBool()
	var ids []treeID
	for decoder.Len() > 0 && len(ids) < copies.MaxQueryVersions {
		ids = append(ids, readTreeID(decoder))
	}
	if err := s.finishRequest(ctx, decoder, remote, project); err != nil {
		return nil, err
	}
	if !h.isInformed(project) {
		return nil, errUninformed
	}
	heldCounts, err := h.countHeldTrees(project, ids, includesTakers)
	for device, count := range heldCounts {
		response = binary.AppendUvarint(append(response, device[:]...), uint64(count))
	}
	return response, err
}

// countHeldTrees returns for each reachable host how many of ids it has or is fetching. A command that waits for copies
// also has to ask those that are about to take one, since their records may be late.
func (h *host) countHeldTrees(project claim.ProjectID, ids []treeID, includesTakers bool) (map[claim.DeviceID]int, error) {
	hosts, heldCounts := h.takeSnapshot(nil), map[claim.DeviceID]int{}
	for _, id := range ids {
		key := treeKey{project, id}
		row, err := readRow(h.ledger.index, key)
		if err != nil {
			return nil, err
		}
		described := hosts.describeTree(key, row)
		if includesTakers && row.isClaimed() {
			for _, taker := range hosts.getView(project).Assess(described).Takers {
				if described.GetState(taker) == placement.None {
					described.Holdings = append(described.Holdings, placement.Holding{Host: taker, State: placement.Reserved})
				}
			}
		}
		for _, device := range hosts.listDevices(described.Holdings, func(state placement.State) bool { return state != placement.Declined }) {
			heldCounts[device]++
		}
	}
	return heldCounts, nil
}

// holderFinder batches the trees that readers and pins wait for.
type holderFinder struct {
	mutex sync.Mutex
	// pending has a key for each project whose goroutine runs.
	pending map[claim.ProjectID][]tree.Root
	// isRecent holds the trees that were queued since recentTime.
	isRecent   map[treeKey]bool
	recentTime time.Time
}

// findHolders implements replication.HolderFinder. A tree that no read waits for and that a linked keeper has not offered
// is usually a late edit. Hosts get those last, and links to them would delay further edits.
func (s *Service) findHolders(project claim.ProjectID, root tree.Root, isUrgent bool) {
	engine := s.options.Engine
	switch _, hostCount := s.options.Catalog.GetCopyCount(project); {
	case hostCount == 0:
	case isUrgent || len(engine.ListLinkedKeepers(project)) == 0:
		s.queueTree(project, root)
	default:
		s.tasks.RunAfter(replication.HostBatchInterval+time.Second, func() {
			if engine.GetDownloadState(project, root) == fetch.DownloadUnavailable {
				s.queueTree(project, root)
			}
		})
	}
}

func (s *Service) queueTree(project claim.ProjectID, root tree.Root) {
	f, key := &s.finder, treeKey{project, computeTreeID(root)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.recentTime) > locateInterval || len(f.isRecent) > copies.MaxQueryVersions {
		f.isRecent, f.recentTime = map[treeKey]bool{}, time.Now()
	}
	if f.pending == nil {
		f.pending = map[claim.ProjectID][]tree.Root{}
	}
	roots, isRunning := f.pending[project]
	if f.isRecent[key] || len(roots) == copies.MaxQueryVersions {
		return
	}
	if f.isRecent[key], f.pending[project] = true, append(roots, root); !isRunning {
		s.tasks.Go(func() { s.linkHolders(s.tasks.Context(), project) })
	}
}

func (s *Service) linkHolders(ctx context.Context, project claim.ProjectID) {
	for f := &s.finder; ; {
		f.mutex.Lock()
		roots := f.pending[project]
		if f.pending[project] = nil; len(roots) == 0 {
			delete(f.pending, project)
			f.mutex.Unlock()
			return
		}
		f.mutex.Unlock()
		roots = slices.DeleteFunc(roots, func(root tree.Root) bool {
			isComplete, _ := s.options.Content.IsComplete(project, root)
			return isComplete
		})
		if len(roots) == 0 {
			continue
		}
		holders := s.listHosts(project)
		if len(holders) > maxUnlocatedHolders {
			// If no host answers, any of them may be a holder that has just returned.
			if heldCounts, err := s.countHolders(ctx, project, roots, false); err == nil {
				holders = slices.SortedFunc(maps.Keys(heldCounts), func(a, b claim.DeviceID) int { return cmp.Compare(heldCounts[b], heldCounts[a]) })
			}
		}
		s.options.Engine.LinkSources(project, holders[:min(len(holders), maxLinkedHolders)]...)
	}
}
