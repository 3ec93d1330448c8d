package pool

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newTestVersion(index int) (treeKey, retention.PooledVersion) {
	root := tree.ComputeChunkRoot(testutil.GenerateBytes(index, 1+index))
	return treeKey{testProject, computeTreeID(root)}, retention.PooledVersion{Version: completeness.Version{Root: root, Permanode: blob.Ref{byte(index)}}}
}

// requireClassesMatchPlacement compares the stored classes and counts with an assessment of every row.
func requireClassesMatchPlacement(t *testing.T, l *ledger) {
	t.Helper()
	hosts, start := takeTestSnapshot(l), treeKey{project: testProject}
	view := hosts.getView(testProject)
	var expectedCounts treeCounts
	var expectedOpen, listed []treeKey
	testutil.RequireNoError(t, scanRows(l.index, start, func(key treeKey, row treeRow) error {
		described := hosts.describeTree(key, row)
		a, own := view.Assess(described), described.GetState(l.self)
		if a.HeldCount >= view.CopyCount && (own == placement.None || own == placement.Held) {
			expectedCounts.addRows(classCovered, 1, row.root.Size)
		} else {
			expectedOpen, expectedCounts.openCount = append(expectedOpen, key), expectedCounts.openCount+1
		}
		return nil
	}))
	testutil.RequireNoError(t, scanListedRows(l.index, start, func(key treeKey, _ treeRow) error {
		listed = append(listed, key)
		return nil
	}))
	state, _ := l.getProject(testProject)
	testutil.RequireEqual(t, expectedOpen, listed)
	testutil.RequireEqual(t, expectedCounts, state.counts)
}

func TestStoredClassesAndCountsFollowClaimsRecordsErasuresAndHosts(t *testing.T) {
	keys := []ed25519.PrivateKey{newTestKey(0), newTestKey(1), newTestKey(2), newTestKey(3)}
	for seed := range uint64(testutil.SelectSize(5, 200)) {
		random, l, members := rand.New(rand.NewPCG(seed, 0)), newTestLedger(t, keys...), keys
		for step := range uint64(300) {
			key, version := newTestVersion(random.IntN(testTreeCount))
			switch choice := random.IntN(20); {
			case choice < 5:
				update := addVersion
				if choice == 0 {
					update = addErasedVersion
				}
				testutil.RequireNoError(t, l.updateRows(testProject, func(batch *rowBatch) error {
					testutil.RequireNoError(t, update(batch, key, version))
					return batch.commitRows(func() {})
				}))
			case choice == 5:
				members = keys[:2+random.IntN(len(keys)-1)]
				setTestGroup(t, l, members...)
			case choice == 6:
				l = openTestLedger(t, l.index, members...)
			default:
				author, beginsSnapshot := members[random.IntN(len(members))], choice == 7
				state := []placement.State{placement.Held, placement.Held, placement.Held, placement.None, placement.Reserved}[random.IntN(5)]
				r := record{logKey: getTestLogKey(author), position: position{epoch: step + 1}, entries: []entry{{key.id, state}}}
				if beginsSnapshot {
					r.flags = flagEndsSnapshot
				}
				testutil.RequireNoError(t, l.appendOwnRecord(author, r, beginsSnapshot, copyTotals{}))
			}
			if random.IntN(3) == 0 {
				_, err := l.setClassifier(t.Context(), testProject, takeTestSnapshot(l).buildClassifier(testProject))
				testutil.RequireNoError(t, err)
				requireClassesMatchPlacement(t, l)
			}
		}
	}
}

func TestCopiesOfAHostThatHasNotUpgradedCountUntilItsFirstSnapshotEnds(t *testing.T) {
	const epoch = 1_700_000_000_000
	own, other, index := newTestKey(1), newTestKey(2), newTestIndex(t)
	host := getTestLogKey(other).host
	current, version := newTestVersion(1)
	void, _ := newTestVersion(2)
	for key, generation := range map[treeKey]uint64{current: epoch, void: epoch - 1} {
		row := treeRow{root: version.Root, holdings: []rowHolding{{placement.Holding{Host: host, State: placement.Held}, generation}}}
		testutil.RequireNoError(t, index.Set(key.encode(tableTrees), row.encode(classUncounted), pebble.NoSync))
	}
	var oldLog []byte
	for _, field := range []uint64{epoch, 7, epoch, 100, 200, 0, 1, 0, 5000, epoch} {
		oldLog = binary.AppendUvarint(oldLog, field)
	}
	testutil.RequireNoError(t, index.Set(binary.BigEndian.AppendUint64([]byte{tableFormat3Logs}, uint64(host)), oldLog, pebble.NoSync))
	testutil.RequireNoError(t, convertFormat3Logs(index, []catalog.Project{{ID: testProject, IsHosted: true}}))

	l := openTestLedger(t, index, own, other)
	countCopies := func() []int {
		return []int{len(listTestHoldings(t, l, current.id)), len(listTestHoldings(t, l, void.id))}
	}
	state, _ := l.getHost(host)
	testutil.RequireEqual(t, []int64{200, 5000}, []int64{state.usedBytes, int64(state.silence)})
	testutil.RequireEqual(t, []int{1, 0}, countCopies())
	_, err := l.setClassifier(t.Context(), testProject, takeTestSnapshot(l).buildClassifier(testProject))
	testutil.RequireNoError(t, err)
	requireClassesMatchPlacement(t, l)

	requireApplied(t, true, l, signTestRecord(other, position{epoch + 1, 1}, 0))
	testutil.RequireEqual(t, []int{1, 0}, countCopies())
	requireApplied(t, true, l, signTestRecord(other, position{epoch + 1, 2}, flagEndsSnapshot))
	testutil.RequireEqual(t, []int{0, 0}, countCopies())
}
