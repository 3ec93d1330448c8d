package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// listOpaqueRecords scans all packs.
func (f *fixture) listOpaqueRecords(t *testing.T) (entries []entry) {
	t.Helper()
	for _, row := range f.locations.listPacks() {
		testutil.RequireNoError(t, f.openWindow(row.name, row.cursor).scanSpans(packHeaderSize, func(current *span) error {
			if header := current.header; header.isOpaque() && header.kind != kindTable {
				entries = append(entries, entry{Record: current.cloneRecord(), location: location{encoding: header.encoding}})
			}
			return nil
		}))
	}
	return entries
}

func TestRecordOfLaterReleaseIsNotDamageAndSurvivesCompaction(t *testing.T) {
	encoded := makeRecord(KindContent, 1, 100)
	encoded.Data = encoded.Data[:50] // so the ref is not the hash of the payload
	for name, later := range map[string]entry{"kind": {Record: makeRecord(100, 1, 100)}, "encoding": {Record: encoded, location: location{encoding: maxEncoding}}} {
		for _, packClass := range []PackClass{PackClassSmall, PackClassBulk} {
			t.Run(fmt.Sprint(name, "/", packClass), func(t *testing.T) {
				fs := faultfs.New()
				f := openTestStore(t, fs)
				chunks := makeRecords(KindContent, 2, 2, 1000)
				f.writeEach(t, packClass, chunks[0])
				testutil.RequireNoError(t, f.home.lanes[packClass].writer.appendDurably([]entry{later}))
				f = openTestStore(t, fs.CloneAfterCrash(faultfs.CrashDrop, 0))
				f.writeEach(t, packClass, chunks[1])
				f.requireClaimLoss(t, false)
				requireEqual(t, "Damaged", nil, f.report.Damaged)
				f.requireScrubDamage(t)
				f.requireIndexed(t)
				f.requireAbsent(t, later.Record)
				for _, chunk := range chunks {
					f.dropRecords(t, chunk)
					report, err := f.Compact(t.Context())
					testutil.RequireNoError(t, err)
					requireEqual(t, "PackCount", 1, report.PackCount)
					requireEqual(t, "opaque records", []entry{later}, f.listOpaqueRecords(t))
				}
			})
		}
	}
}

func TestBlobThatLaterReleaseEncodedAndIndexedIsKept(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	dropped, record := makeRecord(KindContent, 0, 1000), makeRecord(KindContent, 1, 100)
	f.writeEach(t, PackClassBulk, dropped)
	entries := []entry{{Record: Record{Ref: record.Ref, Data: record.Data[:50]}, location: location{encoding: encodingZstd + 1}}}
	testutil.RequireNoError(t, f.home.lanes[PackClassBulk].writer.appendDurably(entries))
	stored := entries[0].location
	stored.plainSize = 100
	testutil.RequireNoError(t, errors.Join(f.locations.commitUpdate(nil, func(update *locationUpdate) error {
		update.setLocation(record.Ref, location{}, stored)
		update.editRow(stored.pack).cursor = stored.getEnd()
		return nil
	}), f.Close()))

	f = openTestStore(t, fs)
	f.dropRecords(t, dropped)
	_, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	_, err = f.Read(record.Ref)
	testutil.RequireErrorIs(t, errUnsupportedVersion, err)
	size, _, err := f.Stat(record.Ref)
	testutil.RequireNoError(t, err)
	requireEqual(t, "plain size", 100, size)
	requireEqual(t, "Stats", Stats{BlobCount: 1, StoredBytes: 50}, f.Stats())
}

func TestUpgradeFormatKeepsTheEvidenceOfALostManifest(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, makeRecord(KindClaim, 0, 100))
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.Remove(testManifestPath), UpgradeFormat(fs, testDirectory)))
	data, err := fs.ReadFile(testManifestPath)
	testutil.RequireNoError(t, err)
	_, err = decodeEnvelope(manifestMagic, data)
	testutil.RequireNoError(t, err)
	f.reopenWithoutIndex(t, fs).requireClaimLoss(t, true)
}
