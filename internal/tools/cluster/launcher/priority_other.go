//go:build !linux

package launcher

import "errors"

// RaisePriority is implemented only on Linux.
func RaisePriority() error { return errors.ErrUnsupported }

// StartAtNormalPriority calls start.
func StartAtNormalPriority(start func() error) error { return start() }
