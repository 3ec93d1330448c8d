//go:build !linux

package localfs

// OpenLog stays empty, because this system reports no opens to an unprivileged process.
type OpenLog struct{}

func (d *osDirectory) WatchOpens(string, []string) *OpenLog { return &OpenLog{} }

// TakePaths returns nothing.
func (*OpenLog) TakePaths() []string { return nil }

// Close does nothing.
func (*OpenLog) Close() {}
