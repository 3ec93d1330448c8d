//go:build !linux && !darwin && !windows

package catchup

const copiesKeepBirthTime = true

// readIdentity returns zeros, which mean unknown.
func readIdentity(string) (inode uint64, birthTime int64) { return 0, 0 }
