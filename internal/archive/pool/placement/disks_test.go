package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// buildViewOnDisks returns hosts with the keys 1, 2 and so on, all of one member.
func buildViewOnDisks(copyCount int, identities ...disk.Identity) *View {
	var roles []Role
	for index, identity := range identities {
		roles = append(roles, Role{Host: &Host{Key: HostKey(index + 1), CapacityBytes: 100, RoomBytes: 100, Disks: identity}})
	}
	return NewView(copyCount, roles)
}

func onDisks(machine disk.ID, disks ...disk.ID) disk.Identity {
	return disk.Identity{Machine: machine, Disks: disks}
}

func TestHostsThatAVolumeConnectsShareADisk(t *testing.T) {
	v := buildViewOnDisks(3, onDisks(1, 1), onDisks(1, 2), onDisks(1, 2), onDisks(1, 1, 2), onDisks(1, 3), disk.Identity{}, disk.Identity{})
	testutil.RequireEqual(t, SharedDisks{1: 1, 2: 1, 3: 1, 4: 1}, v.SharedDisks)
	testutil.RequireEqual(t, 4, v.DiskCount)
}

func TestEachDiskHasOneCountedCopy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var identities []disk.Identity
		tree := Tree{Permanode: random.Uint64(), Size: 1}
		heldDisks, freeDisks := map[disk.ID]bool{}, map[disk.ID]bool{}
		for index := range 1 + random.IntN(7) {
			id := disk.ID(1 + random.IntN(5))
			if identities = append(identities, onDisks(1, id)); random.IntN(3) == 0 {
				tree, heldDisks[id] = tree.WithState(HostKey(index+1), Held), true
			}
			freeDisks[id] = true
		}
		v := buildViewOnDisks(3, identities...)
		a := v.Assess(tree)
		testutil.RequireEqual(t, len(heldDisks), a.HeldCount)
		testutil.RequireEqual(t, a.HeldCount >= 3, v.GetCoverage(func(HostKey) bool { return true }).Covers(tree.Holdings))
		testutil.RequireEqual(t, max(0, min(3, len(freeDisks))-a.HeldCount), len(a.Takers))
		for _, taker := range a.Takers {
			tree = tree.WithState(taker, Reserved)
		}
		testutil.RequireEqual(t, len(a.Takers), v.Assess(tree).ReservedCount)
	}
}

func TestHostMakesNoRoomForATreeThatItsDiskHas(t *testing.T) {
	v := buildViewOnDisks(2, onDisks(1, 1), onDisks(1, 1), onDisks(1, 2))
	v.Roles[2].RoomBytes = 0
	tree := Tree{Size: 1}.WithState(1, Held)
	testutil.RequireEqual(t, true, v.Assess(tree).IsStuck())
	testutil.RequireEqual(t, []bool{false, true}, []bool{v.MayGive(tree, 2), v.MayGive(tree, 3)})
}

func TestTakersAreOnDifferentMachinesIfPossible(t *testing.T) {
	v := buildViewOnDisks(2, onDisks(1, 1), onDisks(1, 2), onDisks(1, 3), onDisks(2, 4))
	for permanode := range uint64(50) {
		testutil.RequireEqual(t, true, slices.Contains(v.Assess(Tree{Permanode: permanode, Size: 1}).Takers, 4))
	}
}

func TestCoverageEndsWhenHoldersTurnOutToShareADisk(t *testing.T) {
	mayHold := func(HostKey) bool { return true }
	separate, shared := buildViewOnDisks(2, onDisks(1, 1), onDisks(1, 2)), buildViewOnDisks(2, onDisks(1, 1), onDisks(1, 1))
	testutil.RequireEqual(t, false, separate.GetCoverage(mayHold).Implies(shared.GetCoverage(mayHold)))
}
