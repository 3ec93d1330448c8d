package watch

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const mountTablePath = "/proc/self/mounts"

// mountTable notices mounts and unmounts, for which fsnotify has no event. Without /proc it notices none.
type mountTable struct {
	descriptor int
	// names has the last names of the mount points.
	names []string
}

func openMountTable() *mountTable {
	// An os.File would join the runtime's poller, which consumes the notification.
	descriptor, _ := unix.Open(mountTablePath, unix.O_RDONLY|unix.O_CLOEXEC, 0) // poll ignores -1.
	return &mountTable{descriptor: descriptor, names: listMountNames()}
}

func (t *mountTable) close() {
	_ = unix.Close(t.descriptor) // Nothing was written.
	t.descriptor = -1
}

// takeChangedNames returns nil if the table is unchanged since the last call, and else the names before and after the change.
func (t *mountTable) takeChangedNames() []string {
	if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(t.descriptor), Events: unix.POLLPRI}}, 0); readyCount <= 0 {
		return nil
	}
	previous := t.names
	t.names = listMountNames()
	return append(previous, t.names...)
}

func listMountNames() (names []string) {
	table, _ := os.ReadFile(mountTablePath) // The periodic scan finds what this misses.
	unescaper := strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)
	for line := range strings.Lines(string(table)) {
		if fields := strings.Split(line, " "); len(fields) > 1 {
			names = append(names, filepath.Base(unescaper.Replace(fields[1])))
		}
	}
	return names
}

// getIdentity returns the zero identity after an error.
func getIdentity(path string) identity {
	var stat unix.Stat_t
	_ = unix.Stat(path, &stat)
	return identity{device: uint64(stat.Dev), inode: stat.Ino} //nolint:unconvert // The size differs between architectures.
}
