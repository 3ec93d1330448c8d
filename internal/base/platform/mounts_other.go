//go:build !linux

package platform

import "errors"

// FindMountSource is available only on Linux.
func FindMountSource(uint64) (string, error) { return "", errors.ErrUnsupported }
