//go:build !linux

package netlab

import (
	"errors"
	"os"
)

func createNamespace() (*os.File, error) { return nil, errors.ErrUnsupported }

func runInNamespace(*os.File, func() error) error { return errors.ErrUnsupported }

func openTunnel(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func mountHostsFile(string) error { return errors.ErrUnsupported }
