package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func failSector(path string, badOffset int64) faultfs.Injector {
	return func(operation faultfs.Operation) error {
		isOverlapping := operation.Offset <= badOffset && badOffset < operation.Offset+operation.Length
		if operation.Kind == faultfs.OperationRead && operation.Path == path && isOverlapping {
			return syscall.EIO
		}
		return nil
	}
}

func TestBadSectorDuringRebuildCostsOnlyItsRecord(t *testing.T) {
	for packClass, kind := range map[PackClass]Kind{PackClassSmall: KindClaim, PackClassBulk: KindContent} {
		for _, lostIndex := range []int{1, 2} {
			fs := faultfs.New()
			f := openFixture(t, buildOptionsWithoutTables(fs))
			records := makeRecords(kind, 0, 3, 4*sectorSize)
			f.writeEach(t, packClass, records...)
			path, offset := f.locateRecord(t, records[lostIndex])
			fs.SetInjector(failSector(path, offset+2*sectorSize))
			f = f.reopenWithoutIndex(t, fs)
			f.requireClaimLoss(t, packClass == PackClassSmall)
			requireEqual(t, "Damaged", []Damage{{Ref: records[lostIndex].Ref, Kind: kind}}, f.report.Damaged)
			f.requireAbsent(t, records[lostIndex])
			f.requireStored(t, omitRecord(records, lostIndex)...)
			f.writeEach(t, packClass, records[lostIndex])
			f.requireStored(t, records...)
		}
	}
}

func TestUnreadablePackIsSkippedAndReadAtTheNextStart(t *testing.T) {
	for _, operationKind := range []faultfs.OperationKind{faultfs.OperationOpen, faultfs.OperationRead} {
		for _, cause := range []error{syscall.EIO, syscall.EACCES} {
			for packClass, kind := range map[PackClass]Kind{PackClassSmall: KindClaim, PackClassBulk: KindContent} {
				t.Run(fmt.Sprint(operationKind, "/", cause, "/", packClass), func(t *testing.T) {
					fs := faultfs.New()
					f := openTestStore(t, fs)
					records := makeRecords(kind, 0, 3, minPackSize) // one in each pack
					f.writeEach(t, packClass, records...)
					path, _ := f.locateRecord(t, records[1])
					fs.SetInjector(faultfs.FailAlways(operationKind, path, cause))
					f = f.reopenWithoutIndex(t, fs)
					f.requireClaimLoss(t, packClass == PackClassSmall)
					f.requireStored(t, omitRecord(records, 1)...)
					_, err := f.Compact(t.Context())
					testutil.RequireNoError(t, errors.Join(err, f.Close()))

					fs.SetInjector(nil)
					f = openTestStore(t, fs)
					f.requireStored(t, records...)
					if packClass == PackClassSmall {
						f.requireIndexed(t, records...)
					}
				})
			}
		}
	}
}

func TestTransientErrorAtOpenKeepsTheIndex(t *testing.T) {
	original := faultfs.New()
	f := openTestStore(t, original)
	indexed, chunks := writeOwnerHistory(t, f)
	testutil.RequireNoError(t, f.Close())
	for _, cause := range []error{syscall.EIO, syscall.EMFILE} {
		for failedIndex := int64(1); ; failedIndex++ {
			fs := original.CloneAfterCrash(faultfs.CrashDrop, 0)
			var operationCount atomic.Int64
			var failed atomic.Pointer[faultfs.Operation]
			fs.SetInjector(func(operation faultfs.Operation) error {
				if operation.IsMutation() || operationCount.Add(1) != failedIndex {
					return nil
				}
				failed.Store(&operation)
				return cause
			})
			f, err := tryOpenFixture(buildTestOptions(fs))
			if fs.SetInjector(nil); err != nil {
				f = openTestStore(t, fs)
			}
			if f.report.IsRebuilt || f.report.ReplayedBytes > 0 {
				t.Errorf("%v of %+v: expected no replay, actual %+v", cause, failed.Load(), f.report)
			}
			f.requireClaimLoss(t, false)
			f.requireIndexed(t, indexed...)
			f.requireStored(t, chunks...)
			testutil.RequireNoError(t, f.Close())
			if failed.Load() == nil {
				break
			}
		}
	}
}

func TestMissingPackCostsOnlyItsBlobsAndMayReturn(t *testing.T) {
	for _, packClass := range []PackClass{PackClassSmall, PackClassBulk} {
		fs := faultfs.New()
		f := openTestStore(t, fs)
		indexed, chunks := writeOwnerHistory(t, f)
		lost, remaining := chunks[:1], indexed
		if packClass == PackClassSmall {
			lost, remaining = indexed[:5], indexed[5:]
		}
		path, _ := f.locateRecord(t, lost[0])
		testutil.RequireNoError(t, errors.Join(f.Close(), fs.Rename(path, "saved")))
		fs.SetInjector(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.OperationRead && strings.Contains(operation.Path, "bulk") && operation.Path != path {
				t.Errorf("expected no read of another bulk pack, actual %+v", operation)
			}
			return nil
		})
		f = openTestStore(t, fs)
		f.requireClaimLoss(t, packClass == PackClassSmall)
		requireEqual(t, "RemovalEpoch", 1, f.RemovalEpoch())
		f.requireAbsent(t, lost...)
		f.requireIndexed(t, remaining...)
		testutil.RequireNoError(t, errors.Join(f.Close(), fs.Rename("saved", path)))

		f = openTestStore(t, fs)
		fs.SetInjector(nil)
		f.requireIndexed(t, indexed...)
		f.requireStored(t, slices.Concat(indexed, chunks)...)
		f.requireConsistentIndex(t)
	}
}

func TestScrubReportsDamagedDecision(t *testing.T) {
	fs := faultfs.New()
	f := openTestStore(t, fs)
	claim, decision := makeRecord(KindClaim, 0, 100), makeRecord(KindDecision, 0, 100)
	f.writeEach(t, PackClassSmall, claim, decision)
	f.flipRecordBit(t, fs, claim, getEncodedSize(claim)+recordHeaderSize)
	f.requireScrubDamage(t, decision)
	requireEqual(t, "Damaged", []Damage{{Ref: decision.Ref, Kind: KindDecision}}, f.reopenWithoutIndex(t, fs).report.Damaged)
}
