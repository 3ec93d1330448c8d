//go:build linux || darwin

package localtree

import (
	"errors"
	"io"
	"os"
	"path/filepath"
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
