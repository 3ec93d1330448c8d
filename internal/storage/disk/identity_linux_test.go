package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestAnotherFileSystemIsAnotherDiskOfTheSameMachine(t *testing.T) {
	mounted, link := testutil.MountDisk(t, 8<<20, "rw").Directory, filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(mounted, link))
	first, second := identify(t, t.TempDir()), identify(t, mounted)
	testutil.RequireEqual(t, false, first.SharesDisk(second))
	testutil.RequireEqual(t, first.Machine, second.Machine)
	testutil.RequireEqual(t, second, identify(t, link))
}

func TestPartitionsAndMappingsResolveToWholeDevices(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"sda/dev": "8:0\n", "sda/sda1/partition": "1\n", "sda/sda2/partition": "2\n", "sdb/dev": "8:16\n",
		"md0/dev": "9:0\n", "md0/md0p1/partition": "1\n", "dm-0/dev": "253:0\n",
	} {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
	}
	for link, target := range map[string]string{"md0/slaves/sda2": "sda/sda2", "md0/slaves/sdb": "sdb", "dm-0/slaves/md0p1": "md0/md0p1"} {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, link)), 0o700))
		testutil.RequireNoError(t, os.Symlink(filepath.Join(root, target), filepath.Join(root, link)))
	}
	for path, expected := range map[string][]string{"sda/sda1": {"8:0"}, "sdb": {"8:16"}, "dm-0": {"8:0", "8:16"}, "absent": {"7:7"}} {
		testutil.RequireEqual(t, expected, listWholeDevices(filepath.Join(root, path), "7:7"))
	}
}

func TestAnonymousDevicesResolveByTheirMounts(t *testing.T) {
	const mountInfo = `20 1 0:20 / / rw - overlay overlay rw,upperdir=/x
21 20 0:21 /@home /home rw shared:1 - btrfs /dev/absent2 rw
22 20 0:22 / /my\040tank rw - tmpfs tmpfs rw
23 22 0:23 / /my\040tank rw - zfs tank/first rw
24 23 0:24 / /my\040tank/second rw - zfs tank/second rw
25 20 0:25 / /run rw - tmpfs tmpfs rw
`
	for path, expected := range map[string]string{
		"/homework": "overlay", "/home": "/dev/absent2", "/home/subvolume": "/dev/absent2",
		"/my tank/peer": `zfs "tank"`, "/my tank/second/peer": `zfs "tank"`, "/run/peer": "0:99",
	} {
		testutil.RequireEqual(t, []string{expected}, findMount(mountInfo, path).listDiskNames("0:99"))
	}
}
