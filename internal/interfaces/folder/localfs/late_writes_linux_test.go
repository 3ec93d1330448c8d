package localfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// writeAfterRemoval appends to a file after remove has removed it, and returns a check that the result was recovered.
func writeAfterRemoval(t *testing.T, remove func(Directory, StatSignature) error) (checkRecovered func() error) {
	path := t.TempDir()
	directory, err := Open(path)
	testutil.RequireNoError(t, errors.Join(err, os.Chmod(path, 0o777)))
	defer directory.Close()
	writer, err := os.Create(filepath.Join(path, "x"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, writer.Chmod(0o644))
	info, err := directory.Stat("x")
	testutil.RequireNoError(t, errors.Join(err, remove(directory, info.StatSignature)))
	_, err = writer.WriteString("late")
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	return func() error {
		paths, _ := filepath.Glob(filepath.Join(path, recoveredPrefix+"*"))
		for _, recoveredPath := range paths {
			if data, _ := os.ReadFile(recoveredPath); string(data) == "late" {
				return nil
			}
		}
		return fmt.Errorf("expected the late write in one of %q", paths)
	}
}

func TestLateWriteToAnotherUsersFileIsRecovered(t *testing.T) {
	if os.Geteuid() != 0 {
		testutil.RequirePrerequisite(t, os.ErrPermission)
	}
	testutil.WaitUntil(t, writeAfterRemoval(t, func(directory Directory, expected StatSignature) error {
		const otherUser = 1234
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, and so does its user.
			if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, 0, otherUser, 0); errno != 0 {
				result <- errno
				return
			}
			result <- RemoveUnchanged(directory, "x", expected)
		}()
		return <-result
	}))
}

// cleanUpAll does to directory what a scan does, and returns the names that stay.
func cleanUpAll(t *testing.T, path string) []string {
	directory, err := Open(path)
	testutil.RequireNoError(t, err)
	defer directory.Close()
	names, err := directory.ListNames()
	for _, name := range names {
		err = errors.Join(err, CleanUp(directory, name))
	}
	names, listErr := directory.ListNames()
	testutil.RequireNoError(t, errors.Join(err, listErr))
	return names
}

// removeOnNetworkDrive removes the file "x" and its directory below path, and returns a path of that file.
// The system shows no writer of it, as for a program of another machine.
func removeOnNetworkDrive(t *testing.T, path string, remove func(*osDirectory, StatSignature) error) (hiddenPath string) {
	root, err := Open(path)
	testutil.RequireNoError(t, errors.Join(err, os.Mkdir(path+"/day", 0o755), os.WriteFile(path+"/day/x", nil, 0o644)))
	defer root.Close()
	root.(*osDirectory).isOnNetworkDrive = true
	handle, err := unix.Open(path+"/day/x", unix.O_PATH|unix.O_CLOEXEC, 0)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Close(handle)) })
	directory, err := root.OpenDirectory("day")
	testutil.RequireNoError(t, err)
	defer directory.Close()
	info, err := directory.Stat("x")
	testutil.RequireNoError(t, errors.Join(err, remove(directory.(*osDirectory), info.StatSignature), root.RemoveDirectory("day")))
	cleanUpAll(t, path)
	return fmt.Sprintf("/proc/self/fd/%d", handle)
}

func removeFile(directory *osDirectory, expected StatSignature) error {
	return RemoveUnchanged(directory, "x", expected)
}

func replaceFile(directory *osDirectory, expected StatSignature) error {
	name := NewTemporaryName()
	writeErr := directory.root.WriteFile(name, []byte("incoming"), 0o644)
	incoming, err := directory.Stat(name)
	return errors.Join(writeErr, err, Replace(directory, name, incoming.StatSignature, "x", expected), directory.Remove("x"))
}

func checkLateWrite(t *testing.T, path, hiddenPath string) error {
	testutil.RequireNoError(t, os.WriteFile(hiddenPath, []byte("late"), 0o644))
	names := cleanUpAll(t, path)
	if len(names) == 1 && strings.HasPrefix(names[0], recoveredPrefix) {
		if data, _ := os.ReadFile(filepath.Join(path, names[0])); string(data) == "late" {
			return nil
		}
	}
	return fmt.Errorf("expected one recovered file with the late write, actual %q", names)
}

func TestLateWriteOfAnotherMachineIsRecovered(t *testing.T) {
	for name, remove := range map[string]func(*osDirectory, StatSignature) error{
		"removal": removeFile, "exchange": replaceFile,
		"member": func(directory *osDirectory, expected StatSignature) error {
			err := errors.Join(directory.CreateDirectory("bundle"), directory.MoveDescendant("x", "bundle/x"))
			RetainDescendant(directory, "bundle/x", expected)
			return errors.Join(err, directory.RemoveDirectory("bundle"))
		},
		"NFS": func(directory *osDirectory, expected StatSignature) error {
			directory.lacksExclusiveRename.Store(true)
			return replaceFile(directory, expected)
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := t.TempDir()
			testutil.RequireNoError(t, checkLateWrite(t, path, removeOnNetworkDrive(t, path, remove)))
		})
	}
}

func TestWriteAfterTheRetentionOfARemovedFileIsRecovered(t *testing.T) {
	path := t.TempDir()
	hiddenPath := removeOnNetworkDrive(t, path, removeFile)
	name := cleanUpAll(t, path)[0]
	prefix, _, _ := strings.Cut(name, retentionSeparator)
	testutil.RequireNoError(t, os.Rename(filepath.Join(path, name), filepath.Join(path, prefix+retentionSeparator+"1")))
	testutil.RequireEqual(t, 0, len(cleanUpAll(t, path)))
	testutil.ExpectFailure(t, checkLateWrite(t, path, hiddenPath))
}
