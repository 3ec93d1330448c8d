package retention

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// partialVersions keeps out of an eviction the partial downloads of replaced or deleted versions that no other
// device has. If their only copy is lost, they could never be confirmed, and would refuse every eviction of their file
// and every drop of their project.
type partialVersions struct {
	eviction *eviction
	// pending holds the partial downloads until flushCandidates.
	pending []candidate
	isKept  map[tree.Root]bool
}

func newPartialVersions(e *eviction) *partialVersions {
	return &partialVersions{eviction: e, isKept: map[tree.Root]bool{}}
}

// listNotices describes the kept versions, if there are any.
func (p *partialVersions) listNotices() []string {
	if len(p.isKept) == 0 {
		return nil
	}
	notice := fmt.Sprintf("kept what has arrived of %s that no reachable device has whole", english.Plural(len(p.isKept), "replaced or deleted file version", ""))
	if p.eviction.isDrop {
		notice += "; `pmesh reclaim` frees it"
	}
	return []string{notice}
}

// addCandidate passes item to the eviction, unless it may have to be kept.
func (p *partialVersions) addCandidate(ctx context.Context, item candidate) error {
	isPartial, err := p.isOldPartialDownload(item)
	switch {
	case err != nil:
		return err
	case !isPartial:
		return p.eviction.addCandidate(ctx, item)
	}
	if p.pending = append(p.pending, item); len(p.pending) < copies.MaxQueryVersions {
		return nil
	}
	return p.flushCandidates(ctx)
}

func (p *partialVersions) isOldPartialDownload(item candidate) (bool, error) {
	if item.includesAbsent || item.Root.Depth == 0 {
		return false, nil
	}
	s, project := p.eviction.service, p.eviction.project
	if _, isPresent, err := s.store.ForProject(p.eviction.project).Stat(item.Root.Ref); !isPresent {
		return false, err
	}
	if isComplete, err := s.tracker.IsComplete(project, item.Root); isComplete || err != nil {
		return false, err
	}
	isCurrent, err := s.Policy.options.Fold.IsCurrent(project, item.Permanode, item.Root)
	return !isCurrent, err
}

// flushCandidates passes to the eviction the pending versions that another device has.
func (p *partialVersions) flushCandidates(ctx context.Context) error {
	if len(p.pending) == 0 {
		return nil
	}
	versions := make([]copies.Version, len(p.pending))
	for index, item := range p.pending {
		versions[index] = copies.Version{Claim: item.Claim, Permanode: item.Permanode, Root: item.Root}
	}
	counts, err := p.eviction.service.options.Copies.NewConfirmer(p.eviction.project).CountStored(ctx, versions, cacheConfirmations)
	for index := 0; index < len(counts) && err == nil; index++ {
		if counts[index] == 0 {
			p.isKept[p.pending[index].Root] = true
		} else {
			err = p.eviction.addCandidate(ctx, p.pending[index])
		}
	}
	p.pending = p.pending[:0]
	return err
}
