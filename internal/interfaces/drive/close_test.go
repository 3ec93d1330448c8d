//go:build linux

package drive_test

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (a *adapter) openWriter(name string) drive.Handle {
	a.t.Helper()
	a.handleCount++
	var result drive.OpenResult
	request := drive.OpenRequest{Target: drive.Target{Path: "film/" + name}, HandleID: a.handleCount, IsWriter: true, Creates: true}
	testutil.RequireNoError(a.t, a.client.Call("Drive.Open", request, &result))
	return drive.Handle{ID: a.handleCount, FileID: result.FileID, IsWriter: true}
}

func TestFileWithoutAReleaseIsPublishedOnlyIfItWasClosed(t *testing.T) {
	for name, test := range map[string]struct {
		afterClose  func(a *adapter, handleID uint64)
		isPublished bool
	}{
		"closed": {func(*adapter, uint64) {}, true},
		"withdrawn": {func(a *adapter, id uint64) {
			call(a, "ReportClose", drive.CloseReport{HandleID: id, IsWithdrawn: true})
		}, false},
		"written":   {func(a *adapter, id uint64) { testutil.RequireNoError(a.t, a.writeAt(id, "F", 0)) }, false},
		"truncated": {func(a *adapter, _ uint64) { a.createFile("cut") }, false},
		"released and opened again": {func(a *adapter, id uint64) {
			call(a, "Release", id)
			a.openWriter("cut")
		}, true},
	} {
		for _, killsPeer := range []bool{false, true} {
			t.Run(name+map[bool]string{true: " with the peer"}[killsPeer], func(t *testing.T) {
				disk := faultfs.New()
				a := startOnDisk(t, 1, disk)
				handleID := a.createFile("cut")
				testutil.RequireNoError(t, a.writeAt(handleID, "frames", 4))
				testutil.RequireNoError(t, a.writeAt(handleID, "head", 0))
				call(a, "ReportClose", drive.CloseReport{HandleID: handleID})
				if test.afterClose(a, handleID); killsPeer {
					a.restartOn(disk.CloneAfterCrash(faultfs.CrashProcess, 0))
				} else {
					a.client.Close()
					a.connect()
				}
				a.waitUntilPublished()
				if test.isPublished {
					a.node.WaitForFile(a.project, "cut", []byte("headframes"))
					return
				}
				_, err := a.node.ReadFile(a.project, "cut")
				testutil.RequireErrorIs(t, errcode.NotFound, err)
				testutil.RequireContains(t, strings.Join(a.core.ListWarnings(), "\n"), `"film/cut" was open for writing`)
			})
		}
	}
}

func TestWriterContinuesAfterItsReportedCloseWasPublished(t *testing.T) {
	a := startOnDisk(t, 1, faultfs.New())
	handle := a.openWriter("log")
	testutil.RequireNoError(t, a.writeAt(handle.ID, "first", 0))
	call(a, "ReportClose", drive.CloseReport{HandleID: handle.ID})
	a.client.Close()
	a.node.WaitForFile(a.project, "log", []byte("first"))
	a.connect(handle)
	testutil.RequireNoError(t, a.writeAt(handle.ID, " second", 5))
	call(a, "Release", handle.ID)
	a.node.WaitForFile(a.project, "log", []byte("first second"))
}
