package watch

import (
	"testing"
	"time"

	"golang.org/x/sys/windows"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWatchHandleIsClosedBeforeAnEjectionIsAllowed(t *testing.T) {
	for name, test := range map[string]struct {
		action    uintptr
		guid      windows.GUID
		isWatched bool
	}{
		"drive":       {action: actionQueryRemove},
		"card":        {action: actionCustomEvent, guid: volumeLockEvent},
		"other event": {action: actionCustomEvent, isWatched: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, Limits{})
			handle := f.source.root
			handleDeviceEvent(0, lastRegistrationID.Load(), test.action, &notifyEvent{guid: test.guid}, 0)
			var info windows.ByHandleFileInformation
			testutil.RequireEqual(t, test.isWatched, windows.GetFileInformationByHandle(handle, &info) == nil)
			f.addDirectories("")
			testutil.RequireEqual(t, test.isWatched, f.IsWatched(f.rootPath))

			// The ejection has failed, or the drive is back.
			f.source.ejectTime = time.Time{}
			f.addDirectories("")
			f.requireReportedWrite("", "x")
		})
	}
}
