package namespace

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// randomHistory runs random commands with random clocks, and delivers arbitrary subsets of the claims.
type randomHistory struct {
	t                    *testing.T
	random               *rand.Rand
	peers                []*testPeer
	isWritten, isRemoved map[string]bool
	// restored has the contents that the last command may have brought back. It is nil unless that was a
	// restore or a revert, which may write any number of claims.
	restored []string
}

// TestRandomHistories runs 100 seeds, or PMESH_HISTORY_COUNT of them.
func TestRandomHistories(t *testing.T) {
	count, err := strconv.ParseUint(cmp.Or(os.Getenv("PMESH_HISTORY_COUNT"), "100"), 10, 64)
	testutil.RequireErrorIs(t, nil, err)
	for seed := range count {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			h := newRandomHistory(t, rand.New(rand.NewPCG(seed, 0)))
			for step := range 70 {
				h.runStep(chooseItem(h.random, h.peers...), fmt.Sprint("v", step))
			}
			h.expectConvergence()
		})
	}
}

func newRandomHistory(t *testing.T, random *rand.Rand) *randomHistory {
	peers := []*testPeer{newPeer(t, 'a', 0), newPeer(t, 'b', 0), newPeer(t, 'c', 0)}
	return &randomHistory{t: t, random: random, peers: peers, isWritten: map[string]bool{}, isRemoved: map[string]bool{}}
}

// expectConvergence delivers all claims, and checks that no content is lost and all peers list the same.
func (h *randomHistory) expectConvergence() {
	t := h.t
	mergePeers(h.peers...)
	listed := slices.Collect(maps.Values(h.peers[0].listFiles()))
	for data := range h.isWritten {
		if !h.isRemoved[data] && !slices.Contains(listed, data) {
			t.Errorf("content %s was lost", data)
		}
	}
	for _, peer := range h.peers {
		peer.expectReferenceListing()
		testutil.RequireEqual(t, h.peers[0].collectEntries(), peer.collectEntries())
		testutil.RequireEqual(t, slices.Sorted(maps.Keys(h.peers[0].collectConflicts())), slices.Sorted(maps.Keys(peer.collectConflicts())))
	}
}

func chooseItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func selectSubtree(listed fileMap, top string) fileMap {
	subtree := fileMap{}
	for path, data := range listed {
		if slashpath.Contains(top, path) {
			subtree[path[len(top):]] = data
		}
	}
	return subtree
}

func (h *randomHistory) chooseListedPath(peer *testPeer) string {
	if entries := peer.collectEntries(); len(entries) > 1 {
		return chooseItem(h.random, entries[1:]...).Path
	}
	return "absent"
}

func (h *randomHistory) choosePath(peer *testPeer) (path string) {
	if h.random.IntN(2) == 0 {
		return h.chooseListedPath(peer)
	}
	for range chooseItem(h.random, 1, 2, 2, 3) {
		path = slashpath.Join(path, chooseItem(h.random, "x", "y", "z"))
	}
	return path
}

// runStep checks that a command removes only what is under its target, and adds only data.
func (h *randomHistory) runStep(peer *testPeer, data string) {
	peer.clock = h.random.Int64N(5)
	defer peer.expectReferenceListing()
	if h.random.IntN(3) == 0 {
		fraction := chooseItem(h.random, 0.6, 1)
		peer.receiveSubset(chooseItem(h.random, h.peers...), func() bool { return h.random.Float64() < fraction })
		return
	}
	before, claimCount := peer.listFiles(), len(peer.claims)
	replaced, err := h.runCommand(peer, before, data)
	if err != nil {
		testutil.RequireEqual(h.t, true, errcode.Classify(err) != errcode.Internal)
		testutil.RequireEqual(h.t, claimCount, len(peer.claims))
		return
	}
	if h.restored == nil {
		testutil.RequireEqual(h.t, claimCount+1, len(peer.claims))
	}
	for _, removed := range replaced {
		h.isRemoved[removed] = true
	}
	after := peer.listFiles()
	h.expectSubset(before, slices.AppendSeq(slices.Collect(maps.Values(after)), maps.Values(replaced)))
	h.expectSubset(after, slices.AppendSeq(append(h.restored, data), maps.Values(before)))
}

func (h *randomHistory) expectSubset(subset fileMap, superset []string) {
	h.t.Helper()
	for path, data := range subset {
		if !slices.Contains(superset, data) {
			h.t.Fatalf("expected content %s of %s among %v", data, path, superset)
		}
	}
}

// resolveCopy checks that a resolution leaves exactly the chosen side.
func (h *randomHistory) resolveCopy(peer *testPeer, before fileMap) (replaced fileMap, err error) {
	copies := slices.DeleteFunc(peer.collectEntries(), func(entry Entry) bool { return !entry.IsConflict })
	if len(copies) == 0 {
		return nil, errcode.NotFound
	}
	chosen, resolution := chooseItem(h.random, copies...), chooseItem(h.random, apitype.ResolutionKeep, apitype.ResolutionDiscard)
	realPath := slashpath.Join(slashpath.GetParent(chosen.Path), chosen.RealName)
	kept, removed := realPath, chosen.Path
	if resolution == apitype.ResolutionKeep {
		kept, removed = removed, kept
	}
	if err = peer.tryResolve(chosen.Path, resolution); err == nil {
		after := peer.listFiles()
		testutil.RequireEqual(h.t, before[kept], after[realPath])
		testutil.RequireEqual(h.t, len(before)-1, len(after))
	}
	return fileMap{removed: before[removed]}, err
}

// TestRevertOfRandomHistories reverts two devices in either order, after they have run random commands.
func TestRevertOfRandomHistories(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			h := randomHistory{t: t, random: rand.New(rand.NewPCG(seed, 1)), isWritten: map[string]bool{}, isRemoved: map[string]bool{}}
			honest, stolen := []*testPeer{newPeer(t, 'a', 0), newPeer(t, 'b', 0)}, []*testPeer{newPeer(t, 'c', 0), newPeer(t, 'd', 0)}
			h.peers = honest
			for step := range 30 {
				h.runStep(chooseItem(h.random, honest...), fmt.Sprint("v", step))
			}
			mergePeers(slices.Concat(honest, stolen)...)
			administrator := honest[0]
			expected, expectedTags := administrator.listFiles(), administrator.listTags()
			h.peers, administrator.revoked = stolen, []claim.DeviceID{stolen[0].device, stolen[1].device}
			for step := range 30 {
				h.runStep(chooseItem(h.random, stolen...), fmt.Sprint("bad", step))
			}
			// The first two reverts see only a part of the claims.
			for _, fraction := range []float64{0.7, 1} {
				for _, device := range stolen {
					administrator.receiveSubset(device, func() bool { return h.random.Float64() < fraction })
				}
				if fraction == 1 && !maps.Equal(expected, administrator.listFiles()) {
					testutil.RequireContains(t, fmt.Sprint(administrator.collectConflicts()), string(apitype.ConflictReverted))
				}
				for _, index := range h.random.Perm(2) {
					administrator.revertDevice(stolen[index])
				}
			}
			administrator.expectFiles(expected)
			administrator.expectReferenceListing()
			testutil.RequireEqual(t, expectedTags, administrator.listTags())
			testutil.RequireEqual(t, false, strings.Contains(fmt.Sprint(administrator.collectConflicts()), string(apitype.ConflictReverted)))
		})
	}
}

func (p *testPeer) listTags() map[string][]string {
	tags := map[string][]string{}
	for _, entry := range p.collectEntries() {
		tags[entry.Path] = entry.Tags
	}
	return tags
}

func (h *randomHistory) runCommand(peer *testPeer, before fileMap, data string) (replaced fileMap, err error) {
	listed, target := h.chooseListedPath(peer), h.choosePath(peer)
	h.restored = nil
	switch chooseItem(h.random, "put", "put", "put", "delete", "move", "move", "tag", "resolve", "restore") {
	case "resolve":
		return h.resolveCopy(peer, before)
	case "restore":
		options := chooseItem(h.random, RestoreOptions{}, RestoreOptions{At: time.Unix(0, h.random.Int64N(5))})
		h.restored = slices.AppendSeq([]string{}, maps.Keys(h.isWritten))
		_, err = peer.Restore(peer.ctx, peer.project, target, options)
		if options.At.IsZero() && before[target] == "" {
			return nil, err
		}
	case "put":
		var entry Entry
		if entry, err = peer.tryPut(target, data, Base{}); err == nil {
			h.isWritten[data] = true
			testutil.RequireEqual(h.t, data, peer.listFiles()[target])
			testutil.RequireEqual(h.t, peer.requireEntry(target), entry)
		}
	case "delete":
		target = listed
		if _, err = peer.Delete(peer.ctx, peer.project, target, DeleteOptions{IsRecursive: true}); errcode.Classify(err) == errcode.Locked {
			return nil, err
		}
		for path := range peer.listFiles() {
			testutil.RequireEqual(h.t, false, strings.HasPrefix(path, target+"/"))
		}
	case "move":
		if err = peer.tryMove(listed, target); err == nil {
			testutil.RequireEqual(h.t, selectSubtree(before, listed), selectSubtree(peer.listFiles(), target))
		}
	case "tag":
		update := chooseItem(h.random, MetadataUpdate{AddTags: []string{"a", "b"}}, MetadataUpdate{RemoveTags: []string{"a"}})
		return nil, getError(peer.UpdateMetadata(peer.ctx, peer.project, listed, update))
	}
	return selectSubtree(before, target), err
}
