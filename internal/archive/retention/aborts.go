package retention

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Only an aborted write, a crash, damage or an interrupted removal leaves chunks below an absent node. Without those, the
// erasure of a version that this device lacks needs no sweep of the store.

// noAbortsKey is written by a stop that leaves no such chunk, and deleted by the next start. It holds the size of the store,
// because a crash may undo that deletion after further writes.
var noAbortsKey = encodeErasureKey(claim.ProjectID{}, erasureNoAborts, nil)

type abortState struct {
	abortCount      atomic.Uint64
	openWriterCount atomic.Int64
	hasAbortedWrite atomic.Bool
	// sweptOnce and sweptTwice are the results of getAbortEpoch before the last two complete sweeps. One has false positives.
	sweptOnce, sweptTwice atomic.Uint64
}

func (s *abortState) recordSweep(epoch uint64) { s.sweptTwice.Store(s.sweptOnce.Swap(epoch)) }

// getAbortEpoch returns a number that rises with each abort and each loss of a blob.
func (p *Policy) getAbortEpoch() uint64 {
	return p.aborts.abortCount.Load() + p.options.Store.LossEpoch()
}

func (p *Policy) hasUnsweptAbort() bool { return p.getAbortEpoch() != p.aborts.sweptTwice.Load() }

// requestSweepAfterAbortedWrite sets orphanKey if a write may have left chunks that no version leads to. They can be
// those of a purged file, which a program changed while a folder or the drive was storing it.
func (p *Policy) requestSweepAfterAbortedWrite() error {
	if !p.aborts.hasAbortedWrite.Load() || !p.hasUnsweptAbort() || p.options.Store.IsReadOnly() {
		return nil
	}
	return p.index.Set(orphanKey, nil, pebble.NoSync)
}

// BeginWrite implements completeness.Policy.
func (p *Policy) BeginWrite() (endWrite func(isAborted bool)) {
	p.aborts.openWriterCount.Add(1)
	var hasEnded atomic.Bool
	return func(isAborted bool) {
		if isAborted {
			p.aborts.hasAbortedWrite.Store(true)
			p.aborts.abortCount.Add(1)
		}
		if !hasEnded.Swap(true) {
			p.aborts.openWriterCount.Add(-1)
		}
	}
}

func (p *Policy) encodeStoreState(lossEpoch uint64) []byte {
	stats := p.options.Store.Stats()
	return binary.AppendUvarint(binary.AppendVarint(binary.AppendVarint(nil, stats.BlobCount), stats.StoredBytes), lossEpoch)
}

func (p *Policy) loadAborts(report store.RecoveryReport) error {
	saved, isSaved, err := indexrow.Read(p.index, noAbortsKey)
	if lossEpoch := p.options.Store.LossEpoch(); report.IsEmpty || bytes.Equal(saved, p.encodeStoreState(lossEpoch)) {
		p.aborts.sweptOnce.Store(lossEpoch)
		p.aborts.sweptTwice.Store(lossEpoch)
	} else {
		p.aborts.abortCount.Add(1)
	}
	if !isSaved {
		return err
	}
	return errors.Join(err, p.index.Delete(noAbortsKey, pebble.NoSync))
}

func (p *Policy) saveAborts() error {
	state := p.encodeStoreState(p.options.Store.LossEpoch()) // A later write or loss makes it invalid.
	if p.aborts.openWriterCount.Load() > 0 || p.hasUnsweptAbort() || p.options.Store.IsReadOnly() {
		return p.requestSweepAfterAbortedWrite()
	}
	return p.index.Set(noAbortsKey, state, pebble.NoSync)
}
