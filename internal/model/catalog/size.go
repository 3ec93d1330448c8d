package catalog

import "github.com/permanode-mesh/pmesh/internal/model/claim"

// CountEntries returns the numbers of devices and projects that the catalog mentions, revoked and provisional ones included.
func (c *Catalog) CountEntries() (deviceCount, projectCount int) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return len(c.devices), len(c.projects)
}

// ListKeepAllDevices returns the unrevoked devices that keep future projects, in no particular order.
func (c *Catalog) ListKeepAllDevices() (devices []claim.DeviceID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, keeper := range c.keepAllDevices {
		if keeper.isMember() {
			devices = append(devices, keeper.id)
		}
	}
	return devices
}
