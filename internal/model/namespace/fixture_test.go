package namespace

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/fold/foldtest"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// fileMap maps paths to contents.
type fileMap = map[string]string

// testPeer is a namespace on a real store, replica and content manager. It is its own Syncer.
type testPeer struct {
	*Namespace
	t       testing.TB
	ctx     context.Context
	project claim.ProjectID
	device  claim.DeviceID
	replica *replica.Replica

	clock        int64
	readyErr     error
	lossCount    byte
	revoked      []claim.DeviceID
	isFollower   bool
	fetchSource  *testPeer
	beforeCommit func()

	claimsMutex sync.Mutex
	claims      map[blob.Ref]*claim.Claim
}

func newPeer(t testing.TB, name byte, clock int64) *testPeer {
	p := openPeer(t, name, store.Options{FS: vfs.NewMem(), Directory: "peer"})
	p.clock = clock
	return p
}

func openPeer(t testing.TB, name byte, storeOptions store.Options) *testPeer {
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{name}, ed25519.SeedSize))
	p := &testPeer{t: t, ctx: t.Context(), project: claim.ProjectID{1}, device: claim.GetDeviceID(key), claims: map[blob.Ref]*claim.Claim{}}
	packs, err := store.Open(storeOptions)
	testutil.RequireErrorIs(t, nil, err)
	options := Options{Self: p.device, Store: packs, Sets: reconcile.NewSets(packs.Index()), Fold: fold.New(packs.Index()), Committer: p, Syncer: p}
	options.Now = func() time.Time { return time.Unix(0, p.clock) }
	options.IsRevoked = func(device claim.DeviceID) bool { return slices.Contains(p.revoked, device) }
	options.Retention, options.DescribeDevice = p, claim.DeviceID.String
	options.Content, err = completeness.New(completeness.Options{Store: packs, Sets: options.Sets, Bus: &event.Bus{}, ChunkSize: 2 << 20})
	testutil.RequireErrorIs(t, nil, err)
	p.replica, _, err = replica.Open(replica.Options{
		Store: packs, Sets: options.Sets, Fold: options.Fold, Content: options.Content, Bus: &event.Bus{}, Key: key, Logger: slog.Default(),
	})
	testutil.RequireErrorIs(t, nil, err)
	t.Cleanup(func() {
		options.Content.Close()
		testutil.RequireErrorIs(t, nil, packs.Close())
	})
	p.Namespace = New(options)
	p.SetMerger(p)
	return p
}

func (p *testPeer) CommitWithContent(ctx context.Context, body claim.Body, content []store.Record) (*claim.Claim, error) {
	if p.beforeCommit != nil {
		p.beforeCommit()
	}
	signed, err := p.replica.CommitWithContent(ctx, body, content)
	if err == nil {
		p.recordClaims([]*claim.Claim{signed})
	}
	return signed, err
}

func (p *testPeer) CommitLocal(ctx context.Context, bodies ...claim.Body) ([]*claim.Claim, error) {
	if p.beforeCommit != nil {
		p.beforeCommit()
	}
	claims, err := p.replica.CommitLocal(ctx, bodies...)
	p.recordClaims(claims)
	return claims, err
}

func (p *testPeer) recordClaims(claims []*claim.Claim) {
	p.claimsMutex.Lock()
	defer p.claimsMutex.Unlock()
	for _, c := range claims {
		if p.claims != nil {
			p.claims[c.Ref] = c
		}
	}
}

func (p *testPeer) WaitUntilReady(context.Context, claim.ProjectID) error { return p.readyErr }

func (p *testPeer) HadDefaultPatterns(claim.ProjectID) bool { return true }

func (p *testPeer) GetWriteToken(claim.ProjectID) []byte { return []byte{p.lossCount} }

func (p *testPeer) FetchTree(ctx context.Context, _ claim.ProjectID, root tree.Root) error {
	if p.fetchSource == nil || ctx.Err() != nil {
		<-ctx.Done()
		return ctx.Err()
	}
	p.receiveChunk(p.fetchSource, root)
	return nil
}

func (p *testPeer) receiveChunk(source *testPeer, root tree.Root) {
	data, err := source.options.Store.Read(root.Ref)
	testutil.RequireErrorIs(p.t, nil, err)
	testutil.RequireErrorIs(p.t, nil, p.options.Store.Write(p.ctx, store.WriteRequest{Records: []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: data}}}))
}

// receiveClaims delivers claims without their content.
func (p *testPeer) receiveClaims(claims ...*claim.Claim) {
	testutil.RequireErrorIs(p.t, nil, p.replica.ImportClaims(p.ctx, claims))
	p.recordClaims(claims)
}

// receiveSubset delivers those of the source's claims for which isSelected is true, with their content.
func (p *testPeer) receiveSubset(source *testPeer, isSelected func() bool) {
	var claims []*claim.Claim
	for _, ref := range slices.SortedFunc(maps.Keys(source.claims), blob.Ref.Compare) {
		if p.claims[ref] == nil && isSelected() {
			claims = append(claims, source.claims[ref])
			for _, reference := range source.claims[ref].ListReferences() {
				p.receiveChunk(source, reference.Root)
			}
		}
	}
	p.receiveClaims(claims...)
}

func mergePeers(peers ...*testPeer) {
	for _, destination := range peers {
		for _, source := range peers {
			destination.receiveSubset(source, func() bool { return true })
		}
	}
}

func (p *testPeer) tryPut(path, data string, base Base) (Entry, error) {
	return p.PutFile(p.ctx, p.project, path, strings.NewReader(data), PutOptions{Base: base})
}

func (p *testPeer) putWithBase(path, data string, base Base) Entry {
	p.t.Helper()
	entry, err := p.tryPut(path, data, base)
	testutil.RequireErrorIs(p.t, nil, err)
	return entry
}

func (p *testPeer) putText(path, data string) Entry {
	p.t.Helper()
	return p.putWithBase(path, data, Base{})
}

func (p *testPeer) putFiles(initial fileMap) {
	for path, data := range initial {
		p.putText(path, data)
	}
}

func (p *testPeer) deleteTree(path string) {
	p.t.Helper()
	testutil.RequireErrorIs(p.t, nil, getError(p.Delete(p.ctx, p.project, path, DeleteOptions{IsRecursive: true})))
}

func (p *testPeer) tryMove(source, destination string) error {
	return getError(p.Move(p.ctx, p.project, source, p.project, destination, MoveOptions{}))
}

func (p *testPeer) movePath(source, destination string) {
	p.t.Helper()
	testutil.RequireErrorIs(p.t, nil, p.tryMove(source, destination))
}

func (p *testPeer) changeMetadata(path string, update MetadataUpdate) {
	p.t.Helper()
	testutil.RequireErrorIs(p.t, nil, getError(p.UpdateMetadata(p.ctx, p.project, path, update)))
}

func (p *testPeer) addTags(path string, tags ...string) {
	p.changeMetadata(path, MetadataUpdate{AddTags: tags})
}

func (p *testPeer) requireEntry(path string) Entry {
	p.t.Helper()
	entry, err := p.GetEntry(p.ctx, p.project, path)
	testutil.RequireErrorIs(p.t, nil, err)
	return entry
}

func (p *testPeer) collectEntries() (entries []Entry) {
	testutil.RequireErrorIs(p.t, nil, p.Walk(p.ctx, p.project, "", func(entry Entry) error {
		entries = append(entries, entry)
		return nil
	}))
	return entries
}

func (p *testPeer) readText(path string, options OpenOptions) (text string, isPrevious bool) {
	p.t.Helper()
	file, err := p.OpenFile(p.ctx, p.project, path, options)
	testutil.RequireErrorIs(p.t, nil, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	testutil.RequireErrorIs(p.t, nil, err)
	return string(data), file.IsPrevious
}

func (p *testPeer) listFiles() fileMap {
	listed := fileMap{}
	for _, entry := range p.collectEntries() {
		if entry.Type != apitype.TypeDirectory {
			listed[entry.Path], _ = p.readText(entry.Path, OpenOptions{})
		}
	}
	return listed
}

func (p *testPeer) expectFiles(expected fileMap) {
	p.t.Helper()
	testutil.RequireEqual(p.t, expected, p.listFiles())
}

// expectReferenceListing compares the walk, each lookup and the conflicts with the reference fold.
func (p *testPeer) expectReferenceListing() {
	p.t.Helper()
	actual, expectedCopies := map[string]foldtest.Entry{}, map[string]apitype.ConflictKind{}
	for _, entry := range p.collectEntries() {
		testutil.RequireEqual(p.t, entry, p.requireEntry(entry.Path))
		actual[entry.Path] = foldtest.Entry{
			Permanode: entry.Permanode, Claim: entry.Claim, Content: entry.Content.Root.Ref, IsConflict: entry.IsConflict, Tags: strings.Join(entry.Tags, ","),
		}
		if entry.IsConflict {
			expectedCopies[entry.Path] = apitype.ConflictCopy
		}
	}
	testutil.RequireEqual(p.t, foldtest.FoldClaims(p.claims).ListEntries(), actual)
	actualCopies := p.collectConflicts()
	for path, kinds := range actualCopies {
		for _, other := range []apitype.ConflictKind{apitype.ConflictLostMetadata, apitype.ConflictLostUntag, apitype.ConflictLostDelete, apitype.ConflictLocation} {
			kinds = apitype.ConflictKind(strings.Replace(string(kinds), string(other), "", 1))
		}
		actualCopies[path] = kinds
	}
	maps.DeleteFunc(actualCopies, func(_ string, kind apitype.ConflictKind) bool { return kind != apitype.ConflictCopy })
	testutil.RequireEqual(p.t, expectedCopies, actualCopies)
}

func (p *testPeer) collectConflicts() map[string]apitype.ConflictKind {
	kinds := map[string]apitype.ConflictKind{}
	testutil.RequireErrorIs(p.t, nil, p.ListConflicts(p.ctx, p.project, func(conflict Conflict) error {
		kinds[conflict.Entry.Path] += conflict.Kind // A repeated report gives a kind that no test expects.
		return nil
	}))
	return kinds
}

func getConflictName(path, data string) string {
	parent, name := slashpath.Split(path)
	return slashpath.Join(parent, fold.FormatConflictName(name, blob.ComputeRef([]byte(data))))
}

func getEntryBase(entry Entry) Base { return Base{Claim: entry.Claim, Permanode: entry.Permanode} }

func getError[T any](_ T, err error) error { return err }

func (p *testPeer) IsOnDemand(claim.ProjectID, blob.Ref, tree.Root) (bool, error) {
	return p.isFollower, nil
}

func (p *testPeer) NewIncompleteError(_ claim.ProjectID, _ blob.Ref, _ tree.Root, subject string) error {
	return errcode.Incomplete.Errorf("%s is incomplete", subject)
}

func (p *testPeer) RetainSaved(context.Context, claim.ProjectID, []Entry) error { return nil }
