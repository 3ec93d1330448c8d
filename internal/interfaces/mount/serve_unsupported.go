//go:build !linux && !darwin && !windows

package mount

import (
	"context"
	"fmt"
	"runtime"
)

// Serve fails, because this system has no FUSE.
func Serve(context.Context, string, Options, func()) error {
	return fmt.Errorf(`mount needs Linux, macOS or Windows and is not available on %s; use "pmesh folder add" or "pmesh get"`, runtime.GOOS)
}

// IsMounted is false, because this system has no mount.
func IsMounted(string) bool { return false }
