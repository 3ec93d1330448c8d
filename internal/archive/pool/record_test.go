package pool

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var testProject = claim.ProjectID{1}

func newTestKey(seed int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(testutil.GenerateBytes(seed, ed25519.SeedSize))
}

func getTestLogKey(key ed25519.PrivateKey) logKey {
	return logKey{computeProjectKey(testProject), computeHostKey(claim.GetDeviceID(key))}
}

func signTestRecord(key ed25519.PrivateKey, at position, flags recordFlags, entries ...entry) []byte {
	return record{logKey: getTestLogKey(key), position: at, parentEpoch: at.epoch, flags: flags, entries: entries}.sign(key)
}

func newTestIndex(t *testing.T) *pebble.DB {
	index, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, index.Close()) })
	return index
}

// newTestLedger belongs to the first of the hosts with keys, which are the group of testProject.
func newTestLedger(t *testing.T, keys ...ed25519.PrivateKey) *ledger {
	return openTestLedger(t, newTestIndex(t), keys...)
}

func openTestLedger(t *testing.T, index *pebble.DB, keys ...ed25519.PrivateKey) *ledger {
	l := newLedger(index, getTestLogKey(keys[0]).host)
	setTestGroup(t, l, keys...)
	return l
}

func setTestGroup(t *testing.T, l *ledger, keys ...ed25519.PrivateKey) {
	var hosts []catalog.Host
	served := group{id: testProject, copyCount: 2, isLeaving: map[placement.HostKey]bool{}}
	for _, key := range keys {
		id := claim.GetDeviceID(key)
		hosts = append(hosts, catalog.Host{Device: catalog.Device{ID: id, MemberName: id.String()}, Hosting: catalog.Hosting{CapacityBytes: 1}})
		served.isLeaving[computeHostKey(id)] = false
	}
	_, err := l.setGroups(hosts, []group{served})
	testutil.RequireNoError(t, err)
}

func takeTestSnapshot(l *ledger) *snapshot {
	return (&host{ledger: l, options: &Options{RepairAfter: 1}}).takeSnapshot(nil)
}

func requireApplied(t *testing.T, expected bool, l *ledger, data []byte) {
	t.Helper()
	isApplied, err := l.applyRecord(receivedRecord{data: data})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, isApplied)
}

func listTestHoldings(t *testing.T, l *ledger, id treeID) []placement.Holding {
	row, err := readRow(l.index, treeKey{testProject, id})
	testutil.RequireNoError(t, err)
	return takeTestSnapshot(l).listHoldings(testProject, row)
}

// pullLog passes one response of at most about maxSize bytes from source to destination.
func pullLog(t *testing.T, destination, source *ledger, key logKey, maxSize int) (hasProgress bool) {
	response, _, err := source.appendRecordsAfter(nil, key, destination.refreshEnds(positions{key: {}})[key], maxSize)
	testutil.RequireNoError(t, err)
	for decoder := codec.NewDecoder(response); decoder.Len() > 0; {
		isApplied, err := destination.applyRecord(receivedRecord{silence: readAge(decoder), data: decoder.ReadBytes(), isPulled: true})
		testutil.RequireNoError(t, err)
		hasProgress = hasProgress || isApplied
	}
	return hasProgress
}

func TestSnapshotReplacesEarlierEntriesOnlyWhenItEnds(t *testing.T) {
	other, kept, lost := newTestKey(2), treeID{1}, treeID{2}
	l, relay := newTestLedger(t, newTestKey(1), other), newTestLedger(t, newTestKey(3), other)
	first := signTestRecord(other, position{5, 1}, flagEndsSnapshot, entry{kept, placement.Held}, entry{lost, placement.Held})
	requireApplied(t, true, l, first)
	requireApplied(t, false, l, signTestRecord(other, position{9, 2}, flagEndsSnapshot))
	requireApplied(t, true, l, signTestRecord(other, position{9, 1}, 0, entry{kept, placement.Held}))
	testutil.RequireEqual(t, 1, len(listTestHoldings(t, l, lost)))
	requireApplied(t, true, l, signTestRecord(other, position{9, 2}, flagEndsSnapshot))
	requireApplied(t, false, l, first)

	requireApplied(t, true, relay, first)
	testutil.RequireEqual(t, true, pullLog(t, relay, l, getTestLogKey(other), maxPullSize))
	for _, observer := range []*ledger{l, relay} {
		testutil.RequireEqual(t, []int{1, 0}, []int{len(listTestHoldings(t, observer, kept)), len(listTestHoldings(t, observer, lost))})
	}
}

func TestOnlySignedRecordsOfCurrentHostsCount(t *testing.T) {
	own, other, id := newTestKey(1), newTestKey(2), treeID{1}
	l := newTestLedger(t, own, other)
	requireApplied(t, false, l, signTestRecord(newTestKey(3), position{1, 1}, flagEndsSnapshot, entry{id, placement.Held}))
	data := signTestRecord(other, position{1, 1}, flagEndsSnapshot, entry{id, placement.Held})
	altered := slices.Clone(data)
	altered[len(altered)-ed25519.SignatureSize-1]++
	_, err := l.applyRecord(receivedRecord{data: altered})
	testutil.RequireErrorText(t, "bad signature", err)
	requireApplied(t, true, l, data)
	testutil.RequireEqual(t, 1, len(listTestHoldings(t, l, id)))
	setTestGroup(t, l, own)
	testutil.RequireEqual(t, 0, len(listTestHoldings(t, l, id)))
}

func TestOwnRecordFromBeforeAWipeOnlyRaisesTheEpoch(t *testing.T) {
	own, id := newTestKey(1), treeID{1}
	l := newTestLedger(t, own)
	requireApplied(t, true, l, signTestRecord(own, position{1 << 60, 1}, flagEndsSnapshot, entry{id, placement.Held}))
	log, _ := l.getLog(getTestLogKey(own))
	testutil.RequireEqual(t, uint64(1<<60), log.foreignEpoch)
	testutil.RequireEqual(t, 0, len(listTestHoldings(t, l, id)))
}

// logAuthor writes one log at random, and can return to any earlier state of its index.
type logAuthor struct {
	t      *testing.T
	random *rand.Rand
	keys   []ed25519.PrivateKey
	ledger *ledger
	epoch  uint64
	// backups has the rows of the index at earlier times, the first of which is empty.
	backups []map[string][]byte
}

const testTreeCount = 12

func (a *logAuthor) appendRandomRecord(flags recordFlags, beginsSnapshot bool) {
	r := record{logKey: getTestLogKey(a.keys[0]), position: position{epoch: a.epoch}, flags: flags}
	for range a.random.IntN(4) {
		r.entries = append(r.entries, entry{treeID{byte(a.random.IntN(testTreeCount))}, placement.State(a.random.IntN(3))})
	}
	testutil.RequireNoError(a.t, a.ledger.appendOwnRecord(a.keys[0], r, beginsSnapshot, copyTotals{}))
}

func (a *logAuthor) writeSnapshot() {
	a.epoch++
	a.appendRandomRecord(0, true)
	a.appendRandomRecord(flagEndsSnapshot, false)
}

func (a *logAuthor) saveBackup() {
	rows := map[string][]byte{}
	for table := byte(tableTrees); table <= tableHoldQueue; table++ {
		testutil.RequireNoError(a.t, indexrow.Scan(a.ledger.index, []byte{table}, func(key, value []byte) bool {
			rows[string(key)] = slices.Clone(value)
			return true
		}))
	}
	a.backups = append(a.backups, rows)
}

func (a *logAuthor) restoreBackup() {
	index, rows := a.ledger.index, a.backups[a.random.IntN(len(a.backups))]
	err := index.DeleteRange([]byte{tableTrees}, []byte{tableHoldQueue + 1}, pebble.NoSync)
	for key, value := range rows {
		err = errors.Join(err, index.Set([]byte(key), value, pebble.NoSync))
	}
	testutil.RequireNoError(a.t, err)
	if a.ledger, a.epoch = openTestLedger(a.t, index, a.keys...), a.epoch+1; len(rows) == 0 {
		a.writeSnapshot()
	}
}

func describeHoldings(t *testing.T, l *ledger) (states []placement.State) {
	for index := range testTreeCount {
		states = append(states, placement.Tree{Holdings: listTestHoldings(t, l, treeID{byte(index)})}.GetState(getTestLogKey(newTestKey(0)).host))
	}
	return states
}

func TestObserversAgreeWithAHostThatLosesRecordsAndRestoresBackups(t *testing.T) {
	keys := []ed25519.PrivateKey{newTestKey(0), newTestKey(1), newTestKey(2), newTestKey(3)}
	key := getTestLogKey(keys[0])
	for seed := range uint64(testutil.SelectSize(20, 500)) {
		author := &logAuthor{t: t, random: rand.New(rand.NewPCG(seed, 0)), keys: keys, ledger: newTestLedger(t, keys...), backups: []map[string][]byte{nil}}
		var observers []*ledger
		for _, own := range keys[1:] {
			observers = append(observers, newTestLedger(t, own, keys[0]))
		}
		author.writeSnapshot()
		for range 150 {
			destination, source := observers[author.random.IntN(len(observers))], author.ledger
			switch choice := author.random.IntN(20); {
			case choice < 7:
				author.appendRandomRecord(0, false)
			case choice == 7:
				author.writeSnapshot()
			case choice < 10:
				author.saveBackup()
			case choice < 12:
				author.restoreBackup()
			case choice < 16:
				source = observers[author.random.IntN(len(observers))]
				fallthrough
			default:
				pullLog(t, destination, source, key, 1+author.random.IntN(1000))
			}
		}
		author.appendRandomRecord(0, false)
		// Each observer gets the log through the previous one.
		for index, source := range append([]*ledger{author.ledger}, observers[:len(observers)-1]...) {
			for hasProgress := true; hasProgress; {
				hasProgress = pullLog(t, observers[index], source, key, maxPullSize)
			}
			if expected, actual := describeHoldings(t, author.ledger), describeHoldings(t, observers[index]); !slices.Equal(expected, actual) {
				t.Fatalf("seed %d, observer %d: expected the states %v, actual %v", seed, index, expected, actual)
			}
		}
	}
}

func FuzzDecodeRecords(f *testing.F) {
	key := newTestKey(1)
	f.Add(signTestRecord(key, position{7, 3}, flagEndsSnapshot, entry{treeID{2}, placement.Handing}, entry{treeID{3}, placement.None}))
	f.Add(positions{getTestLogKey(key): {7, 3}}.appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeStatus(data)
		peekRecord(data)
		decoder := codec.NewDecoder(data)
		if expected := readPositions(decoder); decoder.Finish() == nil {
			testutil.RequireEqual(t, true, maps.Equal(expected, readPositions(codec.NewDecoder(expected.appendTo(nil)))))
		}
		if expected, err := decodeRecord(data); err == nil {
			actual, err := decodeRecord(expected.sign(key))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, expected, actual)
		}
	})
}
