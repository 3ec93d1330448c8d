//go:build linux

package folder_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) lockFile(path string) {
	_, err := d.node.Locking().Lock(d.T.Context(), d.project, path)
	d.requireNoError(err)
}

// waitForHolder takes a nil holder for no lock.
func (d *device) waitForHolder(path string, holder *device) {
	d.T.Helper()
	testutil.WaitUntil(d.T, func() error {
		var expected, actual claim.DeviceID
		if holder != nil {
			expected = holder.node.DeviceID()
		}
		entry, err := d.node.Namespace().GetEntry(d.T.Context(), d.project, path)
		if err == nil && entry.Lock != nil {
			actual = entry.Lock.Holder
		}
		if err != nil || actual != expected {
			return fmt.Errorf("%s: expected the holder %s, actual %s, error %v", path, expected, actual, err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
}

func (d *device) generateLockFile(lockPath string) string {
	self, _ := d.node.Catalog().GetDevice(d.node.DeviceID())
	return saverule.GenerateLockFile(lockPath, self.MemberName+" on "+self.Name)
}

func TestChangesAgainstALockAreNeitherRefusedNorLost(t *testing.T) {
	t.Parallel()
	const path = "cuts/cut.blend"
	for name, test := range map[string]struct {
		script   string
		expected snapshot
	}{
		"save":             {"cat cuts/*; echo b > " + path, snapshot{path: baseReel, "cuts/" + formatConflictName("cut.blend", "b\n"): "b\n"}},
		"save by rename":   {"cat cuts/*; echo b > x.tmp; mv x.tmp " + path, snapshot{path: baseReel, "cuts/" + formatConflictName("cut.blend", "b\n"): "b\n"}},
		"delete":           {"rm " + path, snapshot{path: baseReel}},
		"directory delete": {"rm -r cuts", snapshot{path: baseReel}},
		"rename":           {"mv cuts edits", snapshot{"edits/cut.blend": baseReel}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{path: baseReel})
			a.lockFile(path)
			b.waitForHolder(path, a)
			runShell(t, b.Root, test.script)
			syncDevices(a, b)
			expectFiles(test.expected, a, b)
			b.waitForHolder(b.findPath(baseReel), a)
		})
	}
}

func TestRepeatedSavesAgainstALockLeaveTheHoldersVersion(t *testing.T) {
	a, b := startPair(t, linux, snapshot{reelName + "x": baseReel})
	a.lockFile(reelName + "x")
	b.waitForHolder(reelName+"x", a)
	for _, suffix := range []string{"1", "2"} {
		b.WriteFile(reelName+"x", secondReel+suffix)
		syncDevices(a, b)
		a.WriteFile(reelName+"x", firstReel+suffix)
		syncDevices(a, b)
	}
	testutil.RequireEqual(t, firstReel+"2", b.readFiles()[reelName+"x"])
	a.findPath(secondReel + "2")
}

func TestLockFileTakesTheLockAndAppearsOnOtherDevices(t *testing.T) {
	t.Parallel()
	for path, lockPath := range map[string]string{"bins/reel.avb": "bins/reel.lck", "cut.prproj": "cut.prlock"} {
		t.Run(lockPath, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{path: baseReel})
			a.WriteFile(lockPath, "suite 1")
			b.waitForFiles(snapshot{path: baseReel, lockPath: a.generateLockFile(lockPath)})
			b.waitForHolder(path, a)

			a.WriteFile(path, firstReel)
			a.RemovePath(lockPath)
			testutil.WaitUntil(t, func() error {
				if _, err := os.Lstat(b.GetPath(lockPath)); err == nil {
					return errors.New("the generated lock file is still there")
				}
				return nil
			})
			opened, err := os.ReadFile(b.GetPath(path))
			b.requireNoError(err)
			testutil.RequireEqual(t, firstReel, string(opened))

			b.WriteFile(lockPath, "suite 2")
			a.waitForFiles(snapshot{path: firstReel, lockPath: b.generateLockFile(lockPath)})
		})
	}
}

func startLockedPair(t *testing.T) (holder, other *device) {
	holder, other = startPair(t, linux, snapshot{"bins/reel.avb": baseReel})
	holder.WriteFile("bins/reel.lck", "suite 1")
	other.waitForFiles(snapshot{"bins/reel.avb": baseReel, "bins/reel.lck": holder.generateLockFile("reel.lck")})
	return holder, other
}

func TestLockFileThatIsRemovedWhileThePeerIsStoppedEndsItsLock(t *testing.T) {
	a, b := startLockedPair(t)
	a.stopPeer()
	b.stopPeer()
	a.RemovePath("bins/reel.lck")
	a.startSync()
	b.startSync()
	b.waitForFiles(snapshot{"bins/reel.avb": baseReel})
	b.waitForHolder("bins/reel.avb", nil)
}

func TestForcedUnlockOutlastsTheLockFileOfACrashedProgram(t *testing.T) {
	a, b := startLockedPair(t)
	a.stopPeer()
	_, err := b.node.Locking().Unlock(t.Context(), b.project, "bins/reel.avb", true)
	b.requireNoError(err)
	b.waitForFiles(snapshot{"bins/reel.avb": baseReel})
	a.startSync()
	a.waitForStatus(apitype.FolderSynced, "bins/reel.lck", "its lock has ended")
	a.waitForHolder("bins/reel.avb", nil)
}

func TestLockFileFollowsItsDirectory(t *testing.T) {
	a, b := startLockedPair(t)
	a.RenamePath("bins", "day1")
	b.waitForFiles(snapshot{"day1/reel.avb": baseReel, "day1/reel.lck": a.generateLockFile("reel.lck")})
	b.waitForHolder("day1/reel.avb", a)
	a.RemovePath("day1/reel.lck")
	b.waitForFiles(snapshot{"day1/reel.avb": baseReel})
}

func TestLoserOfTwoOfflineLockFilesIsTold(t *testing.T) {
	a, b := startPair(t, linux, snapshot{reelName: baseReel})
	b.setConnected(false)
	for _, d := range []*device{a, b} {
		d.WriteFile("reel.lck", "suite")
		d.waitForHolder(reelName, d)
	}
	b.setConnected(true)
	syncDevices(a, b)
	winner, loser := a, b
	if a.getEntry(reelName).Lock.Holder != a.node.DeviceID() {
		winner, loser = b, a
	}
	loser.waitForStatus(apitype.FolderSynced, "reel.lck", "holds the lock")
	loser.waitForHolder(reelName, winner)
	loser.requireNoError(loser.Compare(snapshot{reelName: baseReel, "reel.lck": "suite"}))
}

func TestLockFileDoesNotEndTheLockOfTheCommand(t *testing.T) {
	a, b := startPair(t, linux, snapshot{reelName: baseReel, "other.avb": baseReel})
	a.lockFile(reelName)
	a.WriteFiles(snapshot{"reel.lck": "suite", "other.lck": "suite"})
	b.waitForHolder("other.avb", a)
	a.RemovePath("reel.lck")
	a.RemovePath("other.lck")
	b.waitForFiles(snapshot{reelName: baseReel, "other.avb": baseReel, "reel.lck": a.generateLockFile("reel.lck")})
	a.waitForHolder(reelName, a)
}

func TestRemovedFolderLeavesNoLockAndNoGeneratedFile(t *testing.T) {
	a, b := startLockedPair(t)
	b.requireNoError(b.manager.RemoveFolder(b.getFolder()))
	b.requireNoError(b.Compare(snapshot{"bins/reel.avb": baseReel}))
	a.requireNoError(a.manager.RemoveFolder(a.getFolder()))
	b.waitForHolder("bins/reel.avb", nil)
	a.requireNoError(a.Compare(snapshot{"bins/reel.avb": baseReel, "bins/reel.lck": "suite 1"}))
}

func TestHandoverWaitsForTheLastSave(t *testing.T) {
	const path = "cuts/cut.blend"
	a, b := startPair(t, linux, snapshot{path: baseReel, library + "/timeline": "0"})
	for target, member := range map[string]string{path: path, library: library + "/timeline"} {
		content := apitest.GenerateContent(1, largeSize)
		a.WriteFile(member, content)
		a.requireNoError(a.manager.WaitUntilPublished(t.Context(), a.project, member))
		testutil.RequireEqual(t, true, a.getEntry(target).Content.Root.Size >= largeSize)
		b.waitForClaimsOf(a)
		b.requireNoError(b.manager.WaitUntilWritten(t.Context(), b.project, target))
		testutil.RequireEqual(t, true, b.readFiles()[member] == content)
	}

	file := a.openForWriting(path)
	defer file.Close()
	a.requireNoError(file.Truncate(1))
	a.waitForStatus(apitype.FolderSyncing, "open for writing")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	testutil.RequireErrorIs(t, errcode.Incomplete, a.manager.WaitUntilPublished(ctx, a.project, path))
}
