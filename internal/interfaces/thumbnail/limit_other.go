//go:build !linux

package thumbnail

// limitProcess leaves only the limits of inputOptions.
func limitProcess(int) {}
