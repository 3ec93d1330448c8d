//go:build !linux && !darwin

package platform

import (
	"io/fs"
	"time"
)

// GetChangeTime returns zero, because a FileInfo has no ctime on this system.
func GetChangeTime(fs.FileInfo) time.Time { return time.Time{} }

// HasReliableChangeTime is false, because GetChangeTime returns zero.
func HasReliableChangeTime(string) bool { return false }
