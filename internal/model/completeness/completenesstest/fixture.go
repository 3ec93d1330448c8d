// Package completenesstest runs a completeness.Tracker on a real store. Its functions fail the test on any error.
package completenesstest

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Fixture is a tracker with two projects.
type Fixture struct {
	*completeness.Tracker
	T                     testing.TB
	Store                 *store.Store
	Sets                  *reconcile.Sets
	Project, OtherProject claim.ProjectID

	directory string
	chunkSize int
	events    *event.Subscription
	newPolicy func(*store.Store) completeness.Policy
}

// New returns a started tracker. newPolicy, which may be nil, is called whenever the store is opened.
func New(t testing.TB, chunkSize int, newPolicy func(*store.Store) completeness.Policy) *Fixture {
	f := &Fixture{T: t, directory: t.TempDir(), chunkSize: chunkSize, newPolicy: newPolicy, Project: claim.ProjectID{1}, OtherProject: claim.ProjectID{2}}
	f.OpenStore()
	f.Start()
	t.Cleanup(f.CloseStore)
	return f
}

// OpenStore opens the store and a tracker that runs nothing in the background.
func (f *Fixture) OpenStore() {
	var err error
	f.Store, err = store.Open(store.Options{Directory: f.directory, ReserveBytes: 1 << 30})
	testutil.RequireNoError(f.T, err)
	f.Sets = reconcile.NewSets(f.Store.Index())
	options := completeness.Options{Store: f.Store, Sets: f.Sets, Bus: &event.Bus{}, ChunkSize: f.chunkSize}
	if f.newPolicy != nil {
		options.Policy = f.newPolicy(f.Store)
	}
	f.Tracker, err = completeness.New(options)
	testutil.RequireNoError(f.T, err)
	f.events = options.Bus.Subscribe(event.Filter{}, 10_000)
	_, err = f.Store.Recover(f.indexRecords)
	testutil.RequireNoError(f.T, err)
}

// StopBackgroundWork opens the store again.
func (f *Fixture) StopBackgroundWork() {
	f.CloseStore()
	f.OpenStore()
}

// RebuildIndex opens the store again without its index, and resolves the stored trees.
func (f *Fixture) RebuildIndex() {
	f.ReplayWithoutIndex()
	testutil.RequireNoError(f.T, f.ResolveQueuedTrees(f.T.Context()))
}

// ReplayWithoutIndex opens the store again without its index.
func (f *Fixture) ReplayWithoutIndex() {
	f.CloseStore()
	testutil.RequireNoError(f.T, os.RemoveAll(filepath.Join(f.directory, "index")))
	f.OpenStore()
}

// CloseStore closes the tracker and the store.
func (f *Fixture) CloseStore() {
	f.Close()
	testutil.RequireErrorIs(f.T, nil, f.Store.Close())
}

func (f *Fixture) indexRecords(batch *pebble.Batch, records []store.Record) (func(error), error) {
	var claims []*claim.Claim
	var nodeStates []store.Record
	for _, record := range records {
		if record.Kind == store.KindDecision {
			nodeStates = append(nodeStates, record)
			continue
		}
		decoded, err := claim.Decode(record.Data)
		testutil.RequireErrorIs(f.T, nil, err)
		testutil.RequireErrorIs(f.T, nil, f.Sets.GetClaimSet(decoded.Project).Insert(batch, claim.AppendRank(nil, decoded.Rank())))
		claims = append(claims, decoded)
	}
	indexed := f.Store.Index().NewIndexedBatch()
	defer indexed.Close()
	finishClaims, claimsErr := f.IndexClaims(indexed, claims)
	finishNodeStates, nodeStatesErr := f.IndexDecisions(indexed, nodeStates)
	return func(err error) { finishClaims(err); finishNodeStates(err) }, errors.Join(claimsErr, nodeStatesErr, batch.Apply(indexed, nil))
}

// SignClaim returns a claim that gives each of roots to a file of its own.
func (f *Fixture) SignClaim(project claim.ProjectID, roots ...tree.Root) store.Record {
	body := claim.Body{Project: project, Nonce: claim.NewNonce()}
	for index, root := range roots {
		permanode := blob.Ref{1, byte(index >> 8), byte(index)}
		body.Operations = append(body.Operations, claim.Operation{Permanode: permanode, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode()})
	}
	signed, err := claim.Sign(body, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	testutil.RequireErrorIs(f.T, nil, err)
	return store.Record{Kind: store.KindClaim, Ref: signed.Ref, Data: signed.Data}
}

// WriteRecords stores records.
func (f *Fixture) WriteRecords(records ...store.Record) {
	testutil.RequireErrorIs(f.T, nil, f.Store.Write(f.T.Context(), store.WriteRequest{Records: records, IsLocal: true}))
}

// PutFile saves data and a claim for it.
func (f *Fixture) PutFile(project claim.ProjectID, data []byte) tree.Root {
	writer := f.NewWriter(project)
	defer writer.Close()
	root, err := writer.WriteFile(f.T.Context(), bytes.NewReader(data))
	testutil.RequireErrorIs(f.T, nil, errors.Join(err, writer.Flush(f.T.Context())))
	f.WriteRecords(f.SignClaim(project, root))
	return root
}

// BuildTree returns the blobs of data without storing them. The first is a chunk and the last the root.
func (f *Fixture) BuildTree(data []byte) (root tree.Root, records []store.Record) {
	addRecord := func(subtree tree.Root, data []byte) error {
		records = append(records, store.Record{Ref: subtree.Ref, Data: bytes.Clone(data)})
		return nil
	}
	builder := tree.NewBuilder(addRecord)
	chunker, err := tree.NewChunker(f.chunkSize)
	testutil.RequireNoError(f.T, err)
	splitErr := chunker.SplitBytes(data, func(chunk []byte) error {
		return errors.Join(addRecord(tree.ComputeChunkRoot(chunk), chunk), builder.AddChunk(tree.ComputeChunkRoot(chunk)))
	})
	root, err = builder.Finish()
	testutil.RequireErrorIs(f.T, nil, errors.Join(splitErr, err))
	return root, records
}

// ReadFile returns the bytes of a complete tree.
func (f *Fixture) ReadFile(project claim.ProjectID, root tree.Root) ([]byte, error) {
	reader, err := f.OpenTree(project, root)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var buffer bytes.Buffer
	_, err = io.Copy(&buffer, reader)
	return buffer.Bytes(), err
}

// ExpectFile checks the bytes of a tree.
func (f *Fixture) ExpectFile(project claim.ProjectID, root tree.Root, expected []byte) {
	f.T.Helper()
	if actual, err := f.ReadFile(project, root); err != nil || !bytes.Equal(expected, actual) {
		f.T.Errorf("expected %d bytes, actual %d other bytes, error %v", len(expected), len(actual), err)
	}
}

// ExpectComplete checks the result of IsComplete.
func (f *Fixture) ExpectComplete(project claim.ProjectID, root tree.Root, expected bool) {
	f.T.Helper()
	actual, err := f.IsComplete(project, root)
	testutil.RequireErrorIs(f.T, nil, err)
	testutil.RequireEqual(f.T, expected, actual)
}

// CountContent returns the size of a project's content set.
func (f *Fixture) CountContent(project claim.ProjectID) int {
	summary, err := f.Sets.GetContentSet(project).Summarize()
	testutil.RequireErrorIs(f.T, nil, err)
	return int(summary.Count)
}

// CountReadableEvents returns the number of Readable events since the last call.
func (f *Fixture) CountReadableEvents() (count int) {
	events, _ := f.events.TakeEvents()
	for _, published := range events {
		if published.Type == event.Readable {
			count++
		}
	}
	return count
}

// DamageBlob flips one bit of the stored copy of data.
func (f *Fixture) DamageBlob(data []byte) {
	paths, _ := filepath.Glob(filepath.Join(f.directory, "store", "*.pack"))
	for _, path := range paths {
		pack, err := os.ReadFile(path)
		if offset := bytes.Index(pack, data); err == nil && offset >= 0 {
			pack[offset] ^= 1
			testutil.RequireErrorIs(f.T, nil, os.WriteFile(path, pack, 0o600))
			return
		}
	}
	f.T.Fatal("no pack contains the blob")
}

// ExpectResolved checks the result of Resolve.
func (f *Fixture) ExpectResolved(project claim.ProjectID, root tree.Root, expected bool) {
	f.T.Helper()
	actual, err := f.Resolve(project, root)
	testutil.RequireErrorIs(f.T, nil, err)
	testutil.RequireEqual(f.T, expected, actual)
}
