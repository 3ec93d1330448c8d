//go:build !linux

package state

func releaseMapping(uintptr, int64) {}
