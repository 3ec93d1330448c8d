package catalog

import (
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// DescribeSharedChange describes an applied claim that concerns more than its author and this device: an admission,
// a revocation, a purge, a cancel of a purge, or a setting of copies or access. It returns "" for any other.
func (c *Catalog) DescribeSharedChange(signed *claim.Claim) string {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if hasAccessSetting(signed) {
		return c.formatDevice(signed.Author) + " changes the access to a project"
	}
	key := getMembershipKey(signed)
	if key == "" {
		return ""
	}
	author, subject := c.formatDevice(signed.Author), signed.Operations[0].Permanode
	isOwnAdmission := slices.ContainsFunc(c.self.grants, func(own *grant) bool { return own.descendsFrom(c.grants[signed.Ref]) })
	switch {
	case key == keyAdmit && !isOwnAdmission:
		return author + " admits " + c.formatDevice(claim.DeviceID(subject))
	case key == keyRevoke:
		return author + " revokes " + c.formatDevice(claim.DeviceID(subject))
	case key == keyCopies:
		return author + " sets the copies of " + c.formatProject(claim.ProjectID(subject))
	case key == keyPurge:
		return fmt.Sprintf("%s starts the purge %.12s in %s", author, signed.Ref.String(), c.formatProject(claim.ProjectID(subject)))
	case key == keyCancelPurge:
		return fmt.Sprintf("%s cancels the purge %.12s", author, subject.String())
	}
	return ""
}

func (c *Catalog) formatDevice(id claim.DeviceID) string {
	if entry := c.devices[id]; entry != nil && len(entry.grants) > 0 {
		return slices.MinFunc(entry.grants, compareGrants).DeviceName
	}
	return id.String()
}

func (c *Catalog) formatProject(id claim.ProjectID) string {
	if entry := c.projects[id]; entry != nil {
		return fmt.Sprintf("project %q", entry.name)
	}
	return "an unknown project"
}
