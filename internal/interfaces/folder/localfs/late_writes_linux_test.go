package localfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// remoteDirectory is a network drive, which does not show the writers of other machines.
type remoteDirectory struct{ Directory }

type remoteFile struct{ File }

func (remoteFile) HasWriter() bool { return false }

func (d remoteDirectory) OpenFile(name string) (File, error) {
	file, err := d.Directory.OpenFile(name)
	return remoteFile{file}, err
}

func (d remoteDirectory) Rename(name string, _ Directory, newName string) error {
	return d.Directory.Rename(name, d.Directory, newName)
}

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

func TestLateWriteOfAnotherMachineIsRecovered(t *testing.T) {
	testutil.ExpectFailure(t, writeAfterRemoval(t, func(directory Directory, expected StatSignature) error {
		return RemoveUnchanged(remoteDirectory{directory}, "x", expected)
	})())
}
