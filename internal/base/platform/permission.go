package platform

import (
	"errors"
	"fmt"
	"runtime"
	"syscall"
)

// ExplainPrivacyError adds the setting that a member must change if macOS's privacy controls can be the cause of err.
// They refuse a protected directory with EPERM, and a connection on the LAN with EHOSTUNREACH.
func ExplainPrivacyError(err error) error {
	switch {
	case runtime.GOOS != "darwin":
	case errors.Is(err, syscall.EPERM):
		return fmt.Errorf("%w; allow pmesh in System Settings, Privacy & Security, Full Disk Access", err)
	case errors.Is(err, syscall.EHOSTUNREACH):
		return fmt.Errorf("%w; for a device on the LAN, allow pmesh in System Settings, Privacy & Security, Local Network", err)
	}
	return err
}
