//go:build !linux

package localfs

// watchLateWrites keeps no file open, which would prevent the ejection of a drive.
func (*osDirectory) watchLateWrites(string, StatSignature) {}
