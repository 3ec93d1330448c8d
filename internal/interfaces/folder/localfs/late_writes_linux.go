package localfs

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxLateWriteFileCount bounds the files of watchLateWrites, each of which takes three descriptors.
const maxLateWriteFileCount = 64

// lateWriteFileCount is shared by all folders, like the descriptors that it bounds.
var lateWriteFileCount atomic.Int64

// watchLateWrites precedes the removal of name. If that is another user's file on a local disk, it stays open for
// a while, and each change is recovered. On a network drive an open file would keep a name.
func (d *osDirectory) watchLateWrites(name string, saved StatSignature) {
	file, err := d.OpenFile(name)
	if err != nil {
		return
	}
	_, err = unix.FcntlInt(file.(osFile).Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	if errors.Is(err, unix.EACCES) && d.hasStableInodes && file.(osFile).isOnLocalDisk() && lateWriteFileCount.Load() < maxLateWriteFileCount {
		if parent, err := d.OpenDirectory("."); err == nil {
			lateWriteFileCount.Add(1)
			go (&unlinkedFile{parent: parent, file: file, saved: saved}).recoverLateWrites()
			return
		}
	}
	_ = file.Close() // Nothing was written.
}

// recoverLateWrites doubles its interval after each copy, which bounds their number for a file that keeps changing.
func (u *unlinkedFile) recoverLateWrites() {
	defer lateWriteFileCount.Add(-1)
	previous, interval := formatFingerprint(u.saved), writerTimeout
	for deadline := time.Now().Add(lateWriteTimeout); time.Now().Before(deadline); time.Sleep(interval) {
		info, _ := u.file.Stat() // recoverChange handles the error.
		current := formatFingerprint(info.StatSignature)
		if current == previous && current != formatFingerprint(u.saved) {
			_, interval = u.recoverChange(), 2*interval // No operation is left that could report it.
		}
		previous = current
	}
	u.recoverAfterClose()
}
