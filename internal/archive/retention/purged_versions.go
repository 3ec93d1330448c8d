package retention

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// purgedVersions keeps out of an eviction the purged and pruned versions that lack their confirmations. Devices whose
// delays have ended never confirm them, so they would refuse each eviction of their directory until the delay ends here.
type purgedVersions struct {
	eviction *eviction
	// pending holds the stored purged versions until flushCandidates.
	pending []candidate
	// isKept omits the moves.
	isKept map[completeness.Version]bool
}

// listNotices describes the kept versions, if there are any.
func (p *purgedVersions) listNotices() []string {
	if len(p.isKept) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("kept %s that too few other devices still hold, until purge_delay ends here", english.Plural(len(p.isKept), "purged or pruned file version", ""))}
}

// addCandidate passes item to the next filter, unless it may have to be kept.
func (p *purgedVersions) addCandidate(ctx context.Context, item candidate) error {
	switch isPurged, err := p.isStoredAndPurged(item); {
	case err != nil:
		return err
	case !isPurged:
		return p.eviction.partial.addCandidate(ctx, item)
	}
	if p.pending = append(p.pending, item); len(p.pending) < copies.MaxQueryVersions {
		return nil
	}
	return p.flushCandidates(ctx)
}

// isStoredAndPurged also accepts an unlisted move of such a version, because a prune names no moves.
func (p *purgedVersions) isStoredAndPurged(item candidate) (isPurged bool, err error) {
	s := p.eviction.service
	if s.options.Catalog.GetPurgeRevision() == 0 {
		return false, nil
	}
	if _, isStored, err := s.store.ForProject(p.eviction.project).Stat(item.Root.Ref); !isStored {
		return false, err
	}
	err = s.Policy.options.Fold.Read(p.eviction.project, func(view *fold.View) error {
		if isPurged = view.IsVersionPurged(item.Permanode, item.Claim); isPurged || !item.isMove || view.IsListedVersion(item.Permanode, item.Claim, item.Root) {
			return nil
		}
		for head := range view.ScanHistory(item.Permanode, claim.KeyContent) {
			isPurged = isPurged || (head.Value != nil && head.Content().Root == item.Root && view.IsVersionPurged(item.Permanode, head.Claim))
		}
		return nil
	})
	if !isPurged || err != nil {
		return false, err
	}
	isErased, err := s.IsErased(p.eviction.project, item.Version, item.isMove)
	return !isErased, err
}

// flushCandidates passes to the next filter the pending versions that enough other devices have.
func (p *purgedVersions) flushCandidates(ctx context.Context) error {
	e, versions := p.eviction, make([]completeness.Version, len(p.pending))
	for index, item := range p.pending {
		versions[index] = item.Version
	}
	c, err := e.service.newClassifier(e.project)
	if err != nil {
		return err
	}
	e.target = max(e.target, e.service.getEvictionTarget(e.project))
	counts, err := e.service.options.Copies.NewConfirmer(e.project).CountStored(ctx, convertVersions(versions), e.target)
	for index := 0; index < len(counts) && err == nil; index++ {
		err = p.addIfConfirmed(ctx, c, p.pending[index], counts[index])
	}
	p.pending = p.pending[:0]
	return err
}

func (p *purgedVersions) addIfConfirmed(ctx context.Context, c *classifier, item candidate, copyCount int) error {
	result, classifyErr := c.classifyVersion(item.Version, item.isMove)
	target, err := p.eviction.selectTarget(item.Root, result)
	switch err = cmp.Or(classifyErr, err); {
	case err != nil:
		return err
	case copyCount >= target:
		return p.eviction.partial.addCandidate(ctx, item)
	case !item.isMove:
		p.isKept[item.Version] = true
	}
	return nil
}
