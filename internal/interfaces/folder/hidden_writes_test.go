//go:build linux

package folder_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWriteWithoutAnEventIsPublishedAlthoughItRestoresTheModTime(t *testing.T) {
	const header = "SCENE=12"
	clip := apitest.GenerateContent(1, largeSize)
	a, b := startPair(t, linux, snapshot{"mapped": clip, "renamed": clip})
	patchFile := func(path string, write func(*os.File) error) {
		file, err := os.OpenFile(a.GetPath(path), os.O_RDWR, 0)
		a.requireNoError(err)
		info, err := file.Stat()
		a.requireNoError(errors.Join(err, write(file), file.Close(), os.Chtimes(file.Name(), time.Time{}, info.ModTime())))
	}
	patchFile("mapped", func(file *os.File) error {
		mapping, err := unix.Mmap(int(file.Fd()), 0, len(header), unix.PROT_WRITE, unix.MAP_SHARED)
		copy(mapping, header)
		return errors.Join(err, unix.Munmap(mapping))
	})
	a.RenamePath("renamed", "renamed.tmp")
	patchFile("renamed.tmp", func(file *os.File) error {
		_, err := file.WriteString(header)
		return err
	})
	a.RenamePath("renamed.tmp", "renamed")
	edited := header + clip[len(header):]
	expectFiles(snapshot{"mapped": edited, "renamed": edited}, a, b)
}

func TestOpenFileDoesNotKeepANewFolderFromKeepingItsProject(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	a := newDevice(t, mesh.Nodes[1], mesh.CreateProject(projectName, mesh.Nodes[0]), linux)
	a.WriteFile("editor.log", "v1")
	file, err := os.OpenFile(a.GetPath("editor.log"), os.O_WRONLY, 0)
	a.requireNoError(err)
	defer file.Close()
	a.addFolder("")
	testutil.WaitUntil(t, func() error {
		if project, _ := a.node.Catalog().GetProject(a.project); project.Mode != catalog.ModeKeep {
			return errors.New("the device does not keep the project")
		}
		return nil
	})
}

// editWhileStopped returns two devices, of which b is stopped and has an edit on FAT that has kept the size and the mtime.
func editWhileStopped(t *testing.T, path string) (a, b *device, edited snapshot) {
	a, b = startPair(t, foldertest.Rules{HasCoarseTimes: true, LacksStableInodes: true}, snapshot{path: apitest.GenerateContent(1, largeSize)})
	b.stopSync()
	info, err := os.Stat(b.GetPath(path))
	b.requireNoError(err)
	edited = snapshot{path: apitest.GenerateContent(2, largeSize)}
	b.WriteFiles(edited)
	b.requireNoError(os.Chtimes(b.GetPath(path), time.Time{}, info.ModTime()))
	return a, b, edited
}

func TestEditThatKeepsSizeAndModTimeIsFoundOnFATAfterAStop(t *testing.T) {
	for _, path := range []string{"clip", "day/" + library + "/media/clip"} {
		t.Run(path, func(t *testing.T) {
			a, b, edited := editWhileStopped(t, path)
			b.startSync()
			expectFiles(edited, a, b)
		})
	}
}

func TestFolderOnFATIsSyncedOnlyAfterItsFilesAreVerified(t *testing.T) {
	a, b, edited := editWhileStopped(t, "clip")
	b.failOperation("OpenFile", "clip", unix.EIO)
	b.startSync()
	syncDevices(b, a)
	testutil.ExpectFailure(t, a.Compare(edited))
}

func TestFileOnADiskWithoutFsyncIsPublished(t *testing.T) {
	a, b := startPair(t, linux, nil)
	a.failOperation("SyncFile", "clip", unix.EINVAL)
	a.WriteFile("clip", "v1")
	expectFiles(snapshot{"clip": "v1"}, a, b)
}
