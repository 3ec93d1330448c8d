//go:build !linux

package localfs

func (osFile) StartWriteback() error { return nil }

func cloneBlocks(_, _ File) {}
