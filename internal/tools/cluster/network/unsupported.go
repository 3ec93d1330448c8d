//go:build !linux

package network

import "os/exec"

// IsInNamespace reports false, because network namespaces exist only on Linux.
func IsInNamespace() bool { return false }

// RunInNamespace returns ErrNoPartitions.
func RunInNamespace(*exec.Cmd) error { return ErrNoPartitions }

// EnableLoopback returns ErrNoPartitions.
func EnableLoopback() error { return ErrNoPartitions }

// NewIsolated returns ErrNoPartitions.
func NewIsolated() (Network, error) { return nil, ErrNoPartitions }

func addHostFilter(*multiHost) (Network, error) { return nil, ErrNoPartitions }
