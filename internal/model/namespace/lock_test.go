package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) tryLock(path string, isConfirmed bool) error {
	target, err := p.FindLockTarget(p.ctx, p.project, path)
	if err != nil {
		return err
	}
	return getError(p.SaveLock(p.ctx, target, isConfirmed, nil))
}

func (p *testPeer) tryUnlock(path string, mode UnlockMode) error {
	target, err := p.FindLockTarget(p.ctx, p.project, path)
	if err != nil {
		return err
	}
	return getError(p.EndLock(p.ctx, target, mode))
}

// publishAsFolder saves data at path as a synced folder does, or deletes the file if data is empty.
func (p *testPeer) publishAsFolder(path, data string, base Base) {
	p.t.Helper()
	change := Change{Kind: ChangeDelete, Path: path, Base: base}
	if parent, _, isNested := strings.Cut(path, "/"); isNested {
		change.Parent = p.requireEntry(parent).Permanode
	}
	if data != "" {
		writer := p.options.Content.NewWriter(p.project)
		defer writer.Close()
		root, err := writer.WriteFile(p.ctx, strings.NewReader(data))
		testutil.RequireNoError(p.t, err)
		testutil.RequireNoError(p.t, writer.Flush(p.ctx))
		change.Kind, change.Content = ChangePut, claim.Content{Root: root}
	}
	options := PublishOptions{FolderMark: []byte("folder"), BeforeCommit: func(int64, int, []ChangeResult) error { return nil }}
	results, err := p.PublishChanges(p.ctx, p.project, []Change{change}, options)
	testutil.RequireNoError(p.t, err)
	testutil.RequireNoError(p.t, results[0].Err)
}

// newLockedFile returns two peers with the file edit/cut, which the first has locked. The second has the later clock.
func newLockedFile(t *testing.T) (holder, other *testPeer) {
	holder, other = newPeer(t, 'a', 10), newPeer(t, 'b', 1000)
	holder.putText("edit/cut", "first")
	holder.putFiles(fileMap{"edit/cut": "base", "notes": "notes"})
	testutil.RequireNoError(t, holder.tryLock("edit/cut", true))
	mergePeers(holder, other)
	return holder, other
}

func TestCommandsAgainstLockAreRefused(t *testing.T) {
	holder, other := newLockedFile(t)
	claimCount := len(other.claims)
	for name, err := range map[string]error{
		"put":                   getError(other.PutFile(other.ctx, other.project, "edit/cut", iotest.ErrReader(errcode.Internal), PutOptions{})),
		"add":                   getError(other.tryPut("edit/cut", "other", Base{IsNone: true})),
		"delete":                getError(other.Delete(other.ctx, other.project, "edit/cut", DeleteOptions{})),
		"delete of parent":      getError(other.Delete(other.ctx, other.project, "edit", DeleteOptions{IsRecursive: true})),
		"move onto it":          other.tryMove("notes", "edit/cut"),
		"move onto another":     other.tryMove("edit/cut", "notes"),
		"move to other project": getError(other.Move(other.ctx, other.project, "edit", claim.ProjectID{2}, "edit", MoveOptions{})),
		"restore":               getError(other.Restore(other.ctx, other.project, "edit/cut", RestoreOptions{})),
		"lock":                  other.tryLock("edit/cut", true),
		"unlock":                other.tryUnlock("edit/cut", UnlockOwn),
	} {
		if errcode.Classify(err) != errcode.Locked || !strings.Contains(err.Error(), holder.device.String()) {
			t.Errorf("%s: expected a refusal that names the holder, actual %v", name, err)
		}
	}
	testutil.RequireEqual(t, claimCount, len(other.claims))
}

func TestLockFollowsRenames(t *testing.T) {
	holder, other := newLockedFile(t)
	base := getEntryBase(other.requireEntry("edit/cut"))
	other.movePath("edit/cut", "edit/final")
	other.movePath("edit", "done")
	testutil.RequireEqual(t, holder.device, other.requireEntry("done/final").Lock.Holder)
	testutil.RequireErrorIs(t, errcode.Locked, getError(other.tryPut("edit/cut", "other", base)))
	locked, err := other.ListLocks(other.ctx, other.project, "")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []Entry{other.requireEntry("done/final")}, locked)
}

func TestLockFollowsRenameBesideConflictCopy(t *testing.T) {
	holder, other := newLockedFile(t)
	other.publishAsFolder("edit/cut", "against", getEntryBase(other.requireEntry("edit/cut")))
	testutil.RequireErrorIs(t, errcode.Locked, other.tryMove("edit/cut", "final"))
	mergePeers(holder, other)
	holder.movePath("edit/cut", "final")
	testutil.RequireEqual(t, holder.device, holder.requireEntry("final").Lock.Holder)
	testutil.RequireEqual(t, true, holder.requireEntry("edit/cut").Lock == nil)
}

func TestLockEndsByUnlockForceOrRevocation(t *testing.T) {
	for name, endLock := range map[string]func(holder, other *testPeer){
		"unlock":     func(holder, _ *testPeer) { testutil.RequireNoError(t, holder.tryUnlock("edit/cut", UnlockOwn)) },
		"force":      func(_, other *testPeer) { testutil.RequireNoError(t, other.tryUnlock("edit/cut", UnlockForced)) },
		"revocation": func(holder, other *testPeer) { other.revoked = []claim.DeviceID{holder.device} },
	} {
		holder, other := newLockedFile(t)
		holder.putText("edit/cut", "held")
		endLock(holder, other)
		mergePeers(holder, other)
		other.putText("edit/cut", name)
		other.expectFiles(fileMap{"edit/cut": name, "notes": "notes"})
	}
}

func TestSaveOfHolderOutranksConcurrentSavesForGood(t *testing.T) {
	holder, offline, unconfirmed := newPeer(t, 'a', 10), newPeer(t, 'b', 1000), newPeer(t, 'c', 500)
	holder.putText("cut", "base")
	mergePeers(holder, offline, unconfirmed)
	testutil.RequireNoError(t, holder.tryLock("cut", true))
	testutil.RequireNoError(t, unconfirmed.tryLock("cut", false))
	holder.putText("cut", "held")
	offline.putText("cut", "offline")
	for index := range 3 {
		unconfirmed.putText("cut", fmt.Sprint("unconfirmed ", index))
	}
	mergePeers(holder, offline, unconfirmed)
	lock := unconfirmed.requireEntry("cut").Lock
	testutil.RequireEqual(t, holder.device, lock.Holder)
	testutil.RequireEqual(t, []claim.DeviceID{unconfirmed.device}, lock.Losers)

	testutil.RequireNoError(t, holder.tryUnlock("cut", UnlockOwn))
	expected := fileMap{"cut": "held", getConflictName("cut", "offline"): "offline", getConflictName("cut", "unconfirmed 2"): "unconfirmed 2"}
	holder.expectFiles(expected)
	testutil.RequireEqual(t, true, holder.requireEntry("cut").Lock == nil)
	holder.putText("cut", "later")
	expected["cut"] = "later"
	holder.expectFiles(expected)
}

func TestFolderSaveAgainstLockBecomesConflictCopy(t *testing.T) {
	holder, other := newLockedFile(t)
	other.publishAsFolder("edit/cut", "against 1", getEntryBase(other.requireEntry("edit/cut")))
	other.publishAsFolder("edit/cut", "against 2", getEntryBase(other.requireEntry(getConflictName("edit/cut", "against 1"))))
	other.publishAsFolder("edit/cut", "added", Base{IsNone: true})
	copyPath := getConflictName("edit/cut", "against 2")
	expected := fileMap{"edit/cut": "base", copyPath: "against 2", getConflictName("edit/cut", "added"): "added", "notes": "notes"}
	mergePeers(holder, other)
	holder.expectFiles(expected)

	testutil.RequireErrorIs(t, errcode.Locked, other.tryResolve(copyPath, apitype.ResolutionKeep))
	testutil.RequireNoError(t, other.tryResolve(getConflictName("edit/cut", "added"), apitype.ResolutionDiscard))
	mergePeers(holder, other)
	testutil.RequireNoError(t, holder.tryResolve(copyPath, apitype.ResolutionKeep))
	holder.expectFiles(fileMap{"edit/cut": "against 2", "notes": "notes"})
}

func TestFolderDeleteAgainstLockIsReported(t *testing.T) {
	holder, other := newLockedFile(t)
	other.publishAsFolder("edit/cut", "", getEntryBase(other.requireEntry("edit/cut")))
	mergePeers(holder, other)
	holder.expectFiles(fileMap{"edit/cut": "base", "notes": "notes"})
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{"edit/cut": apitype.ConflictLostDelete}, holder.collectConflicts())
	testutil.RequireNoError(t, holder.tryResolve("edit/cut", apitype.ResolutionDiscard))
	testutil.RequireEqual(t, map[string]apitype.ConflictKind{}, holder.collectConflicts())
}

func TestBatchRefusesOnlyItsLockedFile(t *testing.T) {
	_, other := newLockedFile(t)
	var paths, refusedPaths []string
	for index := range 3 * maxLockedItemLookupCount {
		paths = append(paths, fmt.Sprint("edit/clip", index))
		other.putText(paths[index], "old")
	}
	options := BatchOptions{OnResult: func(result ItemResult) {
		if errcode.Classify(result.Err) == errcode.Locked {
			refusedPaths = append(refusedPaths, result.Path)
		}
	}}
	summary, err := other.runBatch(other.ctx, other.project, options, func(batch *Batch) error {
		for _, path := range append(paths, "edit/cut") {
			testutil.RequireNoError(t, batch.AddFile(other.ctx, path, strings.NewReader("new"), PutOptions{}))
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, []string{"edit/cut"}, refusedPaths)
	testutil.RequireEqual(t, len(paths), summary.ChangedCount)
}

// TestRandomHistoriesWithLocks checks that no command or folder changes the bytes of a file that it knows another device to have locked.
func TestRandomHistoriesWithLocks(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			h := newRandomHistory(t, rand.New(rand.NewPCG(seed, 2)))
			for step := range 90 {
				h.runLockStep(chooseItem(h.random, h.peers...), fmt.Sprint("v", step))
			}
			h.expectConvergence()
		})
	}
}

func (h *randomHistory) runLockStep(peer *testPeer, data string) {
	path, before := h.chooseListedPath(peer), peer.listForeignLockedFiles()
	switch entry, err := peer.GetEntry(peer.ctx, peer.project, path); h.random.IntN(8) {
	case 0, 1:
		_ = peer.tryLock(path, h.random.IntN(2) == 0) // It is refused for a directory, and for another's lock.
	case 2:
		_ = peer.tryUnlock(path, chooseItem(h.random, UnlockOwn, UnlockOwn, UnlockForced))
	case 3:
		if err == nil && before[entry.Permanode] != (blob.Ref{}) && !entry.IsConflict && !strings.Contains(path, "/") {
			peer.publishAsFolder(path, data, getEntryBase(entry))
			h.isWritten[data] = true
			peer.expectLockedFiles(before)
		}
	default:
		claimsBefore := maps.Clone(peer.claims)
		h.runStep(peer, data)
		hasReceived := slices.ContainsFunc(slices.Collect(maps.Values(peer.claims)), func(next *claim.Claim) bool {
			return claimsBefore[next.Ref] == nil && next.Author != peer.device
		})
		if !hasReceived {
			peer.expectLockedFiles(before)
		}
	}
}

// expectLockedFiles checks that each of the contents is still listed under a real name, and that no lock has ended.
func (p *testPeer) expectLockedFiles(locked map[blob.Ref]blob.Ref) {
	entries := p.collectEntries()
	for _, root := range locked {
		if !slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.IsConflict && entry.Content.Root.Ref == root }) {
			p.t.Fatalf("expected the locked content %s to stay", root)
		}
	}
	testutil.RequireEqual(p.t, true, len(p.listForeignLockedFiles()) >= len(locked))
}

// listForeignLockedFiles maps the permanodes of the files that other devices have locked to their contents.
func (p *testPeer) listForeignLockedFiles() map[blob.Ref]blob.Ref {
	locked := map[blob.Ref]blob.Ref{}
	for _, entry := range p.collectEntries() {
		if p.CheckUnlocked(entry) != nil {
			locked[entry.Permanode] = entry.Content.Root.Ref
		}
	}
	return locked
}
