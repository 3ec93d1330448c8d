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

// The write times of the remembered deletes that have no claim of their own.
const (
	// writeTimeRedundant marks one that another device has published first.
	writeTimeRedundant = 0
	// writeTimeAwaited marks one of a version that the store lacks. Its claim may yet return.
	writeTimeAwaited = -1
)

func (r *round) rememberPublication(p *publication, entry *namespace.Entry, writeTime int64) {
	if synced := p.Node.Synced; p.Kind == plan.KindPublishDelete || p.Kind == plan.KindPublishMove {
		r.rememberChange(state.Intent{Record: *synced, IsDelete: entry == nil, Permanode: p.change.Base.Permanode, WriteTime: writeTime})
	}
}

// rememberUnpublishedDelete precedes the end of the record of node.
func (e *Engine) rememberUnpublishedDelete(node *plan.Node) {
	if !node.IsMissing() || node.Remote != nil || node.IsAbsenceDoubted() {
		return
	}
	change := state.Intent{Record: *node.Synced, IsDelete: true, Permanode: node.Synced.Permanode, WriteTime: writeTimeRedundant}
	if e.isVersionUnknown(change.Record) {
		e.awaitVersion(change)
	} else if _, isListed := e.remote.mirror.Locate(change.Permanode); !isListed {
		e.rememberChange(change) // A listed one has left the folder, and the delete has yielded to that move.
	}
}

func (e *Engine) isVersionUnknown(record state.Record) bool {
	if record.StatSignature.IsDirectory() {
		return len(e.remote.mirror.ListLocations(record.Permanode)) == 0
	}
	return !e.store.HasClaim(record.Version)
}

func (e *Engine) awaitVersion(deletion state.Intent) {
	deletion.WriteTime, e.state.Header.HasAwaitedDeletes = writeTimeAwaited, true
	e.awaitedDeletes[deletion.Permanode] = deletion
	e.rememberChange(deletion)
}

func (e *Engine) rememberChange(change state.Intent) {
	if e.state.AddPublished(change); change.IsDelete && e.publishedDeletes != nil {
		e.publishedDeletes[getEntryKey(change.Record.StatSignature, change.Record.Content)] = true
	}
}

// hasStoredChange reports whether the store has the claim of a remembered change.
func (e *Engine) hasStoredChange(change state.Intent) bool {
	if change.WriteTime != writeTimeRedundant && change.WriteTime != writeTimeAwaited {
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
		e.loadAwaitedDeletes()
		return nil
	}
	// Without a neighbor's claims, a change that was sent cannot be told from a lost one.
	var changes, stored, awaited []state.Intent
	if header.Recovery != state.RecoveryRestored && e.options.Project.HasCaughtUp() {
		changes = e.state.ListPublished()
	}
	for _, change := range slices.Backward(changes) {
		_, isListed := mirror.Locate(change.Record.Permanode)
		switch parent := e.trees.GetNode(change.Record.Parent); {
		case e.hasStoredChange(change):
			stored = append(stored, change) // Its claim can be lost again.
			continue
		case change.Record.IsConflict || (change.IsDelete && !isListed) || parent == nil || parent.IsIgnored() || e.getQueryError() != nil:
		case change.IsDelete:
			e.revertDelete(change.Record)
		default:
			e.revertMove(change.Record, parent)
		}
		if change.IsDelete && e.trees.GetNode(change.Record.ID) == nil && e.isVersionUnknown(change.Record) {
			awaited = append(awaited, change)
		}
	}
	if err := e.getQueryError(); err != nil {
		return err
	}
	header.Incarnation, header.HasAwaitedDeletes = e.options.Incarnation, false
	e.state.ClearPublished()
	for _, change := range slices.Backward(stored) {
		e.rememberChange(change)
	}
	for _, change := range slices.Backward(awaited) {
		e.awaitVersion(change)
	}
	return e.commitRecords()
}

func (e *Engine) loadAwaitedDeletes() {
	header := &e.state.Header
	if !header.HasAwaitedDeletes || header.Recovery == state.RecoveryRestored {
		return
	}
	for _, change := range e.state.ListPublished() {
		if change.WriteTime == writeTimeAwaited {
			e.awaitedDeletes[change.Permanode] = change
		} else {
			delete(e.awaitedDeletes, change.Permanode)
		}
	}
	header.HasAwaitedDeletes = len(e.awaitedDeletes) > 0
}

// revertAwaitedDelete gives a missing node to an entry whose version has returned after a user deleted it.
// isPostponed leaves the entry to the listing that follows the creation of its directory remoteParent.
func (e *Engine) revertAwaitedDelete(remoteParent *plan.Node, entry *namespace.MirrorEntry) (isPostponed bool) {
	change, isAwaited := e.awaitedDeletes[entry.Permanode]
	if !isAwaited {
		return false
	}
	parent := e.trees.GetNode(change.Record.Parent)
	// A lost directory is published again as another one, so the one that returns can be elsewhere although the entry has not moved.
	if parent == nil || entry.RealName == change.Record.Name {
		if parent, change.Record.Parent = remoteParent, remoteParent.ID; !parent.IsRoot() && parent.Synced == nil && parent.Local == nil {
			return true
		}
	}
	hasParent := !parent.IsIgnored() && (parent.Synced != nil || parent.IsRoot())
	isSameEntry := (!entry.IsConflict || entry.Claim == change.Record.Claim) && len(entry.Members) == 1 && !change.Record.IsConflict
	if hasParent && isSameEntry && !e.hasStoredChange(change) {
		if entry.IsConflict {
			change.Record.Name, change.Record.LocalName, change.Record.IsConflict = entry.Name, entry.Name, true
		}
		if node := e.revertDelete(change.Record); node != nil {
			e.trees.SetRemote(node, nil)
			e.removeLocal(node, hintNone)
		}
	}
	// The disk now follows the entry or deletes it, so the delete must not apply later.
	delete(e.awaitedDeletes, entry.Permanode)
	change.WriteTime = writeTimeRedundant
	e.rememberChange(change)
	return false
}

// revertDelete lets the delete cover the newest stored version that the deleted one was, or was made from.
// It returns the node that has the record again, or nil.
func (e *Engine) revertDelete(previous state.Record) *plan.Node {
	if e.trees.GetNode(previous.ID) != nil || e.state.GetRecord(previous.ID) != nil || len(e.trees.FindByPermanode(previous.Permanode)) > 0 {
		return nil
	}
	if !previous.StatSignature.IsDirectory() && !e.store.HasClaim(previous.Version) {
		versions := e.remote.mirror.ListVersions([]blob.Ref{previous.Permanode})
		index := slices.IndexFunc(versions, func(version namespace.Version) bool { return previous.DescendsFrom(e.convertStoredVersion(version)) })
		if index < 0 {
			return nil
		}
		previous.SetVersion(e.convertStoredVersion(versions[index]))
	}
	node := e.trees.LoadRecord(&previous)
	e.trees.SetSynced(node, &previous)
	return node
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
