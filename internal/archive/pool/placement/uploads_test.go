package placement

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func countTurns(senders []HostKey) map[HostKey]int {
	turnCounts := map[HostKey]int{}
	for _, host := range senders {
		turnCounts[host]++
	}
	return turnCounts
}

func TestSplitSparesTheHolderThatHasOtherCopiesToSend(t *testing.T) {
	var uploads Uploads
	uploads.AddCopies([]HostKey{1}, 16<<20)
	uploads.AddCopies([]HostKey{2, 1}, 16<<20)
	uploads.AddCopies([]HostKey{2, 3}, 16<<20)
	split := uploads.ComputeSplit()
	testutil.RequireEqual(t, map[HostKey]int{2: slotCount}, countTurns(split.ListSenders([]HostKey{1, 2}, 0)))
	testutil.RequireEqual(t, map[HostKey]int{3: slotCount}, countTurns(split.ListSenders([]HostKey{3, 2}, 0)))
	testutil.RequireEqual(t, 0, len(split.ListSenders([]HostKey{1, 3}, 0)))
}

func TestEachRunOfSendersHasTheirShares(t *testing.T) {
	var uploads Uploads
	holders := []HostKey{1, 3}
	uploads.AddCopies(holders, 16<<20)
	uploads.AddCopies(holders[:1], 8<<20)
	split := uploads.ComputeSplit()
	for treeHash := range 256 {
		senders := split.ListSenders(holders, byte(treeHash))
		testutil.RequireEqual(t, map[HostKey]int{1: 1, 3: 3}, countTurns(senders[:4]))
		testutil.RequireEqual(t, map[HostKey]int{1: 4, 3: 12}, countTurns(senders))
	}
}
