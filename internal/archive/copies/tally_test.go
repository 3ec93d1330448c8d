package copies

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newHolderOn(disks ...disk.ID) *holder {
	return &holder{isKeeper: true, disks: disk.Identity{Disks: disks}}
}

func TestTallyCountsEachDiskOnceForEachVersion(t *testing.T) {
	counted, spanning := newTally(query{versions: make([]Version, 2)}), newHolderOn(1, 2)
	counted.addCopy(spanning, 0)
	testutil.RequireEqual(t, spanning, counted.findSharer(newHolderOn(2, 3), 0))
	testutil.RequireEqual(t, nil, counted.findSharer(newHolderOn(2, 3), 1))
	testutil.RequireEqual(t, nil, counted.findSharer(newHolderOn(3), 0))
	testutil.RequireEqual(t, []int{1, 0}, counted.counts)
}

func TestPossibleCopiesOmitKnownSharersAndSurplusHosts(t *testing.T) {
	newHost := func(disks ...disk.ID) *holder { return &holder{isHost: true, disks: disk.Identity{Disks: disks}} }
	others := []*holder{newHolderOn(1), newHolderOn(2), newHolderOn(), newHost(2), newHost(3), newHost(3), newHost(), {}}
	testutil.RequireEqual(t, 5, countPossibleCopies(newHolderOn(1), others, 3))
	testutil.RequireEqual(t, 4, countPossibleCopies(newHolderOn(1), others, 1))
}
