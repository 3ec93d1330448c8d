//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStalledCopyIsNotPublishedWhileItIsOpen(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"truncated": "whole"})
	truncated := a.openForWriting("truncated")
	a.requireNoError(truncated.Truncate(2))
	a.WriteFile("../clip", "")
	stalled := a.openForWriting("../clip")
	_, err := stalled.WriteString("first half")
	a.requireNoError(err)
	a.RenamePath("../clip", "clip")
	a.WriteFile("later", "v2")
	b.waitForFiles(snapshot{"later": "v2", "truncated": "whole"})
	a.waitForStatus(apitype.FolderSyncing, "clip", "open for writing")

	_, err = stalled.WriteString(" and second")
	a.requireNoError(errors.Join(err, stalled.Close(), truncated.Close()))
	expectFiles(snapshot{"later": "v2", "truncated": "wh", "clip": "first half and second"}, a, b)
	testutil.RequireEqual(t, []string{"first half and second"}, b.listHistory("clip"))
}

func TestEditReachesTheOtherNamesOfAHardLinkWithoutAScan(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"day1/x": "v1", "selects/other": "v2"})
	a.requireNoError(os.Link(a.GetPath("day1/x"), a.GetPath("selects/x")))
	expectFiles(snapshot{"day1/x": "v1", "selects/x": "v1", "selects/other": "v2"}, a, b)
	a.WriteFile("day1/x", "v3")
	expectFiles(snapshot{"day1/x": "v3", "selects/x": "v3", "selects/other": "v2"}, b, a)
}

func TestIncomingFileWhoseNameAPipeHasBlocksTheFolder(t *testing.T) {
	a, b := startPair(t, linux, nil)
	runShell(t, b.Root, "mkfifo x")
	b.waitForStatus(apitype.FolderSynced, "a pipe")
	a.WriteFile("x", "v1")
	b.waitForStatus(apitype.FolderBlocked, "not written")
	b.RemovePath("x")
	b.waitForStatus(apitype.FolderSynced)
	expectFiles(snapshot{"x": "v1"}, a, b)
}

func TestCorrectedModTimeIsPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"clip": "v1", "edited": "v2"})
	expected := time.Date(2020, 2, 3, 4, 5, 6, 7, time.UTC)
	a.setConnected(false)
	a.requireNoError(errors.Join(os.Chtimes(a.GetPath("clip"), time.Time{}, expected), os.Chtimes(a.GetPath("edited"), time.Time{}, expected)))
	a.waitForScan()
	b.WriteFile("edited", "v3")
	b.scanFolder()
	a.setConnected(true)
	testutil.WaitUntil(t, func() error {
		info, err := os.Stat(b.GetPath("clip"))
		if err == nil && !info.ModTime().Equal(expected) {
			err = fmt.Errorf("expected the mtime %s, actual %s", expected, info.ModTime())
		}
		return err
	})
	expectFiles(snapshot{"clip": "v1", "edited": "v3"}, a, b)
}
