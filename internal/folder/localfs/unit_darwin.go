package localfs

func (f osFile) IsOpenElsewhere() bool { return f.hasLock() }
