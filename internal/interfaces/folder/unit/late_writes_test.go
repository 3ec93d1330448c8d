//go:build linux

package unit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLateWriteToAnotherUsersMemberIsRecovered(t *testing.T) {
	if os.Geteuid() != 0 {
		testutil.RequirePrerequisite(t, os.ErrPermission)
	}
	path := t.TempDir()
	parent, err := localfs.Open(path)
	testutil.RequireNoError(t, err)
	defer parent.Close()
	d := &displacement{parent: parent, id: "ID"}
	displacedPath := filepath.Join(path, d.getDisplacedName())
	testutil.RequireNoError(t, errors.Join(os.Chmod(path, 0o777), os.Mkdir(displacedPath, 0o777), os.Chmod(displacedPath, 0o777)))
	writer, err := os.Create(filepath.Join(displacedPath, "timeline"))
	testutil.RequireNoError(t, err)
	scanned, err := scanRaw(parent, d.getDisplacedName())
	testutil.RequireNoError(t, errors.Join(err, writer.Chmod(0o644)))
	d.fingerprint = scanned.computeFingerprint(nil)
	result := make(chan error)
	go func() {
		const otherUser = 1234
		runtime.LockOSThread() // The thread ends with the goroutine, and so does its user.
		if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, otherUser, 0); errno != 0 {
			result <- errno
			return
		}
		result <- d.finishChange()
	}()
	testutil.RequireNoError(t, <-result)
	_, err = writer.WriteString("late")
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	testutil.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(path, "recovered-*"))
		for _, recoveredPath := range paths {
			if data, _ := os.ReadFile(recoveredPath); string(data) == "late" {
				return nil
			}
		}
		return fmt.Errorf("expected the late write in one of %q", paths)
	})
}
