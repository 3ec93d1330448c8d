//go:build !linux

package localfs

// recordsAccessTimes is false, because these systems delay or omit the update without a way to ask.
func (*osDirectory) recordsAccessTimes() bool { return false }

func (d *osDirectory) WatchReads(name, finalName string) ReadWatch {
	return d.pollAccessTime(name, finalName)
}

func (d *osDirectory) openUnobserved(name string) (osFile, error) { return d.openUnwatched(name) }
