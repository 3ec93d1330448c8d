package cli

import "github.com/permanode-mesh/pmesh/internal/base/errcode"

const diskIdentityVariable = "PMESH_DISK_IDENTITY"

// parseDiskIdentity returns peer.Options.HasOwnDisk for a value of diskIdentityVariable.
func parseDiskIdentity(value string) (hasOwnDisk bool, err error) {
	if value != "" && value != "directory" {
		return false, errcode.Invalid.Errorf(`%s is %q, but must be "directory" or unset`, diskIdentityVariable, value)
	}
	return value != "", nil
}
