package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// checkErased returns an error if the pack at path has bytes of freed outside the sector of badOffset.
func checkErased(t *testing.T, fs *faultfs.FS, path string, badOffset int64, freed ...Record) error {
	t.Helper()
	const sampleSize = 16
	data, err := fs.ReadFile(path)
	testutil.RequireNoError(t, err)
	start := int(badOffset - badOffset%sectorSize)
	data = slices.Concat(data[:start], data[min(start+sectorSize, len(data)):])
	for _, record := range freed {
		for part := range slices.Chunk(record.Data, sampleSize) {
			if len(part) == sampleSize && bytes.Contains(data, part) {
				return fmt.Errorf("pack %s has readable bytes of the freed blob %s", path, record.Ref)
			}
		}
	}
	return nil
}

func TestErasureCoversRecordsWhoseHeadersAreInABadSector(t *testing.T) {
	runForEachPackClass(t, func(t *testing.T, packClass PackClass, kind Kind) {
		for seed := range uint64(12) {
			random, fs := rand.New(rand.NewPCG(seed, 0)), faultfs.New()
			f := openTestStore(t, fs)
			// The first record ends in the second sector, which also has the headers of the next four.
			kept, freed := []Record{makeRecord(kind, 0, sectorSize)}, []Record{}
			f.writeEach(t, packClass, kept...)
			for index, size := range []int{100, 900, 300, 3 * sectorSize, 2 * sectorSize} {
				record := makeRecord(KindContent, index+1, size+random.IntN(500))
				if f.writeEach(t, packClass, record); random.IntN(2) == 0 {
					kept = append(kept, record)
				} else {
					freed = append(freed, record)
				}
			}
			path, _ := f.locateRecord(t, kept[0])
			fs.SetInjector(failSector(path, sectorSize))
			f.requireAbsent(t, kept[0])
			f.dropRecords(t, freed...)
			f.compactAll(t)
			fs.SetInjector(nil)
			testutil.RequireNoError(t, checkErased(t, fs, path, sectorSize, freed...))
			if seed%2 == 0 {
				f = f.reopenWithoutIndex(t, fs)
			}
			requireEqual(t, "lost claims", 0, f.requireDurablyStored(t, fs, kept...).countLosses())
		}
	})
}

func TestErasureKeepsADecisionWhoseHeaderIsInABadSector(t *testing.T) {
	fs := faultfs.New()
	f, freed, decision := openTestStore(t, fs), makeRecord(KindContent, 0, 2*sectorSize), makeRecord(KindDecision, 0, 4*sectorSize)
	f.writeEach(t, PackClassSmall, freed, decision)
	path, _ := f.locateRecord(t, freed)
	f.dropRecords(t, freed)
	fs.SetInjector(failSector(path, 2*sectorSize))
	f.compactAll(t)
	fs.SetInjector(nil)
	f.reopenWithoutIndex(t, fs).requireIndexed(t, decision)
}

// The rebuilt index cannot tell the rest of a freed blob from that of a last copy whose sector will be readable again.
func TestErasureCoversARecordThatARebuildCouldNotIdentify(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 3, 4*sectorSize)
	f := openFixture(t, buildOptionsWithoutTables(fs))
	f.writeEach(t, PackClassBulk, records...)
	path, offset := f.locateRecord(t, records[1])
	fs.SetInjector(failSector(path, offset))
	f = f.reopenWithoutIndex(t, fs)
	f.dropRecords(t, records[1])
	f.compactAll(t)
	fs.SetInjector(nil)
	testutil.ExpectFailure(t, checkErased(t, fs, path, offset, records[1]))
}

// A write to a part of a sector reads that sector first, and fails with that read.
func TestErasureCoversARecordThatEndsInABadSector(t *testing.T) {
	fs, records := faultfs.New(), makeRecords(KindContent, 0, 3, 2*sectorSize)
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassBulk, records...)
	path, offset := f.locateRecord(t, records[1])
	sectorStart := offset - offset%sectorSize
	fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.Path == path && operation.Offset < sectorStart+sectorSize && sectorStart < operation.Offset+operation.Length {
			return syscall.EIO
		}
		return nil
	})
	f.requireAbsent(t, records[1])
	f.dropRecords(t, records[0], records[2])
	_, err := f.CompactAll(t.Context())
	fs.SetInjector(nil)
	testutil.ExpectFailure(t, errors.Join(err, checkErased(t, fs, path, offset, records[0], records[2])))
}
