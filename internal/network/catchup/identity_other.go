//go:build !linux && !darwin

package catchup

const copiesKeepBirthTime = true

// readIdentity returns zeros, which mean unknown. On Windows, new permissions do not change the result of readChangeTime.
func readIdentity(string) (inode uint64, birthTime int64) { return 0, 0 }
