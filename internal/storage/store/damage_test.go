package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const testManifestPath = testDirectory + "/store/" + manifestFileName

func (f *fixture) reopenWithoutIndex(t *testing.T, fs *faultfs.FS) *fixture {
	t.Helper()
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath)))
	return openTestStore(t, fs)
}

func (f *fixture) requireClaimLoss(t *testing.T, expected bool) {
	t.Helper()
	requireEqual(t, "MayLackClaims", expected, f.report.MayLackClaims)
	requireEqual(t, "call of OnClaimLoss", expected, f.claimLossCount.Load() > 0)
}

func truncateFile(fs *faultfs.FS, path string, length int64) error {
	return fs.EditFile(path, func(data []byte) []byte { return data[:length] })
}

func TestRebuildSkipsOnlyTheRecordWithFlippedBit(t *testing.T) {
	t.Parallel()
	const payloadSize = 4
	records := []Record{makeRecord(KindClaim, 0, payloadSize), makeRecord(KindContent, 1, payloadSize), makeRecord(KindClaim, 2, payloadSize)}
	for i, damaged := range records {
		for offset := range recordHeaderSize + payloadSize {
			t.Run(fmt.Sprint(i, "/", offset), func(t *testing.T) {
				fs := faultfs.New()
				f := openTestStore(t, fs)
				testutil.RequireNoError(t, f.writeLocal(PackClassSmall, records...))
				f.flipRecordBit(t, fs, damaged, offset)
				f = f.reopenWithoutIndex(t, fs)
				f.requireClaimLoss(t, damaged.Kind == KindClaim || offset < recordHeaderSize)
				if offset >= recordHeaderSize {
					requireEqual(t, "Damaged", []Damage{{Ref: damaged.Ref, Kind: damaged.Kind}}, f.report.Damaged)
				}
				f.requireAbsent(t, damaged)
				f.requireStored(t, omitRecord(records, i)...)
				f.writeEach(t, PackClassSmall, damaged)
				f.reopenWithoutIndex(t, fs).requireStored(t, records...)
			})
		}
	}
}

func TestLaterRecordProvesDamageAfterCrash(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims := makeRecords(KindClaim, 0, 3, 100)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[1], 5)
	f = openTestStore(t, fs.CloneAfterCrash(faultfs.CrashDrop, 0))
	f.requireClaimLoss(t, true)
	f.requireIndexed(t, claims[0], claims[2])
}

func TestStoredPackDataIsNeverTakenForRecords(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claims, decision := makeRecords(KindClaim, 0, 3, 100), makeRecord(KindDecision, 0, 10)
	f.writeEach(t, PackClassSmall, claims[0], decision)
	path, _ := f.locateRecord(t, claims[0])
	ownPack, err := fs.ReadFile(path)
	testutil.RequireNoError(t, err)
	// The file has a record of another pack at exactly its original offset, and a copy of this pack.
	foreignHeader := recordHeader{kind: KindClaim, size: 100, ref: claims[1].Ref}
	foreign := appendRecordHeader(nil, foreignHeader, 0, int64(len(ownPack))+recordHeaderSize)
	file := wrapData(KindContent, slices.Concat(foreign, claims[1].Data, ownPack))
	f.writeEach(t, PackClassSmall, file, claims[2])
	f.flipRecordBit(t, fs, file, 7)
	f.reopenWithoutIndex(t, fs).requireIndexed(t, claims[0], decision, claims[2])
}

func TestLostPackDataIsReportedOnce(t *testing.T) {
	faults := map[string]func(fs *faultfs.FS, path string, offset int64) error{
		"missing":             func(fs *faultfs.FS, path string, _ int64) error { return fs.Remove(path) },
		"emptied":             func(fs *faultfs.FS, path string, _ int64) error { return truncateFile(fs, path, 0) },
		"truncated at record": truncateFile,
		"truncated in record": func(fs *faultfs.FS, path string, offset int64) error { return truncateFile(fs, path, offset+100) },
	}
	for name, applyFault := range faults {
		for packClass, kind := range map[PackClass]Kind{PackClassSmall: KindClaim, PackClassBulk: KindContent} {
			records := makeRecords(kind, 0, 3, minPackSize) // one in each pack
			for variant := range 2 * len(records) {
				lostIndex, hasIndex := variant/2, variant%2 == 0
				t.Run(fmt.Sprint(name, "/", packClass, "/", variant), func(t *testing.T) {
					fs := faultfs.New()
					f := openTestStore(t, fs)
					f.writeEach(t, packClass, records...)
					path, offset := f.locateRecord(t, records[lostIndex])
					testutil.RequireNoError(t, errors.Join(f.Close(), applyFault(fs, path, offset)))
					if !hasIndex {
						testutil.RequireNoError(t, fs.RemoveAll(testIndexPath))
					}
					for _, expectedLoss := range []bool{packClass == PackClassSmall, false} {
						f = openTestStore(t, fs)
						f.requireClaimLoss(t, expectedLoss)
						f.requireConsistentIndex(t)
						f.requireStored(t, omitRecord(records, lostIndex)...)
						f.writeEach(t, packClass, records[lostIndex])
						testutil.RequireNoError(t, f.Close())
					}
				})
			}
		}
	}
}

func TestIndexFromBeforeCompactionIsNotLoss(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claim, content := makeRecord(KindClaim, 0, 100), makeRecord(KindContent, 0, 100)
	f.writeEach(t, PackClassSmall, content, claim)
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.Rename(testIndexPath, "saved")))
	f = openTestStore(t, fs)
	f.dropRecords(t, content)
	f.requireCompaction(t, claim)
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath), fs.Rename("saved", testIndexPath)))
	f = openTestStore(t, fs)
	f.requireClaimLoss(t, false)
	f.requireIndexed(t, claim)
}

func TestPacksOlderThanIndexAreLoss(t *testing.T) {
	for _, size := range []int{100, minPackSize} { // the second claim is in the same pack, or in a new one
		options := Options{Directory: t.TempDir(), packSize: minPackSize}
		f := openFixture(t, options)
		claims, savedPath := makeRecords(KindClaim, 0, 2, size), t.TempDir()
		f.writeEach(t, PackClassSmall, claims[0])
		testutil.RequireNoError(t, errors.Join(f.Close(), os.CopyFS(savedPath, os.DirFS(f.directory.path))))
		f = openFixture(t, options)
		f.writeEach(t, PackClassSmall, claims[1])
		testutil.RequireNoError(t, errors.Join(f.Close(), os.RemoveAll(f.directory.path), os.CopyFS(f.directory.path, os.DirFS(savedPath))))
		f = openFixture(t, options)
		f.requireClaimLoss(t, true)
		f.requireIndexed(t, claims[0])
	}
}

func TestEvidenceOfLossSurvivesFailedCallback(t *testing.T) {
	for name, applyFault := range map[string]func(fs *faultfs.FS, path string, offset int64) error{
		"truncated": truncateFile,
		"zeroed": func(fs *faultfs.FS, path string, offset int64) error {
			return errors.Join(fs.RemoveAll(testIndexPath), fs.EditFile(path, func(data []byte) []byte { clear(data[offset:]); return data }))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := faultfs.New()
			f := openTestStore(t, fs)
			claims := makeRecords(KindClaim, 0, 2, 100)
			f.writeEach(t, PackClassSmall, claims...)
			path, offset := f.locateRecord(t, claims[1])
			testutil.RequireNoError(t, errors.Join(f.Close(), applyFault(fs, path, offset)))
			options, expected := buildTestOptions(fs), errors.New("callback error")
			options.OnClaimLoss = func() error { return expected }
			_, err := tryOpenFixture(options)
			testutil.RequireErrorIs(t, expected, err)
			f = openTestStore(t, fs)
			f.requireClaimLoss(t, true)
			f.requireIndexed(t, claims[0])
		})
	}
}

func TestManifestDamageIsLossOnlyWithoutIndex(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claim := makeRecord(KindClaim, 0, 100)
	f.writeEach(t, PackClassSmall, claim)
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.FlipBit(testManifestPath, 10)))
	f = openTestStore(t, fs)
	f.requireClaimLoss(t, false)
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.Remove(testManifestPath)))
	f = f.reopenWithoutIndex(t, fs)
	f.requireClaimLoss(t, true)
	f.requireIndexed(t, claim)
}

func TestPackHeaderDamageIsIgnoredAndNewerVersionRefused(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	content := makeRecord(KindContent, 0, 100)
	f.writeEach(t, PackClassSmall, content)
	path, _ := f.locateRecord(t, content)
	testutil.RequireNoError(t, fs.FlipBit(path, int64(len(packMagic))))
	f = f.reopenWithoutIndex(t, fs)
	f.requireClaimLoss(t, false)
	f.requireStored(t, content)

	header := append([]byte(packMagic), formatVersion+1)
	header = binary.BigEndian.AppendUint64(header, xxhash.Sum64(header))
	testutil.RequireNoError(t, errors.Join(f.Close(), fs.RemoveAll(testIndexPath), fs.EditFile(path, func(data []byte) []byte { copy(data, header); return data })))
	_, err := tryOpenFixture(buildTestOptions(fs))
	testutil.RequireErrorIs(t, errUnsupportedVersion, err)
}

func TestReadDropsDamagedBlob(t *testing.T) {
	for kind, expectedLossCount := range map[Kind]int64{KindContent: 0, KindClaim: 1} {
		fs := faultfs.New()
		f := openTestStore(t, fs)
		f.claimLossCount.Store(0)
		record := makeRecord(kind, 0, 100)
		f.writeEach(t, PackClassSmall, record)
		f.flipRecordBit(t, fs, record, recordHeaderSize)
		f.indexerHook = func() error { // the Indexer may be the reader that finds the damage
			f.requireAbsent(t, record, record)
			return nil
		}
		f.writeEach(t, PackClassSmall, makeRecord(KindDecision, 0, 10))
		requireEqual(t, "reported damage", []Damage{{Ref: record.Ref, Kind: kind}}, f.damaged)
		requireEqual(t, "OnClaimLoss calls", expectedLossCount, f.claimLossCount.Load())
		requireEqual(t, "Stats", Stats{}, f.Stats())
		testutil.RequireNoError(t, errors.Join(f.Write(t.Context(), WriteRequest{Records: []Record{record}}), f.Close()))
		f = openTestStore(t, fs)
		requireEqual(t, "RemovalEpoch", 1, f.RemovalEpoch())
		requireEqual(t, "LossEpoch", 1, f.LossEpoch())
		f.requireStored(t, record)
	}
}

func TestLocalWriteRepairsDamagedDuplicate(t *testing.T) {
	for _, offset := range []int64{20, recordHeaderSize} {
		fs := faultfs.New()
		f := openTestStore(t, fs)
		claim := makeRecord(KindClaim, int(offset), 100)
		f.writeEach(t, PackClassSmall, claim)
		f.flipRecordBit(t, fs, claim, offset)
		f.writeEach(t, PackClassSmall, claim)
		f.requireConsistentIndex(t)
		f.requireIndexed(t, claim)

		// The bulk pack class cannot hold a claim, so there the repaired blob is only content.
		f.flipRecordBit(t, fs, claim, offset)
		f.claimLossCount.Store(0)
		f.writeEach(t, PackClassBulk, wrapData(KindContent, claim.Data))
		requireEqual(t, "OnClaimLoss calls", 1, f.claimLossCount.Load())
		f.requireStored(t, claim)
		f.reopenWithoutIndex(t, fs).requireStored(t, claim)
	}
}

func TestBlobsOutlastATemporarilyMovedDirectory(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot move a directory with open files")
	}
	directory := filepath.Join(t.TempDir(), "peer")
	f, record := openFixture(t, Options{Directory: directory}), makeRecord(KindContent, 1, 100)
	f.writeEach(t, PackClassBulk, record)
	testutil.RequireNoError(t, os.Rename(directory, directory+".moved"))
	_, readErr := f.Read(record.Ref)
	_, scrubErr := f.Scrub(t.Context(), ScrubOptions{})
	testutil.RequireNoError(t, os.Rename(directory+".moved", directory))
	_, err := f.Compact(t.Context())
	testutil.RequireNoError(t, err)
	f.requireStored(t, record)
	requireEqual(t, "read and scrub failed", true, readErr != nil && scrubErr != nil)
}
