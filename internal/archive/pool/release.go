package pool

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// releaseInterval batches the releases, each of which may rewrite packs.
	releaseInterval = 500 * time.Millisecond
	// maxReleaseBytes bounds what one release has other devices read, beyond its first tree.
	maxReleaseBytes = 16 << 30
)

// releaseState holds the trees that this host should try to free. The records only select them: each is freed after
// other devices have verified it.
type releaseState struct {
	queue map[treeKey]bool
	// isTruncated is set if the queue lacks trees, which a later scan finds.
	isTruncated, isRunning bool
	nextTime               time.Time
	failureCount           int
}

func newReleaseState() releaseState { return releaseState{queue: map[treeKey]bool{}} }

func (r *releaseState) addTree(key treeKey) {
	if len(r.queue) >= maxListedCount && !r.queue[key] {
		// Replacing a random tree keeps those that cannot be released from hiding all others.
		r.isTruncated = true
		for dropped := range r.queue {
			delete(r.queue, dropped)
			break
		}
	}
	r.queue[key] = true
}

// releaseBatch is some trees of one project with one rule.
type releaseBatch struct {
	project claim.ProjectID
	rule    copies.ReleaseRule
	trees   []retention.PooledTree
	// partial has the versions of declined trees, of which a canceled download may have left a part.
	partial   []completeness.Version
	byteCount int64
}

// selectRule returns the confirmations that a copy needs. For a repair only hosts confirm, and this host's member stays.
func (p *planner) selectRule(item examined) copies.ReleaseRule {
	isRepair, members := item.own == placement.Handing, map[string]bool{}
	for _, role := range item.View.Roles {
		if role.IsStaying() && (isRepair || role.Key != p.key) {
			members[role.Member] = true
		}
	}
	if plan := p.plans[computeProjectKey(item.key.project)]; plan.isFormer {
		for _, permitted := range plan.applicants {
			members[permitted.MemberName] = true
		}
	}
	return copies.ReleaseRule{CopyCount: item.View.CopyCount, MemberCount: min(item.View.CopyCount, len(members)), NeedsHosts: isRepair}
}

// startRelease frees one batch in the background.
func (p *planner) startRelease(context.Context) error {
	r := &p.release
	if r.isRunning || len(r.queue) == 0 || time.Now().Before(r.nextTime) {
		return nil
	}
	var batch *releaseBatch
	for key := range r.queue {
		if batch != nil && (key.project != batch.project || batch.byteCount > maxReleaseBytes) {
			continue
		}
		item, isKnown, err := p.examineTree(key)
		if err != nil {
			return err
		}
		if !isKnown || !p.isReleasable(item) {
			delete(r.queue, key)
			continue
		}
		if rule := p.selectRule(item); batch == nil {
			batch = &releaseBatch{project: key.project, rule: rule}
		} else if rule != batch.rule {
			continue
		}
		delete(r.queue, key)
		if err := p.addToBatch(batch, item); err != nil {
			return err
		}
	}
	if batch != nil {
		r.isRunning = true
		p.runInBackground(func(ctx context.Context) func() error { return p.runRelease(ctx, batch) })
	}
	return nil
}

func (p *planner) isReleasable(item examined) bool {
	role, isServed := item.View.FindRole(p.key)
	if item.own == placement.Declined {
		return isServed && (item.UnplacedCount == 0 || role.IsLeaving) && item.IsSettled()
	}
	return isServed && item.own.HasBytes() && (role.IsLeaving || item.own != placement.Held) && item.IsSettled()
}

func (p *planner) addToBatch(batch *releaseBatch, item examined) error {
	versions, err := listVersions(p.ledger.index, item.key, item.root, math.MaxInt)
	isPooled, pooledErr := p.options.Retention.IsPooled(item.key.project, item.root)
	_, isStarted, statErr := p.options.Store.ForProject(item.key.project).Stat(item.root.Ref)
	if err := errors.Join(err, pooledErr, statErr); err != nil || len(versions) == 0 {
		return err
	}
	if isPooled {
		batch.trees, batch.byteCount = append(batch.trees, retention.PooledTree{Root: item.root, Versions: versions}), batch.byteCount+item.Size
		return nil
	}
	p.setState(item.key, item.Size, item.own, placement.None)
	for index := 0; index < len(versions) && isStarted; index++ {
		batch.partial = append(batch.partial, versions[index].Version)
	}
	return nil
}

// runRelease does not run on the planner's goroutine, but its result does.
func (p *planner) runRelease(ctx context.Context, batch *releaseBatch) (apply func() error) {
	if len(batch.partial) > 0 {
		p.logFailure("free canceled downloads", p.options.Retention.FreeCached(ctx, batch.project, batch.partial))
	}
	var released []tree.Root
	var reason string
	var err error
	if len(batch.trees) > 0 {
		released, reason, err = p.options.Retention.ReleasePooled(ctx, batch.project, batch.trees, batch.rule)
	}
	return func() error {
		r := &p.release
		r.isRunning, r.nextTime = false, time.Now().Add(releaseInterval)
		p.scan.isRequested = p.scan.isRequested || r.isTruncated || len(released) > 0
		r.isTruncated = false
		if err != nil {
			return err
		}
		if len(released) == len(batch.trees) {
			r.failureCount = 0
			p.releaseReason.Store(nil)
		} else {
			p.recordReleaseFailure(batch, len(released), reason)
		}
		return nil // applyHoldChanges retracts the released trees.
	}
}

// recordReleaseFailure delays the next attempt at random, because two hosts that free one tree refuse each other.
func (p *planner) recordReleaseFailure(batch *releaseBatch, releasedCount int, reason string) {
	r := &p.release
	if r.failureCount++; releasedCount > 0 {
		r.failureCount = 1
	}
	r.nextTime = r.nextTime.Add(rand.N(min(minRetryDelay<<min(r.failureCount-1, 16), maxRetryDelay)))
	project, _ := p.options.Catalog.GetProject(batch.project)
	description := fmt.Sprintf("to free %s of project %q, it needs confirmations from %s of at least %s",
		english.Plural(len(batch.trees)-releasedCount, "version", ""), project.Name,
		english.Plural(max(batch.rule.CopyCount, p.options.MinCopies), "other device", ""), english.Plural(max(1, batch.rule.MemberCount), "member", ""))
	if p.options.MinCopies > batch.rule.CopyCount {
		description += ", because of min_copies"
	}
	description += "; add a host or a keeper"
	if reason != "" {
		description += " (" + reason + ")"
	}
	p.releaseReason.Store(&description)
	for _, item := range batch.trees {
		r.addTree(treeKey{batch.project, computeTreeID(item.Root)})
	}
	if batch.rule.NeedsHosts {
		p.handoff.failureCount++
	}
}
