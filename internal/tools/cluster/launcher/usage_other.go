//go:build !linux

package launcher

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
)

// ReadProcessUsage returns zeros, because this system has no /proc.
func ReadProcessUsage(int, bool) (ProcessUsage, error) { return ProcessUsage{}, nil }

// ReadProcessTraffic works only on Linux.
func ReadProcessTraffic(int) (readBytes, writtenBytes uint64, err error) {
	return 0, 0, errors.ErrUnsupported
}

// ReadMachineUsage returns zeros.
func ReadMachineUsage() (history.MachineUsage, error) { return history.MachineUsage{}, nil }
