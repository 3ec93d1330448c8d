//go:build !linux

package p2phost

import "syscall"

func deferSourcePort(_, _ string, _ syscall.RawConn) error { return nil }
