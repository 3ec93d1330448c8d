package pool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
)

// Placement needs room for the whole size of a tree. If no host has that much, one that holds another version of the file
// or a part of this one fetches the tree's nodes, and takes it if the chunks that it lacks fit.

const (
	measureTimeout = time.Minute
	// measureLifetime is the time after which a tree that did not fit is measured again.
	measureLifetime = 10 * time.Minute
)

type sharingState struct {
	isRunning bool
	// nextTimes has, for the stuck trees that were examined, when that is due again.
	nextTimes map[treeKey]time.Time
}

// measureStuckTree starts to measure one stuck tree in the background.
func (p *planner) measureStuckTree(context.Context) error {
	s := &p.sharing
	maps.DeleteFunc(s.nextTimes, func(_ treeKey, nextTime time.Time) bool { return time.Now().After(nextTime) })
	if s.isRunning || p.handoff.isActive() || p.getUnstoredRoomBytes() <= 0 {
		return nil
	}
	for key := range p.handoff.stuck {
		if !s.nextTimes[key].IsZero() {
			continue
		}
		s.nextTimes[key] = time.Now().Add(maxRetryDelay)
		item, isKnown, err := p.examineTree(key)
		if err != nil {
			return err
		}
		if !isKnown || !p.mayHaveChunks(item) {
			continue
		}
		next, err := p.newCandidate(item)
		if s.isRunning = err == nil; s.isRunning {
			p.options.Engine.LinkSources(key.project, append(p.hosts.listDevices(item.Holdings, placement.State.HasBytes), next.version.Author)...)
			p.runInBackground(func(ctx context.Context) func() error { return p.measureTree(ctx, next) })
		}
		return err
	}
	return nil
}

// mayHaveChunks reports whether this host holds another version of the file, or has begun a download of the tree.
func (p *planner) mayHaveChunks(item examined) bool {
	_, isStarted, _ := p.options.Store.ForProject(item.key.project).Stat(item.root.Ref) // After an error the tree is examined again.
	return isStarted || (item.ListRelatedHosts != nil && slices.Contains(item.ListRelatedHosts(), p.key))
}

// getUnstoredRoomBytes is getRoomBytes by the size of the whole store, which is the host's use once its copies share chunks.
func (p *planner) getUnstoredRoomBytes() int64 {
	return min(p.getRoomBytes(), p.hosting.CapacityBytes-p.options.Store.Stats().StoredBytes-p.taking.reservedBytes)
}

// measureTree does not run on the planner's goroutine, but its result does.
func (p *planner) measureTree(ctx context.Context, next *candidate) (apply func() error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	var absentBytes int64
	measureErr := p.options.Engine.FetchNodes(ctx, next.key.project, next.version.Version)
	if measureErr == nil {
		absentBytes, measureErr = p.options.Retention.MeasureAbsentBytes(ctx, next.key.project, next.version.Root)
	}
	isMeasured := measureErr == nil
	return func() error {
		p.sharing.isRunning = false
		item, isKnown, err := p.examineTree(next.key)
		switch {
		case !isMeasured || !isKnown || !item.IsStuck() || !item.View.MayGive(item.Tree, p.key) || p.taking.downloads[next.key] != nil:
		case absentBytes > p.getUnstoredRoomBytes():
			p.sharing.nextTimes[next.key] = time.Now().Add(measureLifetime)
		default:
			next.sharedBytes = max(0, item.Size-absentBytes)
			p.reserveTree(next, item.own)
		}
		return errors.Join(err, p.publishEntries())
	}
}
