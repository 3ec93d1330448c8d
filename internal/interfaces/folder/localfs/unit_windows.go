package localfs

// IsOpenElsewhere misses readers, but Windows itself refuses to rename a directory in which a file is open.
func (f osFile) IsOpenElsewhere() bool { return f.HasWriter() }
