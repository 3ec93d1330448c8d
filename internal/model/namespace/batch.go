package namespace

import (
	"cmp"
	"context"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Batch saves many changes to one project with few claims and fsyncs, in bounded memory. It commits
// them in groups, in order, so it is not atomic. An item that depends on one in the open group, such
// as the delete of a directory after that of its child, starts a new group.
//
// A Batch is for one goroutine. After an Add method has failed because of its path or its source, the
// batch remains usable. After a failed commit, the items without a result may or may not be saved.
type Batch struct {
	namespace *Namespace
	project   claim.ProjectID
	options   BatchOptions
	// refusesCatchUpWrite makes AddFile return the refusal of its path before it reads the source.
	refusesCatchUpWrite bool
	// ownsStart is set if the batch has opened options.Start.
	ownsStart bool
	// deleteTimestamp is that of all groups with a delete, by which Restore sees them as one command.
	deleteTimestamp int64

	// group is open. committing is the previous one, which is saved meanwhile. Both may be nil.
	group, committing *batchGroup
	reportedCount     int
	summary           Summary
	// err is the first failure of a commit. Every later call returns it.
	err error
}

// NewBatch starts a batch. The caller adds items, calls Commit, and always calls Close.
func (n *Namespace) NewBatch(ctx context.Context, project claim.ProjectID, options BatchOptions) (*Batch, error) {
	if _, err := n.admitCatchUpWrite(ctx, project); err != nil {
		return nil, err
	}
	return &Batch{namespace: n, project: project, options: options, refusesCatchUpWrite: options.OnResult == nil}, nil
}

func (n *Namespace) runBatch(ctx context.Context, project claim.ProjectID, options BatchOptions, addItems func(*Batch) error) (Summary, error) {
	batch, err := n.NewBatch(ctx, project, options)
	if err != nil {
		return Summary{}, err
	}
	defer batch.Close()
	if err := addItems(batch); err != nil {
		return Summary{}, err
	}
	return batch.Commit(ctx)
}

// Commit saves the open group and returns the summary of all items so far. More items may follow.
func (b *Batch) Commit(ctx context.Context) (Summary, error) {
	b.commitGroups(ctx)
	b.deleteTimestamp = 0
	return b.summary, b.err
}

// Close discards the items whose commit has not started, and waits for the others.
func (b *Batch) Close() {
	if b.finishCommit(); b.group != nil {
		b.group.releaseResources()
		b.group = nil
	}
	if b.ownsStart {
		b.options.Start.Close()
		b.options.Start, b.ownsStart = nil, false
	}
}

// addItem normalizes paths, opens a group that has no dependency on them, and adds the step that
// prepare returns. isDirectory marks a mkdir, which other items in the group may build on.
func (b *Batch) addItem(ctx context.Context, isDirectory bool, paths []string, prepare func(g *batchGroup, paths []string) (planStep, error)) (err error) {
	added := batchItem{path: paths[0]}
	for index := range paths {
		if paths[index], err = NormalizePath(paths[index]); err != nil {
			return err
		}
		if key := getDependencyKey(paths[index]); b.group.overlapsPath(key, isDirectory) || b.committing.overlapsPath(key, isDirectory) {
			b.commitGroups(ctx)
		}
	}
	if b.err != nil {
		return b.err
	}
	g := b.openGroup()
	if added.apply, err = prepare(g, paths); err != nil {
		return err
	}
	for _, path := range paths {
		g.recordPath(path, isDirectory)
	}
	if g.items = append(g.items, added); g.isFull() {
		b.startCommit(ctx)
	}
	return b.err
}

func (b *Batch) openGroup() *batchGroup {
	if b.options.Start == nil {
		b.options.Start, b.ownsStart = b.namespace.OpenSnapshot(b.project), true
	}
	if n := b.namespace; b.group == nil {
		b.group = &batchGroup{
			start:      n.newResolver(b.project, n.options.Fold.OpenView(b.project)),
			writer:     n.options.Content.NewWriter(b.project),
			isReplaced: map[string]bool{},
		}
	}
	return b.group
}

// startCommit starts to save the open group, if there is one, after the previous group is saved.
func (b *Batch) startCommit(ctx context.Context) {
	if b.finishCommit(); b.group == nil || b.err != nil {
		return
	}
	g := b.group
	g.timestamp, g.saved = b.namespace.options.Now().UnixNano(), make(chan error, 1)
	if g.hasDelete {
		b.deleteTimestamp = cmp.Or(b.deleteTimestamp, g.timestamp)
		g.timestamp = b.deleteTimestamp
	}
	b.group, b.committing = nil, g
	if g.isFull() {
		go func() { g.saved <- b.saveGroup(ctx, g) }()
	} else {
		g.saved <- b.saveGroup(ctx, g)
	}
}

// finishCommit waits for the group that is being saved, if there is one, and reports its results.
func (b *Batch) finishCommit() {
	g := b.committing
	if g == nil {
		return
	}
	b.committing, b.err = nil, <-g.saved
	b.summary.Claim = cmp.Or(g.lastClaim, b.summary.Claim)
	if g.releaseResources(); b.err == nil {
		for _, saved := range g.items {
			b.reportItem(saved)
		}
	}
}

func (b *Batch) commitGroups(ctx context.Context) {
	b.startCommit(ctx)
	b.finishCommit()
}

func (b *Batch) saveGroup(ctx context.Context, g *batchGroup) (err error) {
	options := commandOptions{timestamp: g.timestamp, confirmsUnchanged: b.options.ConfirmUnchanged}
	if b.options.WriteUnchanged && len(g.items) == 1 {
		// The item writes a claim unless it is refused, so its content can share that claim's fsync.
		options.pendingContent = g.writer.TakeSmallFile()
	}
	if err := g.writer.Flush(ctx); err != nil {
		return err
	}
	if options.isCatchingUp, err = b.namespace.admitCatchUpWrite(ctx, b.project); err != nil {
		return err
	}
	summary, err := b.namespace.runLocked(ctx, b.project, g.paths, options, func(p *plan) error {
		for index := range g.items {
			next := &g.items[index]
			if next.outcome, next.err = next.apply(p); next.err != nil && b.options.OnResult == nil {
				return next.err
			}
		}
		return nil
	})
	for _, saved := range g.items {
		if saved.entry != nil && !saved.isUnchanged && !saved.entry.Claim.IsZero() {
			b.options.Start.writtenClaims.LoadOrStore(saved.entry.Claim, nil)
		}
	}
	if g.lastClaim = summary.Claim; err != nil || !b.options.ConfirmUnchanged {
		return err
	}
	var unchanged []Entry
	for _, saved := range g.items {
		if saved.isUnchanged && saved.entry != nil && saved.entry.Type != apitype.TypeDirectory {
			unchanged = append(unchanged, *saved.entry)
		}
	}
	return b.namespace.options.Retention.RetainSaved(ctx, b.project, unchanged)
}

func (b *Batch) reportItem(saved batchItem) {
	result := ItemResult{Index: b.reportedCount, Path: saved.path, IsUnchanged: saved.isUnchanged, Err: saved.err}
	b.reportedCount++
	if saved.entry != nil {
		result.Entry = *saved.entry
	}
	if saved.entry != nil && saved.err == nil && b.options.OnSaved != nil {
		b.options.OnSaved(*cmp.Or(saved.confirmation, saved.entry))
	}
	if saved.isUnchanged {
		b.summary.UnchangedCount++
	} else if saved.err == nil {
		b.summary.ChangedCount++
	}
	if b.options.OnResult != nil {
		b.options.OnResult(result)
	}
}
