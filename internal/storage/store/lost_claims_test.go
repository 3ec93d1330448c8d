package store

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (f *fixture) countLosses() int { return len(f.lost.scopes) + len(f.lost.ranges) }

func (f *fixture) requireLossIn(t *testing.T, scope ClaimScope, expected bool) {
	t.Helper()
	assignedCount, unassignedCount := f.CountLostClaims(scope)
	requireEqual(t, "presence of a loss", expected, assignedCount+unassignedCount > 0)
}

func TestClaimLossLastsUntilItIsRepairedOrAccepted(t *testing.T) {
	scopes := []ClaimScope{{1}, {2}}
	for name, test := range map[string]struct {
		applyFault func(fs *faultfs.FS, path string, offset int64) error
		hasIndex   bool
		isRefKnown bool
	}{
		"payload":            {func(fs *faultfs.FS, path string, offset int64) error { return fs.FlipBit(path, offset+100) }, false, true},
		"header":             {(*faultfs.FS).FlipBit, false, false},
		"pack":               {func(fs *faultfs.FS, path string, _ int64) error { return fs.Remove(path) }, true, true},
		"pack without index": {func(fs *faultfs.FS, path string, _ int64) error { return fs.Remove(path) }, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			fs, claims := faultfs.New(), makeRecords(KindClaim, 0, 2, minPackSize)
			f := openTestStore(t, fs)
			f.writeEach(t, PackClassSmall, claims...)
			path, offset := f.locateRecord(t, claims[0])
			testutil.RequireNoError(t, errors.Join(f.Close(), test.applyFault(fs, path, offset)))
			if !test.hasIndex {
				testutil.RequireNoError(t, fs.RemoveAll(testIndexPath))
			}
			f = openTestStore(t, fs).requireDurablyStored(t, fs, claims[1]).reopenWithoutIndex(t, fs)
			f.requireLossIn(t, scopes[0], true)
			testutil.RequireNoError(t, f.AcceptLostClaims(scopes[:1], scopes))
			f = f.reopen(t, fs)
			f.requireLossIn(t, scopes[0], false)
			f.requireLossIn(t, scopes[1], true)

			f.writeEach(t, PackClassSmall, claims[0])
			f.requireLossIn(t, scopes[1], !test.isRefKnown)
			openTestStore(t, fs.CloneAfterCrash(faultfs.CrashDrop, 0)).requireLossIn(t, scopes[1], !test.isRefKnown)
			testutil.RequireNoError(t, errors.Join(f.AcceptLostClaims(scopes[1:], scopes), f.Err()))
			requireEqual(t, "lost claims", 0, f.reopen(t, fs).countLosses())
		})
	}
}

func TestAcceptedLossRebuildsTheOwnersTables(t *testing.T) {
	fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 2, 100), []ClaimScope{{1}, {2}}
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	f.requireScrubDamage(t, claims[1])
	f.AssignLostClaim(claims[1].Ref, scopes[0])
	f = f.reopen(t, fs)
	f.requireLossIn(t, scopes[1], false)
	f.requireIndexed(t, claims...)
	testutil.RequireNoError(t, f.AcceptLostClaims(scopes[:1], scopes))
	testutil.RequireErrorIs(t, ErrRebuildRequested, f.Err())
	for _, expected := range [][]ClaimScope{scopes[:1], nil} {
		f = f.reopen(t, fs)
		f.requireClaimLoss(t, expected != nil)
		requireEqual(t, "AcceptedScopes", expected, f.report.AcceptedScopes)
		f.requireIndexed(t, claims[0])
		f.requireLossIn(t, scopes[0], false)
	}
}

func TestDamagedRecordOfLossesIsALoss(t *testing.T) {
	fs := faultfs.New()
	testutil.RequireNoError(t, errors.Join(openTestStore(t, fs).Close(), replaceFile(fs, testDirectory+"/store/"+lostClaimsFileName, []byte("damaged"))))
	openTestStore(t, fs).reopen(t, fs).requireLossIn(t, ClaimScope{1}, true)
}

func TestAcceptanceDoesNotCoverALossThatItsRebuildFinds(t *testing.T) {
	fs, claims, scopes := faultfs.New(), makeRecords(KindClaim, 0, 3, 100), []ClaimScope{{1}}
	f := openTestStore(t, fs)
	f.writeEach(t, PackClassSmall, claims...)
	f.flipRecordBit(t, fs, claims[0], recordHeaderSize)
	f.requireScrubDamage(t, claims[0])
	f.flipRecordBit(t, fs, claims[1], recordHeaderSize)
	testutil.RequireNoError(t, f.AcceptLostClaims(scopes, scopes))
	f = f.reopen(t, fs)
	f.requireLossIn(t, scopes[0], true)
	requireEqual(t, "AcceptedScopes", nil, f.report.AcceptedScopes)
}
