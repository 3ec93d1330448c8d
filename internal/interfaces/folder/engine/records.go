package engine

import (
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
)

// applyRecords does the operations that change neither the disk nor the project.
func (r *round) applyRecords() error {
	for _, next := range r.records {
		if r.reportFailure(next) {
			continue
		}
		node := next.Node
		r.markUnsynced(node)
		switch next.Kind {
		case plan.KindIdentify:
			next.err = r.identifyCopy(node)
		case plan.KindRecord:
			r.recordNode(node, next.Record)
		case plan.KindRebind:
			if next.Other == nil {
				next.Other = r.trees.NewNode(false)
			}
			r.rebindLocal(node, next.Other)
		default:
			r.rememberUnpublishedDelete(node)
			r.forgetNode(node)
		}
		r.reportFailure(next)
	}
	return nil
}

// recordNode replaces the record of node, and looks for its remote entry again if the permanode is another.
func (e *Engine) recordNode(node *plan.Node, record *state.Record) {
	isRebound := node.Synced == nil || node.Synced.Permanode != record.Permanode
	if e.setSynced(node, record); !isRebound || (node.Remote != nil && node.Remote.HasMember(record.Permanode)) {
		return
	}
	if node.Remote != nil {
		e.revisitRemote(node.Remote.Location)
		e.trees.SetRemote(node, nil)
	}
	e.revisitRemote(node.GetSyncedLocation())
	e.scanner.permanodes = append(e.scanner.permanodes, record.Permanode)
}

// forgetNode deletes the record of node. Its two entries stay one node only if they have the same location.
func (e *Engine) forgetNode(node *plan.Node) {
	e.setSynced(node, nil)
	if node.Local == nil {
		node.Facts = plan.Facts{ChangeTime: e.now, Failure: node.Failure}
	}
	if node.Remote != nil && node.Local != nil && node.Remote.Location != node.Local.Location {
		e.revisitRemote(node.Remote.Location)
		e.trees.SetRemote(node, nil)
	}
	// Another node may be the better match for the entry.
	if location := node.GetLocation(); location.Parent != nil {
		e.revisitRemote(location)
		if node.Local == nil && e.trees.FindInGroup(location, func(other *plan.Node) bool {
			return other.Synced == nil && other.IsDirectory == node.IsDirectory && other.Local != nil && other.Local.Location == location
		}) != nil {
			e.removeRemote(node)
		}
	}
}
