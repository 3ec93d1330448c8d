package pool

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxBatchRows bounds how long a batch keeps the planner and the exchange from writing.
	maxBatchRows = 256
	// ingestDelay batches the claims of a busy project.
	ingestDelay = 20 * time.Millisecond
)

// runIngester gives the versions of the served projects their rows. It reads all claims of a project only when the host
// joins its group, after a rebuild of the index and after the cancel of an erased purge.
func (h *host) runIngester(ctx context.Context) {
	for queue := h.options.Queue; ctx.Err() == nil; {
		hasMore := false
		for _, f := range queue.listFeeds() {
			hasItems, err := h.ingestPage(ctx, f)
			if hasMore = hasMore || hasItems || err != nil; err != nil {
				h.logFailure("index the versions of the pool", err)
				_ = timing.Sleep(ctx, busyInterval)
			}
		}
		if !hasMore {
			_ = timing.Sleep(ctx, ingestDelay)
			waitForSignal(ctx, queue.claimsAdded)
		}
	}
}

// ingestPage reports whether it found anything to do.
func (h *host) ingestPage(ctx context.Context, f *feed) (hasItems bool, err error) {
	queue, writer := h.options.Queue, versionWriter{ledger: h.ledger, retention: h.options.Retention, project: f.project}
	if !queue.isScanned(f.project) {
		defer h.ledger.changed.Notify()
		_, err := h.options.Content.ScanClaims(ctx, f.project, writer.addClaim)
		if err := errors.Join(err, writer.flushVersions()); err != nil {
			return true, err
		}
		return true, queue.setScanned(f, true)
	}
	return queue.consumePage(f, &f.claims, func(items [][]byte) (err error) {
		for ; len(items) > 0 && err == nil; items = items[1:] {
			switch kind, operand := items[0][0], items[0][1:]; kind {
			case itemClaim:
				var source *claim.Claim
				if source, err = h.options.Replica.ReadClaim(blob.Ref(operand)); err == nil {
					err = writer.addClaim(source)
				} else if errors.Is(err, errcode.NotFound) {
					err = nil // A damaged claim is queued again when it has been fetched.
				}
			case itemErasure:
				err = writer.addKnownVersions(decodeRoots(operand))
			case itemCancel:
				err = queue.setScanned(f, false)
			}
			err = errors.Join(err, ctx.Err())
		}
		return errors.Join(err, writer.flushVersions())
	})
}

// versionWriter adds the versions of one project to the rows in batches, and removes the erased ones.
type versionWriter struct {
	retention *retention.Service
	ledger    *ledger
	project   claim.ProjectID
	versions  []retention.PooledVersion
}

func (w *versionWriter) addClaim(source *claim.Claim) error {
	for _, reference := range source.ListReferences() {
		if reference.Root.Size > 0 {
			w.versions = append(w.versions, retention.PooledVersion{Version: completeness.NewVersion(source, reference), IsMove: reference.IsMove})
		}
	}
	if len(w.versions) < maxBatchRows {
		return nil
	}
	return w.flushVersions()
}

// addKnownVersions examines the versions of roots again, since a move shares the erasure of its file's version.
func (w *versionWriter) addKnownVersions(roots []tree.Root) error {
	err := w.flushVersions()
	for _, root := range roots {
		versions, listErr := listVersions(w.ledger.index, treeKey{w.project, computeTreeID(root)}, root, math.MaxInt)
		w.versions, err = append(w.versions, versions...), errors.Join(err, listErr)
	}
	return err
}

func (w *versionWriter) flushVersions() error {
	versions := w.versions
	w.versions = nil
	for page := range slices.Chunk(versions, maxBatchRows) {
		if err := w.writeVersions(page); err != nil {
			return err
		}
	}
	return nil
}

func (w *versionWriter) writeVersions(versions []retention.PooledVersion) error {
	return w.ledger.updateRows(w.project, func(batch *rowBatch) (err error) {
		if batch.mayHaveErased, err = indexrow.Exists(batch, w.project.AppendIndexPrefix(nil, tableErased)); err != nil {
			return err
		}
		for _, version := range versions {
			update := addVersion
			if isErased, err := w.retention.IsErased(w.project, version.Version, version.IsMove); err != nil {
				return err
			} else if isErased {
				update = addErasedVersion
			}
			if err := update(batch, treeKey{w.project, computeTreeID(version.Root)}, version); err != nil {
				return err
			}
		}
		if batch.Empty() {
			return nil
		}
		return batch.commitRows(func() {})
	})
}
