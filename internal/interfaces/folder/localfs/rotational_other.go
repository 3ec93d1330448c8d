//go:build !linux

package localfs

// IsRotational reports whether the Info.Device is known to be a disk that seeks.
func IsRotational(uint64) bool { return false }
