package saverule

import (
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestBaseIsTheLastVersionThatAProgramLoaded(t *testing.T) {
	for name, test := range map[string]struct {
		// usages[index] is that of version index when the next one arrives.
		usages   []Usage
		expected *int
	}{
		"never loaded":       {[]Usage{UsageNone, UsageNone}, nil},
		"loaded once":        {[]Usage{UsageNone, UsageLoaded, UsageNone}, new(1)},
		"reloaded":           {[]Usage{UsageLoaded, UsageNone, UsageLoaded}, new(2)},
		"possibly loaded":    {[]Usage{UsageNone, UsageUnknown}, new(1)},
		"possibly re-loaded": {[]Usage{UsageLoaded, UsageUnknown}, new(0)},
	} {
		t.Run(name, func(t *testing.T) {
			var actual *int
			for version, usage := range test.usages {
				actual = SelectLoadedVersion(actual, &version, usage)
			}
			testutil.RequireEqual(t, test.expected, actual)
		})
	}
}

func TestSaveIsStaleOnlyIfTheVersionIsKnownToBeUnread(t *testing.T) {
	testutil.RequireEqual(t, VerdictStale, ClassifySave(UsageNone, 24*time.Hour))
	testutil.RequireEqual(t, VerdictCurrent, ClassifySave(UsageLoaded, time.Second))
	testutil.RequireEqual(t, VerdictDoubtful, ClassifySave(UsageUnknown, time.Minute))
	testutil.RequireEqual(t, VerdictCurrent, ClassifySave(UsageUnknown, time.Hour))
}

func TestNamesOfASaveByRename(t *testing.T) {
	for name, expected := range map[string]struct{ isTemporary, isBackup bool }{
		"take1.blend@":        {true, true},
		"take1.blend1":        {false, true},
		"take1.bak":           {false, true},
		"Backup of take1.wbk": {false, true},
		"other.new":           {true, false},
		"take10.blend":        {false, false},
		"take1.fbx":           {false, false},
		"take1.blend":         {false, false},
	} {
		testutil.RequireIdentical(t, name, expected.isTemporary, IsTemporaryNameOf(name, "take1.blend"))
		testutil.RequireIdentical(t, name, expected.isBackup, IsBackupName(name, "take1.blend"))
	}
}

func TestGeneratedLockFileIsRecognized(t *testing.T) {
	for _, holderName := range []string{"ben on laptop", strings.Repeat("🎬", 300)} {
		avid := GenerateLockFile("reel.lck", holderName)
		testutil.RequireEqual(t, 510, len(avid))
		for _, data := range []string{avid, GenerateLockFile("cut.prlock", holderName)} {
			testutil.RequireEqual(t, true, IsGeneratedLockFile(data) && len(data) <= MaxGeneratedLockSize)
		}
	}
	testutil.RequireEqual(t, "b\x00e\x00n\x00", GenerateLockFile("reel.lck", "ben")[:6])
	testutil.RequireEqual(t, false, IsGeneratedLockFile("s\x00u\x00i\x00t\x00e\x00\x00\x00"))
}
