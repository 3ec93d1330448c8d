//go:build !linux

package uncached

import "os"

// evictDeviceCache does nothing, because only Linux tells which block device a FUSE driver reads.
func evictDeviceCache(*os.File) error { return nil }
