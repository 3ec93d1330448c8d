package simulation

import (
	"context"
	"crypto/ed25519"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var projectID = claim.ProjectID{1}

// maxIndexUses bounds the deleted rows that slow an index down.
const maxIndexUses = 8

// index is the database of a fold. Histories share it, because opening one takes longer than a history.
type index struct {
	store    *store.Store
	useCount int
}

// openFold returns an empty fold.
func (i *index) openFold(t testing.TB) *fold.Fold {
	if i.useCount++; i.useCount%maxIndexUses == 1 {
		i.close(t)
		var err error
		i.store, err = store.Open(store.Options{FS: vfs.NewMem(), Directory: "peer"})
		testutil.RequireNoError(t, err)
		_, err = i.store.Recover(nil)
		testutil.RequireNoError(t, err)
		return fold.New(i.store.Index())
	}
	opened, batch := fold.New(i.store.Index()), i.store.Index().NewBatch()
	defer batch.Close()
	testutil.RequireNoError(t, opened.DeleteProject(batch, projectID))
	testutil.RequireNoError(t, batch.Commit(pebble.NoSync))
	return opened
}

func (i *index) close(t testing.TB) {
	if i.store != nil {
		testutil.RequireNoError(t, i.store.Close())
	}
}

// replica implements engine.Project with the real fold and namespace. The history moves its claims and content.
type replica struct {
	namespace.Syncer
	device    *device
	index     *index
	key       ed25519.PrivateKey
	id        claim.DeviceID
	fold      *fold.Fold
	namespace *namespace.Namespace
	claims    []*claim.Claim
	byRef     map[blob.Ref]*claim.Claim
	contents  map[tree.Root]string
	// incarnation counts the resets.
	incarnation int
	// events has the permanodes of the applied claims, and completions those of the completed trees.
	events, completions []blob.Ref
}

// reset empties the store.
func (r *replica) reset() {
	r.fold, r.claims, r.byRef, r.contents, r.events = r.index.openFold(r.device.t), nil, map[blob.Ref]*claim.Claim{}, map[tree.Root]string{}, nil
	// Only some resets open a store, which draws random bytes.
	r.device.resetCount++
	r.incarnation++
	cryptotest.SetGlobalRandom(r.device.t, r.device.seed<<8+r.device.resetCount)
	r.namespace = namespace.New(namespace.Options{Fold: r.fold, Committer: r, Syncer: r, Now: r.device.getTime})
}

// restoreClaims leaves the store with only claims and their content.
func (r *replica) restoreClaims(claims []*claim.Claim) {
	contents := r.contents
	r.reset()
	for _, stored := range claims {
		r.applyClaim(stored)
	}
	r.fetchContent(&replica{contents: contents})
}

func (r *replica) applyClaim(applied *claim.Claim) {
	if r.byRef[applied.Ref] != nil {
		return
	}
	batch := r.index.store.Index().NewBatch()
	defer batch.Close()
	cycleRoots, finish, err := r.fold.Apply(batch, []*claim.Claim{applied})
	testutil.RequireNoError(r.device.t, err)
	testutil.RequireNoError(r.device.t, batch.Commit(pebble.NoSync))
	finish(nil)
	r.claims, r.byRef[applied.Ref], r.events = append(r.claims, applied), applied, append(r.events, cycleRoots[applied.Ref]...)
	for _, operation := range applied.Operations {
		r.events = append(r.events, operation.Permanode)
	}
}

// fetchContent completes the trees that source has.
func (r *replica) fetchContent(source *replica) {
	for _, stored := range r.claims {
		for _, reference := range stored.ListReferences() {
			if data := source.contents[reference.Root]; data != "" && r.contents[reference.Root] == "" {
				r.contents[reference.Root] = data
				r.announceContent(reference.Root)
			}
		}
	}
}

func (r *replica) announceContent(root tree.Root) {
	for _, stored := range r.claims {
		for _, reference := range stored.ListReferences() {
			if reference.Root == root {
				r.completions = append(r.completions, reference.Permanode)
			}
		}
	}
}

func (r *replica) WaitUntilReady(context.Context, claim.ProjectID) error { return nil }

func (r *replica) CommitWithContent(_ context.Context, body claim.Body, _ []store.Record) (*claim.Claim, error) {
	signed, err := claim.Sign(body, r.key)
	if err != nil {
		return nil, err
	}
	r.device.disk.beforeAccess()
	r.applyClaim(signed)
	r.device.checkClaim(signed)
	r.device.disk.beforeAccess()
	return signed, nil
}

func (r *replica) DeviceID() claim.DeviceID { return r.id }

func (r *replica) ReadMirror(ctx context.Context, read func(*namespace.Mirror) error) error {
	return r.namespace.ReadMirror(ctx, projectID, read)
}

func (r *replica) PublishChanges(ctx context.Context, changes []namespace.Change, options namespace.PublishOptions) ([]namespace.ChangeResult, error) {
	beforeCommit := options.BeforeCommit
	options.BeforeCommit = func(writeTime int64, first int, results []namespace.ChangeResult) error {
		r.device.uncommitted = nil
		for offset, result := range results {
			if result.Err == nil {
				r.device.uncommitted = append(r.device.uncommitted, changes[first+offset])
			}
		}
		return beforeCommit(writeTime, first, results)
	}
	return r.namespace.PublishChanges(ctx, projectID, changes, options)
}

func (r *replica) TakeEvents() (events []event.Event, hasOverflowed bool) {
	events = []event.Event{{Type: event.Applied, Permanodes: r.events}, {Type: event.TreeComplete, Permanodes: r.completions}}
	r.events, r.completions = nil, nil
	return events, false
}

func (r *replica) HasClaim(version state.Version) (bool, error) { return r.HasBlob(version.Claim) }
func (r *replica) HasBlob(ref blob.Ref) (bool, error)           { return r.byRef[ref] != nil, nil }
func (r *replica) ReadClaim(ref blob.Ref) (*claim.Claim, error) { return r.byRef[ref], nil }
func (r *replica) RequestReconciliation()                       {}

func (r *replica) IsReconciled() bool {
	return !slices.ContainsFunc(r.device.devices, func(other *device) bool {
		return slices.ContainsFunc(other.replica.claims, func(stored *claim.Claim) bool { return r.byRef[stored.Ref] == nil })
	})
}

func (r *replica) HasCaughtUp() bool           { return r.IsReconciled() }
func (r *replica) NewWriter() engine.Writer    { return r }
func (r *replica) Flush(context.Context) error { return nil }
func (r *replica) PinTree(tree.Root)           {}
func (r *replica) Close()                      {}

func (r *replica) WriteFile(_ context.Context, source io.Reader) (tree.Root, error) {
	data, err := io.ReadAll(source)
	root := tree.ComputeChunkRoot(data)
	r.contents[root] = string(data)
	return root, err
}

type treeReader struct{ *strings.Reader }

func (treeReader) Close() error { return nil }

func (r *replica) OpenTree(root tree.Root) (leaf.Reader, error) {
	return treeReader{strings.NewReader(r.contents[root])}, nil
}

func (r *replica) ComputeRoot(source io.Reader) (tree.Root, error) {
	data, err := io.ReadAll(source)
	return tree.ComputeChunkRoot(data), err
}

func (r *replica) ReadTreeAt(root tree.Root, buffer []byte, offset int64) (int, error) {
	return strings.NewReader(r.contents[root]).ReadAt(buffer, offset)
}

func (r *replica) IsComplete(root tree.Root) (bool, error) { return r.contents[root] != "", nil }
func (r *replica) IsHidden(state.Version) (bool, error)    { return false, nil }
func (r *replica) IsErased(state.Version) (bool, error)    { return false, nil }
func (r *replica) RequestContent(state.Version) error      { return nil }

func (r *replica) NeedsRepair(version state.Version) (bool, error) {
	return r.contents[version.Content.Root] == "" && r.byRef[version.Claim] != nil, nil
}

func (r *replica) OfferContent(root tree.Root) error {
	r.announceContent(root)
	return nil
}

// listEntries returns the listed entries by path.
func (r *replica) listEntries() map[string]namespace.MirrorEntry {
	entries := map[string]namespace.MirrorEntry{}
	testutil.RequireNoError(r.device.t, r.ReadMirror(context.Background(), func(mirror *namespace.Mirror) error {
		for paths := []string{""}; len(paths) > 0; paths = paths[1:] {
			for _, entry := range mirror.ListChildren(paths[0], nil) {
				if entries[entry.Path] = entry; entry.Claim.IsZero() {
					paths = append(paths, entry.Path)
				}
			}
		}
		return nil
	}))
	return entries
}
