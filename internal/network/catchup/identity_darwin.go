package catchup

import "golang.org/x/sys/unix"

const copiesKeepBirthTime = true

// readIdentity returns the inode number and birth time of a file, or zeros if they are unknown.
func readIdentity(path string) (inode uint64, birthTime int64) {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return 0, 0
	}
	return status.Ino, status.Btim.Nano()
}
