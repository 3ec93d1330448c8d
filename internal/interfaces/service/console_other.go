//go:build !windows

package service

func detachConsole() {}
