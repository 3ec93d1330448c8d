//go:build !linux

package bench

import "errors"

// flushFileSystem does nothing, because this system has no syncfs(2).
func (*Trial) flushFileSystem() error { return nil }

func setExtendedAttribute(string) error { return errors.ErrUnsupported }
