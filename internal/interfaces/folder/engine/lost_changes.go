package engine

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The disk shows a save whose claim the store has lost, but not such a delete or move. The state therefore remembers
// the records from before its latest ones. Bringing one back makes the change a local one again.

func (r *round) rememberPublication(p *publication, entry *namespace.Entry, writeTime int64) {
	if synced := p.Node.Synced; p.Kind == plan.KindPublishDelete || p.Kind == plan.KindPublishMove {
		r.rememberChange(state.Intent{Record: *synced, IsDelete: entry == nil, Permanode: p.change.Base.Permanode, WriteTime: writeTime})
	}
}

// rememberRedundantDelete precedes the end of the record of node. A user's delete that another device has published
// first depends on that device's claim. It has no write time.
func (e *Engine) rememberRedundantDelete(node *plan.Node) {
	if node.IsMissing() && node.Remote == nil && !node.IsAbsenceDoubted() {
		e.rememberChange(state.Intent{Record: *node.Synced, IsDelete: true, Permanode: node.Synced.Permanode})
	}
}

func (e *Engine) rememberChange(change state.Intent) {
	if e.state.AddPublished(change); change.IsDelete && e.publishedDeletes != nil {
		e.publishedDeletes[getEntryKey(change.Record.StatSignature, change.Record.Content)] = true
	}
}

// hasStoredChange reports whether the store has the claim of a remembered change.
func (e *Engine) hasStoredChange(change state.Intent) bool {
	if change.WriteTime != 0 {
		_, isStored := e.findIntendedWrite(change, func(blob.Ref) bool { return true })
		return isStored
	}
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyDirectory} {
		for head := range e.remote.mirror.View().ScanHistory(change.Permanode, key) {
			if head.Value == nil && head.Timestamp >= change.Record.Timestamp {
				return true
			}
		}
	}
	return false
}

// revertLostChanges precedes the first scan, which would undo those changes on the disk.
func (e *Engine) revertLostChanges() error {
	header, mirror := &e.state.Header, e.remote.mirror
	if header.Incarnation == e.options.Incarnation {
		return nil
	}
	// Without a neighbor's claims, a change that was sent cannot be told from a lost one.
	var changes []state.Intent
	if header.Recovery != state.RecoveryRestored && e.options.Project.HasCaughtUp() {
		changes = e.state.ListPublished()
	}
	for _, change := range slices.Backward(changes) {
		_, isListed := mirror.Locate(change.Record.Permanode)
		switch parent := e.trees.GetNode(change.Record.Parent); {
		case change.Record.IsConflict || !isListed || parent == nil || parent.IsIgnored() || e.hasStoredChange(change) || e.getQueryError() != nil:
		case change.IsDelete:
			e.revertDelete(change.Record)
		default:
			e.revertMove(change.Record, parent)
		}
	}
	if err := e.getQueryError(); err != nil {
		return err
	}
	header.Incarnation = e.options.Incarnation
	e.state.ClearPublished()
	return e.commitRecords()
}

// revertDelete lets the delete cover the newest stored version that the deleted one was, or was made from.
func (e *Engine) revertDelete(previous state.Record) {
	if e.trees.GetNode(previous.ID) != nil || e.state.GetRecord(previous.ID) != nil || len(e.trees.FindByPermanode(previous.Permanode)) > 0 {
		return
	}
	if !previous.StatSignature.IsDirectory() && !e.store.HasClaim(previous.Version) {
		versions := e.remote.mirror.ListVersions([]blob.Ref{previous.Permanode})
		index := slices.IndexFunc(versions, func(version namespace.Version) bool { return previous.DescendsFrom(e.convertStoredVersion(version)) })
		if index < 0 {
			return
		}
		previous.SetVersion(e.convertStoredVersion(versions[index]))
	}
	e.trees.SetSynced(e.trees.LoadRecord(&previous), &previous)
}

// revertMove does nothing if another device has moved the entry since.
func (e *Engine) revertMove(previous state.Record, parent *plan.Node) {
	node := e.trees.GetNode(previous.ID)
	if record := e.state.GetRecord(previous.ID); node == nil && record != nil {
		node = e.trees.LoadRecord(record)
	}
	if node == nil || node.IsIgnored() || node.Synced.Permanode != previous.Permanode || node.Synced.Doubt != state.DoubtNone || node.ContainsLocally(parent) {
		return
	}
	parentPermanode := e.options.Binding.Permanode
	if !parent.IsRoot() {
		parentPermanode = parent.Synced.Permanode
	}
	parentPath, _ := e.remote.mirror.Locate(parentPermanode)
	if path, _ := e.remote.mirror.Locate(previous.Permanode); path != slashpath.Join(parentPath, previous.Name) {
		return
	}
	record := *node.Synced
	if record.Parent, record.Name, record.LocalName = previous.Parent, previous.Name, previous.LocalName; record.Content == previous.Content {
		record.Version, record.Ancestry = previous.Version, previous.Ancestry
	}
	e.trees.SetSynced(node, &record)
	e.trees.AssumeSynced(node)
}
