package pool

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newTestKey(seed int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(testutil.GenerateBytes(seed, ed25519.SeedSize))
}

func signTestRecord(key ed25519.PrivateKey, at position, endsSnapshot bool, entries ...entry) []byte {
	return record{host: claim.GetDeviceID(key), position: at, endsSnapshot: endsSnapshot, entries: entries}.sign(key)
}

// newTestLedger belongs to the first of the hosts with keys.
func newTestLedger(t *testing.T, keys ...ed25519.PrivateKey) *ledger {
	index, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, index.Close()) })
	var hosts []catalog.Host
	for _, key := range keys {
		hosts = append(hosts, catalog.Host{Device: catalog.Device{ID: claim.GetDeviceID(key)}})
	}
	l := newLedger(index, computeHostKey(hosts[0].ID))
	_, err = l.setHosts(hosts)
	testutil.RequireNoError(t, err)
	return l
}

func requireApplied(t *testing.T, expected bool, l *ledger, data []byte) {
	t.Helper()
	isApplied, err := l.applyRecord(data, 0, false)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, expected, isApplied)
}

func countHoldings(t *testing.T, l *ledger, key treeKey) int {
	row, err := readRow(l.index, key)
	testutil.RequireNoError(t, err)
	return len((&host{ledger: l, options: &Options{}}).takeSnapshot(nil).listHoldings(row))
}

func TestSnapshotReplacesEarlierEntriesOnlyWhenItEnds(t *testing.T) {
	other, kept, lost := newTestKey(2), treeKey{id: treeID{1}}, treeKey{id: treeID{2}}
	l, relay := newTestLedger(t, newTestKey(1), other), newTestLedger(t, newTestKey(3), other)
	first := signTestRecord(other, position{5, 1}, true, entry{kept, placement.Held}, entry{lost, placement.Held})
	requireApplied(t, true, l, first)
	requireApplied(t, false, l, signTestRecord(other, position{9, 2}, true))
	requireApplied(t, true, l, signTestRecord(other, position{9, 1}, false, entry{kept, placement.Held}))
	testutil.RequireEqual(t, 1, countHoldings(t, l, lost))
	requireApplied(t, true, l, signTestRecord(other, position{9, 2}, true))
	requireApplied(t, false, l, first)

	requireApplied(t, true, relay, first)
	starts, _ := relay.listPositions(func(placement.HostKey, *hostLog) bool { return true })
	response, err := l.appendRecordsAfter(nil, starts, maxPullSize)
	testutil.RequireNoError(t, err)
	for decoder := codec.NewDecoder(response); decoder.Len() > 0; {
		readAge(decoder)
		requireApplied(t, true, relay, decoder.ReadBytes())
	}
	for _, observer := range []*ledger{l, relay} {
		testutil.RequireEqual(t, []int{1, 0}, []int{countHoldings(t, observer, kept), countHoldings(t, observer, lost)})
	}
}

func TestOnlySignedRecordsOfCurrentHostsCount(t *testing.T) {
	own, other, key := newTestKey(1), newTestKey(2), treeKey{id: treeID{1}}
	l := newTestLedger(t, own, other)
	requireApplied(t, false, l, signTestRecord(newTestKey(3), position{1, 1}, true, entry{key, placement.Held}))
	data := signTestRecord(other, position{1, 1}, true, entry{key, placement.Held})
	altered := slices.Clone(data)
	altered[len(altered)-ed25519.SignatureSize-1]++
	_, err := l.applyRecord(altered, 0, false)
	testutil.RequireErrorText(t, "bad signature", err)
	requireApplied(t, true, l, data)
	_, err = l.setHosts([]catalog.Host{{Device: catalog.Device{ID: claim.GetDeviceID(own)}}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, countHoldings(t, l, key))
}

func TestOwnRecordFromBeforeAWipeOnlyRaisesTheEpoch(t *testing.T) {
	own, key := newTestKey(1), treeKey{id: treeID{1}}
	l := newTestLedger(t, own)
	requireApplied(t, true, l, signTestRecord(own, position{1 << 60, 1}, true, entry{key, placement.Held}))
	testutil.RequireEqual(t, uint64(1<<60), l.foreignEpoch)
	testutil.RequireEqual(t, 0, countHoldings(t, l, key))
}

func FuzzDecodeRecords(f *testing.F) {
	key := newTestKey(1)
	f.Add(signTestRecord(key, position{7, 3}, true, entry{treeKey{claim.ProjectID{1}, treeID{2}}, placement.Handing}, entry{treeKey{claim.ProjectID{1}, treeID{3}}, placement.None}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeStatus(data)
		readPositions(codec.NewDecoder(data))
		if expected, err := decodeRecord(data); err == nil {
			actual, err := decodeRecord(expected.sign(key))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, expected, actual)
		}
	})
}
