//go:build linux

package unit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// cleanUpDirectory does what the first listing after a start does, and returns the files of the directory at path.
func (f *fixture) cleanUpDirectory(path string) fileMap {
	f.t.Helper()
	directory, err := localfs.Open(path)
	testutil.RequireNoError(f.t, err)
	defer directory.Close()
	names, _ := directory.ListNames()
	for _, name := range names {
		if err := f.CleanUp(directory, name); !errors.Is(err, ErrRestored) {
			testutil.RequireNoError(f.t, err)
		}
	}
	return readTree(f.t, path)
}

func refuseExchange(operation string) error {
	if operation == "Exchange" {
		return errors.ErrUnsupported
	}
	return nil
}

// runOnEachDisk runs test with the hook of each kind of disk, as the present user and as an unprivileged one.
func runOnEachDisk(t *testing.T, test func(t *testing.T, limitDisk func(string) error)) {
	for name, limitDisk := range map[string]func(string) error{"atomic": func(string) error { return nil }, "renames": refuseExchange, "moves": refuseLinks} {
		t.Run(name, func(t *testing.T) { test(t, limitDisk) })
		testutil.RunUnprivileged(t, func() { t.Run(name+" unprivileged", func(t *testing.T) { test(t, limitDisk) }) })
	}
}

// prepareOutcomes is prepareUpdate, and also returns the trees that second may have before and after the update.
func prepareOutcomes(first, second *fixture) (value claim.Content, outcomes map[string]bool) {
	value = prepareUpdate(first, second)
	after := readTree(first.t, first.path)
	after["removed/Render Files/frame"] = "local"
	return value, map[string]bool{fmt.Sprint(readTree(first.t, second.path)): true, fmt.Sprint(after): true}
}

func TestErrorAtEachStepOfAnExchangeLeavesOneWholeBundle(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, limitDisk func(string) error) {
		first, second := createFixtures(t)
		value, expected := prepareOutcomes(first, second)
		previous, actual := second.known, map[string]bool{}
		// The last run ends before it reaches failedStep.
		for failedStep, stepCount := 1, 0; failedStep <= stepCount+1; failedStep++ {
			stepCount = 0
			second.parent.hook = func(operation string) error {
				if stepCount++; stepCount == failedStep {
					return syscall.EIO
				}
				return limitDisk(operation)
			}
			if err := second.installVersion(value); err != nil {
				testutil.RequireErrorText(t, syscall.EIO.Error(), err)
			}
			second.parent.hook = nil
			actual[fmt.Sprint(second.cleanUpDirectory(second.path))] = true
			testutil.RequireNoError(t, second.installVersion(previous))
		}
		testutil.RequireEqual(t, expected, actual)
	})
}

func TestKillAtEachStepOfAnExchangeAndALaterEditLeaveOneWholeBundle(t *testing.T) {
	runOnEachDisk(t, func(t *testing.T, limitDisk func(string) error) {
		first, second := createFixtures(t)
		value, expected := prepareOutcomes(first, second)
		previous, actual := second.known, map[string]bool{}
		for lastStep, stepCount := 0, 1; lastStep <= stepCount; lastStep++ {
			stepCount = 0
			second.parent.hook = func(operation string) error {
				if stepCount++; stepCount > lastStep {
					runtime.Goexit()
				}
				return limitDisk(operation)
			}
			var killed sync.WaitGroup
			killed.Go(func() { _ = second.installVersion(value) })
			killed.Wait()
			second.parent.hook = nil
			// This stands for a write in place. It fails while the name is absent.
			_ = os.Chtimes(second.getPath("media/clip"), time.Time{}, time.Unix(int64(lastStep), 0))
			actual[fmt.Sprint(second.cleanUpDirectory(second.path))] = true
			testutil.RequireNoError(t, second.installVersion(previous))
		}
		testutil.RequireEqual(t, expected, actual)
	})
}

// runAroundExchange calls before and after just before and just after the next atomic exchange.
func (f *fixture) runAroundExchange(before, after func()) {
	f.parent.hook = func(operation string) error {
		if operation == "Exchange" {
			f.parent.hook, f.parent.afterExchange = nil, sync.OnceFunc(after)
			before()
		}
		return nil
	}
}

func (f *fixture) openMember(member string) *os.File {
	file, err := os.OpenFile(f.getPath(member), os.O_RDWR, 0)
	testutil.RequireNoError(f.t, err)
	f.t.Cleanup(func() { file.Close() })
	return file
}

func TestUnchangedMemberStaysWithTheBundleThroughWhichItWasOpened(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	var opened *os.File
	openClip := func() { opened = second.openMember("media/clip") }
	second.runAroundExchange(openClip, func() {})
	testutil.RequireErrorIs(t, localfs.ErrInUse, second.installVersion(value))
	testutil.RequireEqual(t, "old", readTree(t, second.path)["event/data"])
	testutil.RequireNoError(t, opened.Close())

	second.runAroundExchange(func() {}, openClip)
	testutil.RequireNoError(t, second.installVersion(value))
	testutil.RequireEqual(t, "new", readTree(t, second.path)["event/data"])
}

func TestBundlesThatAreBothInUseStayWholeAndShareNoFile(t *testing.T) {
	first, second := createFixtures(t)
	value := prepareUpdate(first, second)
	var opened *os.File
	second.runAroundExchange(func() { opened = second.openMember("event/data") }, func() { second.openMember("event/data") })
	testutil.RequireNoError(t, second.installVersion(value))
	_, err := opened.WriteString("late save")
	testutil.RequireNoError(t, errors.Join(err, opened.Close()))
	second.cleanUpDirectory(second.path)
	second.writeFiles(fileMap{"media/clip": "edited in the new bundle"})
	paths, _ := filepath.Glob(filepath.Join(second.path, "recovered-*.fcpbundle"))
	testutil.RequireEqual(t, 1, len(paths))
	recovered := readTree(t, paths[0])
	testutil.RequireEqual(t, []any{"late save", 9000}, []any{recovered["event/data"], len(recovered["media/clip"])})
}

func TestMembersThatCannotBeLinkedAreCopied(t *testing.T) {
	for refusedIndex := range 3 {
		first, second := createFixtures(t)
		value, outcomes := prepareOutcomes(first, second)
		linkCount := 0
		second.parent.hook = func(operation string) error {
			if operation == "Link" {
				linkCount++
			}
			// Another user's file can be neither linked nor moved out of that user's directory.
			if operation == "Move" || (operation == "Link" && linkCount == refusedIndex+1) {
				return syscall.EPERM
			}
			return nil
		}
		testutil.RequireNoError(t, second.installVersion(value))
		testutil.RequireEqual(t, []any{true, value}, []any{outcomes[fmt.Sprint(readTree(t, second.path))], second.readVersion()})
	}
}

func TestBundleWithAWriteProtectedDirectoryIsRemoved(t *testing.T) {
	testutil.RunUnprivileged(t, func() {
		f, _ := createFixtures(t)
		f.writeFiles(fileMap{"media/clip": "footage"})
		info, err := f.Stat(f.getLocation(), nil)
		testutil.RequireNoError(t, errors.Join(err, os.Chmod(f.getPath("media"), 0o555), f.Remove(f.getLocation(), info.StatSignature)))
		testutil.RequireEqual(t, fileMap{}, readTree(t, f.path))
	})
}

func TestExchangeKeepsTheUnicodeFormOfLocalNames(t *testing.T) {
	first, second := createFixtures(t)
	expected := fileMap{"sce\u0300ne/clip": "kept", "sce\u0300ne/e\u0301dit": "old", "sce\u0300ne/e\u0301.tmp": "ignored"}
	first.writeFiles(expected)
	testutil.RequireNoError(t, second.installVersion(first.readVersion()))
	second.writeFiles(fileMap{"sc\u00e8ne/\u00e9dit": "newer", "sc\u00e8ne/added": "added"})
	testutil.RequireNoError(t, first.installVersion(second.readVersion()))
	expected["sce\u0300ne/e\u0301dit"], expected["sce\u0300ne/added"] = "newer", "added"
	testutil.RequireEqual(t, expected, readTree(t, first.path))
}

func TestFaultAtEachStepOfAnUnprivilegedExchangeLeavesOneWholeBundle(t *testing.T) {
	testutil.RunUnprivileged(t, func() {
		t.Run("error", TestErrorAtEachStepOfAnExchangeLeavesOneWholeBundle)
		t.Run("kill", TestKillAtEachStepOfAnExchangeAndALaterEditLeaveOneWholeBundle)
	})
}
