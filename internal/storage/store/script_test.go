package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// history is what the client of a scripted run knows.
type history struct {
	acknowledged []Record // without the content that was dropped later
	attempted    []Record
}

// scriptedRun covers creation, both pack classes, pack rotation, deduplication, stored pack data, index
// flushes, compression, compaction, scopes, direct writes and a restart. It continues after errors.
type scriptedRun struct {
	fs    *faultfs.FS
	store *fixture
	err   error

	mutex   sync.Mutex
	history history
}

func (r *scriptedRun) cloneAfterCrash(mode faultfs.CrashMode, seed uint64) (*faultfs.FS, history) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.fs.CloneAfterCrash(mode, seed), history{slices.Clone(r.history.acknowledged), slices.Clone(r.history.attempted)}
}

func (r *scriptedRun) writeRecords(packClass PackClass, records ...Record) {
	r.writeRequest(WriteRequest{PackClass: packClass, Records: records, IsLocal: true})
}

func (r *scriptedRun) writeRequest(request WriteRequest) {
	records := request.Records
	r.mutex.Lock()
	r.history.attempted = append(r.history.attempted, records...)
	r.mutex.Unlock()
	err := r.store.Write(context.Background(), request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err = errors.Join(r.err, err); err == nil {
		r.history.acknowledged = append(r.history.acknowledged, records...)
	}
}

func (r *scriptedRun) reclaimRecords(records ...Record) {
	refs := listRefs(records)
	r.mutex.Lock()
	r.history.acknowledged = slices.DeleteFunc(r.history.acknowledged, func(record Record) bool { return slices.Contains(refs, record.Ref) })
	r.mutex.Unlock()
	dropErr := r.store.DropBlobs(KindContent, selectAll(refs))
	_, err := r.store.Compact(context.Background())
	r.err = errors.Join(r.err, dropErr, err)
}

func (r *scriptedRun) runScript() {
	for session := range 2 {
		var err error
		if r.store, err = tryOpenFixture(buildTestOptions(r.fs)); err == nil {
			r.runSession(100 * session)
			err = r.store.Close()
			if r.store.report.MayLackClaims {
				err = errors.Join(err, errFalseClaimLoss)
			}
		}
		r.err = errors.Join(r.err, err)
	}
}

var errFalseClaimLoss = errors.New("MayLackClaims is set although no durable data was damaged")

func (r *scriptedRun) runSession(seed int) {
	claims, decisions := makeRecords(KindClaim, seed, 8, 700), makeRecords(KindDecision, seed, 2, 40)
	files, chunks := makeRecords(KindContent, seed, 2, 34_000), makeRecords(KindContent, seed+10, 4, 1500)
	large := makeRecord(KindContent, seed+20, minUnbufferedSize)
	texts := []Record{makeTextRecord(seed, 3000), makeTextRecord(seed+1, 20_000), makeTextRecord(seed+2, 3000)}
	r.writeRecords(PackClassSmall, claims[0], claims[1], decisions[0], claims[2])
	var smallPack []byte
	if writer := r.store.home.lanes[PackClassSmall].writer; writer != nil {
		smallPack, _ = r.fs.ReadFile(r.store.directory.getPackPath(writer.pack))
	}
	r.writeRecords(PackClassSmall, wrapData(KindContent, smallPack[:min(len(smallPack), 3000)]), claims[3])
	r.writeRecords(PackClassBulk, large)
	r.writeRecords(PackClassSmall, files[0], claims[4], files[1], texts[0])
	r.err = errors.Join(r.err, r.store.index.flush())
	r.writeRecords(PackClassBulk, chunks[0], texts[1], chunks[1], texts[2], chunks[2])
	r.writeRecords(PackClassSmall, chunks[0], decisions[1], claims[5])
	r.reclaimRecords(large, files[0], files[1], chunks[1], texts[2])
	r.writeRecords(PackClassBulk, chunks[1], chunks[3], withScope(Scope{1}, chunks[0])[0])
	r.writeRecords(PackClassSmall, withScope(Scope{1}, claims[6:]...)...)
	r.writeRequest(WriteRequest{PackClass: PackClassBulk, Records: makeRecords(KindContent, seed+30, 2, directAlignment), IsLocal: true, BypassesCache: true})
}

// requireRecovery opens a crashed disk and checks it against the history. It returns the history with
// everything that became visible as acknowledged, because that must survive the next crash.
func requireRecovery(t *testing.T, fs *faultfs.FS, known history) (*fixture, history) {
	t.Helper()
	f, err := tryOpenFixture(buildTestOptions(fs))
	testutil.RequireNoError(t, err)
	if f.report.MayLackClaims || len(f.report.Damaged) > 0 || (f.claimLossCount.Load() > 0) != f.report.IsEmpty {
		t.Fatalf("a crash was reported as damage: %+v, %d OnClaimLoss calls", f.report, f.claimLossCount.Load())
	}
	f.requireStored(t, known.acknowledged...)
	f.requireConsistentIndex(t)
	log, err := f.readIndexerLog()
	testutil.RequireNoError(t, err)
	visible := history{attempted: known.attempted}
	var expectedLog []Record
	for _, record := range known.attempted {
		_, isPresent, err := f.InScope(record.Scope).Stat(record.Ref)
		testutil.RequireNoError(t, err)
		if record.Kind == KindDecision {
			isPresent = slices.Contains(log, record.Ref) || slices.Contains(listRefs(known.acknowledged), record.Ref)
		}
		if isPresent {
			visible.acknowledged = append(visible.acknowledged, record)
		}
		if isPresent && record.Kind != KindContent {
			expectedLog = append(expectedLog, record)
		}
	}
	f.requireIndexed(t, expectedLog...)
	return f, visible
}

// requireFullRecovery also checks that the recovered store accepts writes, that nothing visible is lost
// in a further power loss, and that the packs alone give the same result.
func requireFullRecovery(t *testing.T, fs *faultfs.FS, known history) {
	t.Helper()
	run := &scriptedRun{fs: fs}
	run.store, run.history = requireRecovery(t, fs, known)
	crashed, visible := run.cloneAfterCrash(faultfs.CrashDrop, 0)
	second, _ := requireRecovery(t, crashed, visible)
	run.writeRecords(PackClassSmall, makeRecord(KindClaim, 1000, 100))
	run.writeRecords(PackClassBulk, makeRecord(KindContent, 1000, 100))
	crashed, visible = run.cloneAfterCrash(faultfs.CrashDrop, 0)
	maintained := run.store.requireDurablyStored(t, fs, visible.acknowledged...)
	requireEqual(t, "lost claims", 0, maintained.countLosses())
	testutil.RequireNoError(t, errors.Join(run.err, second.Close(), maintained.Close(), crashed.RemoveAll(testIndexPath)))
	rebuilt, _ := requireRecovery(t, crashed, visible)
	testutil.RequireNoError(t, rebuilt.Close())
}
