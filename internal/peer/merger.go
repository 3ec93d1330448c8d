package peer

import (
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/merger"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Merger returns the service that merges concurrent edits of documents.
func (p *Peer) Merger() *merger.Service { return p.merger.Load() }

func (p *Peer) startMerger() {
	p.merger.Store(merger.Start(merger.Options{
		Self: p.DeviceID(), Bus: &p.bus, Catalog: p.catalog, Content: p.content, Engine: p.replication, Fold: p.fold, Namespace: p.namespace,
		Retention: p.fetchPlanner, Transport: p.transport, Logger: p.logger,
	}))
	p.addCloser(p.Merger().Close)
}

// requestMergeResult does nothing for a read by a component that starts before the merger.
func (p *Peer) requestMergeResult(project claim.ProjectID, permanode, record blob.Ref) {
	if service := p.Merger(); service != nil {
		service.RequestResult(project, permanode, record)
	}
}
