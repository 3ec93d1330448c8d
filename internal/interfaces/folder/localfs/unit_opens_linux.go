package localfs

import (
	"encoding/binary"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
)

// OpenLog tells through which of its hard links a file was opened. It lacks the directories that could not be watched.
type OpenLog struct {
	// descriptor is that of an inotify instance, or -1.
	descriptor int
	// paths maps each watch descriptor to the path of its directory.
	paths map[uint32]string
}

func (d *osDirectory) WatchOpens(name string, paths []string) *OpenLog {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return &OpenLog{descriptor: -1}
	}
	log := &OpenLog{descriptor: descriptor, paths: map[uint32]string{}}
	for _, path := range paths {
		directory, err := d.root.OpenFile(name+"/"+path, os.O_RDONLY|unix.O_DIRECTORY, 0)
		if err != nil {
			continue
		}
		if watch, err := unix.InotifyAddWatch(descriptor, fmt.Sprint("/proc/self/fd/", directory.Fd()), unix.IN_OPEN); err == nil {
			log.paths[uint32(watch)] = path
		}
		directory.Close()
	}
	log.TakePaths() // The events of the directories would fill the queue.
	return log
}

// TakePaths returns the paths of the files that were opened since the last call.
func (l *OpenLog) TakePaths() (paths []string) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := unix.Read(l.descriptor, buffer)
		if err != nil || size == 0 {
			return paths
		}
		// An event is four 32-bit fields and a name: the watch descriptor, the mask, a cookie and the padded length of the name.
		for events := buffer[:size]; len(events) > 0; {
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(events[12:])
			if binary.NativeEndian.Uint32(events[4:]) == unix.IN_OPEN {
				paths = append(paths, slashpath.Join(l.paths[binary.NativeEndian.Uint32(events)], unix.ByteSliceToString(events[unix.SizeofInotifyEvent:end])))
			}
			events = events[end:]
		}
	}
}

// Close ends the log.
func (l *OpenLog) Close() {
	if l.descriptor >= 0 {
		_ = unix.Close(l.descriptor) // Nothing was written to it.
	}
}
