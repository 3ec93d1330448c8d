package store

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var crashSeed = flag.Uint64("crash-seed", 0, "seed that selects the unsynced data that survives each crash")

type crashState struct {
	name    string
	fs      *faultfs.FS
	history history
}

// collectCrashStates returns the state that a crash leaves before each mutation of action, and at its end.
func collectCrashStates(run *scriptedRun, mode faultfs.CrashMode, action func()) []crashState {
	var states []crashState
	var mutex sync.Mutex
	addState := func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		fs, known := run.cloneAfterCrash(mode, *crashSeed<<32+uint64(len(states)))
		states = append(states, crashState{fmt.Sprintf("%d-%s", len(states), name), fs, known})
	}
	run.fs.SetInjector(func(operation faultfs.Operation) error {
		if operation.IsMutation() {
			addState(string(operation.Kind) + "-" + run.fs.PathBase(operation.Path))
		}
		return nil
	})
	action()
	run.fs.SetInjector(nil)
	addState("end")
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(states)
}

func collectScriptCrashStates(t *testing.T, mode faultfs.CrashMode) []crashState {
	run := &scriptedRun{fs: faultfs.New()}
	states := collectCrashStates(run, mode, run.runScript)
	testutil.RequireNoError(t, run.err)
	return states
}

func requireRecoveryOfEach(t *testing.T, prefix string, states []crashState) {
	for _, state := range states {
		if !t.Run(prefix+state.name, func(t *testing.T) { requireFullRecovery(t, state.fs, state.history) }) {
			t.FailNow()
		}
	}
}

func runForEachCrashMode(t *testing.T, test func(*testing.T, faultfs.CrashMode)) {
	t.Parallel()
	for _, mode := range faultfs.ListCrashModes() {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			test(t, mode)
		})
	}
}

func TestCrashAtEveryOperation(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		requireRecoveryOfEach(t, "", collectScriptCrashStates(t, mode))
	})
}

// The first crash is at every 13th fsync of a pack, and the second at every operation of the recovery.
func TestCrashDuringRecovery(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		syncCount := *crashSeed + uint64(mode[0])
		for _, first := range collectScriptCrashStates(t, mode) {
			if !strings.Contains(first.name, "sync") || !strings.HasSuffix(first.name, ".pack") {
				continue
			}
			if syncCount++; syncCount%13 != 0 {
				continue
			}
			run := &scriptedRun{fs: first.fs, history: first.history}
			requireRecoveryOfEach(t, first.name+"/", collectCrashStates(run, faultfs.CrashReorder, func() {
				testutil.RequireNoError(t, openTestStore(t, run.fs).Close())
			}))
		}
	})
}

func TestCrashDuringIndexRebuild(t *testing.T) {
	runForEachCrashMode(t, func(t *testing.T, mode faultfs.CrashMode) {
		run := &scriptedRun{fs: faultfs.New()}
		run.runScript()
		testutil.RequireNoError(t, errors.Join(run.err, replaceFile(run.fs, testIndexPath+"/"+corruptionMarkerName, nil)))
		requireRecoveryOfEach(t, "", collectCrashStates(run, mode, func() {
			f := openTestStore(t, run.fs)
			requireEqual(t, "IsRebuilt", true, f.report.IsRebuilt)
			testutil.RequireNoError(t, f.Close())
		}))
	})
}

// runScriptWithFault gives fault to the operation with the given number, from 1, among those that
// isSelected accepts. It returns the run and the number of such operations.
func runScriptWithFault(isSelected func(faultfs.Operation) bool, number int64, fault error) (*scriptedRun, int64) {
	run := &scriptedRun{fs: faultfs.New()}
	var count atomic.Int64
	run.fs.SetInjector(func(operation faultfs.Operation) error {
		if isSelected(operation) && count.Add(1) == number {
			return fault
		}
		return nil
	})
	run.runScript()
	return run, count.Load()
}

func TestErrorAtEveryOperation(t *testing.T) {
	t.Parallel()
	isWrite := func(operation faultfs.Operation) bool { return operation.Kind == faultfs.OperationWrite }
	for name, test := range map[string]struct {
		isSelected func(faultfs.Operation) bool
		fault      error
	}{
		"EIO":         {func(faultfs.Operation) bool { return true }, syscall.EIO},
		"ENOSPC":      {isWrite, syscall.ENOSPC},
		"wrong bytes": {isWrite, faultfs.ErrWrongBytes},
	} {
		_, operationCount := runScriptWithFault(test.isSelected, 0, nil)
		var subtests errgroup.Group
		subtests.SetLimit(8) // some wait for indexRetryDelay
		for number := int64(1); number <= operationCount; number++ {
			subtests.Go(func() error {
				t.Run(fmt.Sprint(name, "/", number), func(t *testing.T) {
					run, _ := runScriptWithFault(test.isSelected, number, test.fault)
					t.Log("errors of the run:", run.err)
					requireEqual(t, "false claim loss", false, errors.Is(run.err, errFalseClaimLoss))
					fs, known := run.cloneAfterCrash(faultfs.CrashProcess, 0)
					requireFullRecovery(t, fs, known)
				})
				return nil
			})
		}
		testutil.RequireNoError(t, subtests.Wait())
	}
}
