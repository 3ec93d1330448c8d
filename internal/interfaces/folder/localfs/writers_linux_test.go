package localfs

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWriterOfAnotherUsersFileIsFound(t *testing.T) {
	const otherUser = 65534
	systemWriters = writerTable{}
	path := filepath.Join(t.TempDir(), "clip")
	file, err := os.Create(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequirePrerequisite(t, file.Chown(otherUser, otherUser))
	writer := exec.CommandContext(t.Context(), "cat")
	writer.Stdout = file
	input, err := writer.StdinPipe()
	testutil.RequireNoError(t, err)

	// The thread ends with the test. Its child lacks the capability too, or the thread could not inspect it.
	runtime.LockOSThread()
	header, capabilities := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	testutil.RequirePrerequisite(t, errors.Join(unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_LEASE, 0, 0, 0), unix.Capget(&header, &capabilities[0])))
	capabilities[0].Effective &^= 1 << unix.CAP_LEASE
	capabilities[0].Inheritable &^= 1 << unix.CAP_LEASE
	testutil.RequireNoError(t, errors.Join(unix.Capset(&header, &capabilities[0]), writer.Start(), file.Close()))

	directory, err := Open(filepath.Dir(path))
	testutil.RequireNoError(t, err)
	defer directory.Close()
	info, err := directory.Stat("clip")
	testutil.RequireNoError(t, err)
	testutil.RequireErrorIs(t, ErrInUse, RemoveUnchanged(directory, "clip", info.StatSignature))
	testutil.RequireNoError(t, errors.Join(input.Close(), writer.Wait()))
	testutil.WaitUntil(t, func() error { return RemoveUnchanged(directory, "clip", info.StatSignature) })
}
