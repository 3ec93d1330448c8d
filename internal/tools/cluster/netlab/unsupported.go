//go:build !linux

package netlab

import (
	"errors"
	"os"
)

func createNamespace() (*os.File, error) { return nil, errors.ErrUnsupported }

func runInNamespace(*os.File, func() error) error { return errors.ErrUnsupported }

func openTunnel(string, tunnelOptions) (*os.File, error) { return nil, errors.ErrUnsupported }

func mountHostsFile(string) error { return errors.ErrUnsupported }

func readInterfaceBytes(string) (int64, int64, error) { return 0, 0, errors.ErrUnsupported }
