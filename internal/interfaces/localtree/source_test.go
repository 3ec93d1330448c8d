//go:build linux || darwin

package localtree

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// readAroundChange reads the first byte of the file at path, calls applyChange, and reads the rest.
func readAroundChange(t *testing.T, path string, applyChange func()) error {
	member, err := OpenFile(path, "file")
	testutil.RequireNoError(t, err)
	defer member.Content.Close()
	_, err = member.Content.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	applyChange()
	_, err = io.ReadAll(member.Content)
	return err
}

// mapNewFile returns a shared mapping of a new file whose first page is dirty, so that writes to it change no time.
func mapNewFile(t *testing.T, path string, size int) []byte {
	file, err := os.Create(path)
	testutil.RequireNoError(t, err)
	defer file.Close()
	testutil.RequireNoError(t, file.Truncate(int64(size)))
	mapping, err := syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, syscall.Munmap(mapping)) })
	mapping[0] = 1
	return mapping
}

func TestWriteThroughAMappingFailsTheRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	mapping := mapNewFile(t, path, 2)
	testutil.RequireErrorText(t, "changed while it was read", readAroundChange(t, path, func() { copy(mapping, "22") }))
}

func TestWriteThatRestoresTheMtimeFailsTheReadIfTheBytesDiffer(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writeFile := func(content string) time.Time {
		testutil.RequireNoError(t, errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1e9, 0))))
		info, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		return platform.GetChangeTime(info)
	}
	for content, isExpectedToFail := range map[string]bool{"11": false, "22": true} {
		changeTime := writeFile("11")
		err := readAroundChange(t, path, func() {
			for writeFile(content).Equal(changeTime) {
				time.Sleep(time.Millisecond)
			}
		})
		testutil.RequireEqual(t, isExpectedToFail, err != nil)
	}
}

func TestWriteThroughAMappingToASentMemberFailsTheBundle(t *testing.T) {
	directory := t.TempDir()
	mapping := mapNewFile(t, filepath.Join(directory, "member"), 2)
	err := WriteArchive(t.Context(), io.Discard, directory, ArchiveOptions{IsBundle: true, AddProgress: func(int64) { mapping[0]++ }})
	testutil.RequireErrorText(t, "changed while it was read", err)
}

// writeFirstByte gives the file at path an old mtime and a new ctime.
func writeFirstByte(t *testing.T, path string, value byte) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	testutil.RequireNoError(t, err)
	defer file.Close()
	getChangeTime := func() time.Time {
		info, err := file.Stat()
		testutil.RequireNoError(t, err)
		return platform.GetChangeTime(info)
	}
	for previous := getChangeTime(); getChangeTime().Equal(previous); time.Sleep(time.Millisecond) {
		_, err := file.WriteAt([]byte{value}, 0)
		testutil.RequireNoError(t, errors.Join(err, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0))))
	}
}

func TestNewCtimeFailsALargeUploadOrABundleOnlyIfSentBytesDiffer(t *testing.T) {
	for name, send := range map[string]func(path string, addProgress func(int64)) error{
		"file": func(path string, addProgress func(int64)) error {
			member, err := OpenFile(path, "file")
			if err != nil {
				return err
			}
			_, err = Upload{Content: member.Content, AddProgress: addProgress}.WriteTo(io.Discard)
			return errors.Join(err, member.Content.Close())
		},
		"bundle": func(path string, addProgress func(int64)) error {
			return WriteArchive(t.Context(), io.Discard, filepath.Dir(path), ArchiveOptions{IsBundle: true, AddProgress: addProgress})
		},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			writeFirstByte(t, path, 1)
			testutil.RequireNoError(t, os.Truncate(path, copiedTailSize+progressStepSize+1))
			sendDuringWrite := func(value byte) error {
				writeFirstByte(t, path, 1)
				writeOnce := sync.OnceFunc(func() { writeFirstByte(t, path, value) })
				return send(path, func(int64) { writeOnce() })
			}
			testutil.RequireNoError(t, sendDuringWrite(1))
			testutil.RequireErrorText(t, "changed while it was read", sendDuringWrite(2))
		})
	}
}
