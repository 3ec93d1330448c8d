package catchup

import (
	"time"

	"golang.org/x/sys/unix"
)

// copiesKeepBirthTime is false, because Linux has no call that sets a birth time.
const copiesKeepBirthTime = false

// readIdentity returns the inode number and birth time of a file, or zeros if they are unknown.
func readIdentity(path string) (inode uint64, birthTime int64) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0, 0
	}
	return status.Ino, time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
