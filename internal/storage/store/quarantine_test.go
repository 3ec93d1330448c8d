package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) reopen(t *testing.T, fs *faultfs.FS) *fixture {
	t.Helper()
	testutil.RequireNoError(t, f.Close())
	return openTestStore(t, fs)
}

func (f *fixture) compactAll(t *testing.T) {
	t.Helper()
	_, err := f.CompactAll(t.Context())
	testutil.RequireNoError(t, err)
}

// requireDurablyStored reads records after a scrub, a compaction and two restarts.
func (f *fixture) requireDurablyStored(t *testing.T, fs *faultfs.FS, records ...Record) *fixture {
	t.Helper()
	_, scrubErr := f.Scrub(t.Context(), ScrubOptions{})
	_, err := f.Compact(t.Context())
	testutil.RequireNoError(t, errors.Join(scrubErr, err))
	f = f.reopen(t, fs).reopen(t, fs)
	f.requireStored(t, records...)
	f.requireConsistentIndex(t)
	return f
}

func runForEachPackClass(t *testing.T, test func(*testing.T, PackClass, Kind)) {
	for packClass, kind := range map[PackClass]Kind{PackClassSmall: KindClaim, PackClassBulk: KindContent} {
		t.Run(packClass.String(), func(t *testing.T) {
			t.Parallel()
			test(t, packClass, kind)
		})
	}
}

func TestTransientReadFailureLosesNoRecord(t *testing.T) {
	faults := map[string]func(fs *faultfs.FS, path string, offset int64) error{
		"drive": func(fs *faultfs.FS, _ string, _ int64) error {
			fs.SetInjector(faultfs.FailAlways(faultfs.OperationRead, "store/", syscall.EIO))
			return nil
		},
		"pack": func(fs *faultfs.FS, path string, _ int64) error {
			fs.SetInjector(faultfs.FailAlways(faultfs.OperationRead, path, syscall.EIO))
			return nil
		},
		"sector": func(fs *faultfs.FS, path string, offset int64) error {
			fs.SetInjector(failSector(path, offset+2*sectorSize))
			return nil
		},
		"absent file": func(fs *faultfs.FS, path string, _ int64) error { return fs.Rename(path, "saved") },
	}
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for name, applyFault := range faults {
			t.Run(name, func(t *testing.T) {
				fs, records, freed := faultfs.New(), makeRecords(kind, 0, 3, 4*sectorSize), makeRecord(KindContent, 9, 1000)
				f := openTestStore(t, fs)
				f.writeEach(t, packClass, append(records, freed)...)
				path, offset := f.locateRecord(t, records[1])
				f.dropRecords(t, freed)
				testutil.RequireNoError(t, applyFault(fs, path, offset))
				_, scrubErr := f.Scrub(t.Context(), ScrubOptions{})
				requireEqual(t, "failure of the scrub", name == "drive", scrubErr != nil)
				requireEqual(t, "presence of damage", name != "drive", len(f.damaged) > 0)
				_, err := f.Compact(t.Context())
				testutil.RequireNoError(t, err)

				if fs.SetInjector(nil); name == "absent file" {
					testutil.RequireNoError(t, fs.Rename("saved", path))
				}
				f = f.requireDurablyStored(t, fs, records...)
				f.requireAbsent(t, freed)
				requireEqual(t, "lost claims", 0, f.countLosses())
			})
		}
	})
}

func TestRecordsThatAReplayCouldNotReadSurviveCompaction(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		fs, records := faultfs.New(), makeRecords(kind, 0, 3, 4*sectorSize)
		f := openFixture(t, buildOptionsWithoutTables(fs))
		f.writeEach(t, packClass, records...)
		fs.SetInjector(failSector(f.locateRecord(t, records[1])))
		f = f.reopenWithoutIndex(t, fs)
		f.requireAbsent(t, records[1])
		f.compactAll(t)
		fs.SetInjector(nil)
		f.compactAll(t)
		requireEqual(t, "lost claims", 0, f.requireDurablyStored(t, fs, records...).countLosses())
	})
}

func TestBadSectorBlocksNoErasure(t *testing.T) {
	for _, outcome := range []string{"repaired", "freed", "needed"} {
		t.Run(outcome, func(t *testing.T) {
			t.Parallel()
			fs, records := faultfs.New(), makeRecords(KindContent, 0, 3, 4*sectorSize)
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassBulk, records...)
			path, offset := f.locateRecord(t, records[1])
			fs.SetInjector(failSector(path, offset+2*sectorSize))
			f.requireAbsent(t, records[1])
			switch outcome {
			case "repaired":
				f.writeEach(t, PackClassBulk, records[1])
			case "freed":
				f.dropRecords(t, records[1])
			}
			f.dropRecords(t, records[2])
			f.compactAll(t)
			fs.SetInjector(nil)
			data, err := fs.ReadFile(path)
			requireEqual(t, "presence of the pack", outcome == "needed", err == nil)
			for part := range slices.Chunk(records[2].Data, 16) {
				requireEqual(t, "presence of freed bytes", false, bytes.Contains(data, part))
			}
			if f = f.requireDurablyStored(t, fs, records[0]); outcome == "freed" {
				f.requireAbsent(t, records[1])
			} else {
				f.requireStored(t, records[1])
			}
		})
	}
}

func TestCompactionKeepsAnUnreadableDecision(t *testing.T) {
	fs := faultfs.New()
	f, freed, decision := openTestStore(t, fs), makeRecord(KindContent, 0, 2*sectorSize), makeRecord(KindDecision, 0, 4*sectorSize)
	f.writeEach(t, PackClassSmall, freed, decision)
	path, _ := f.locateRecord(t, freed)
	f.dropRecords(t, freed)
	fs.SetInjector(failSector(path, 4*sectorSize))
	f.compactAll(t)
	fs.SetInjector(nil)
	f.reopenWithoutIndex(t, fs).requireIndexed(t, decision)
}

func TestScrubContinuesAfterAPackThatItMayNotRead(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 2, minPackSize)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, records...)
	path, _ := f.locateRecord(t, records[0])
	f.flipRecordBit(t, fs, records[1], recordHeaderSize)
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationOpen, path, syscall.EACCES))
	report, err := f.Scrub(t.Context(), ScrubOptions{})
	requireEqual(t, "Damaged", []Damage{{Ref: records[0].Ref, Kind: KindContent}, {Ref: records[1].Ref, Kind: KindContent}}, report.Damaged)
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, fmt.Sprint(report.PackErr), fs.PathBase(path))
}

func TestUnreadableIndexTableLeadsToRebuild(t *testing.T) {
	fs, record := faultfs.New(), makeRecord(KindContent, 0, 100)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, record)
	testutil.RequireNoError(t, f.index.flush())
	f.locations.recent = recentLocations{} // The lookup has to reach the index.
	fs.SetInjector(faultfs.FailAlways(faultfs.OperationRead, ".sst", syscall.EIO))
	_, err := f.Read(record.Ref)
	testutil.RequireErrorIs(t, syscall.EIO, err)
	testutil.RequireErrorIs(t, syscall.EIO, f.Err())
	fs.SetInjector(nil)
	f = f.reopen(t, fs)
	requireEqual(t, "IsRebuilt", true, f.report.IsRebuilt)
	f.requireStored(t, record)
}
