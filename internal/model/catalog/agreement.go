package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// agreementTimeout is how long a call waits for its caller's announcement, and for the catalogs to sync.
const agreementTimeout = 2 * time.Second

var errOtherSettings = errcode.CatchingUp.Errorf("the two devices do not have the same access settings for the project yet")

// AccessDigests identifies a device's access settings, for each project that has any.
type AccessDigests map[claim.ProjectID]blob.Ref

// agreement holds what the linked devices have announced. A device that has not learned of a restriction would pass on
// whatever it gets, so a project's data passes only between devices with equal digests.
type agreement struct {
	remoteDigests map[claim.DeviceID]AccessDigests
	// accessChanged is closed and replaced when the result of CheckAccess may have changed.
	accessChanged chan struct{}
}

func (a *agreement) notifyAccessWaiters() {
	close(a.accessChanged)
	a.accessChanged = make(chan struct{})
}

// GetAccessDigests returns what this device announces.
func (c *Catalog) GetAccessDigests() AccessDigests {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	digests := AccessDigests{}
	for id, entry := range c.restrictedProjects {
		if !entry.access.digest.IsZero() {
			digests[id] = entry.access.digest
		}
	}
	return digests
}

// SetRemoteDigests replaces what a device has announced, and retains digests. A device counts as having no settings
// until it announces some.
func (c *Catalog) SetRemoteDigests(device claim.DeviceID, digests AccessDigests) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(digests) == 0 {
		delete(c.remoteDigests, device)
	} else {
		c.remoteDigests[device] = digests
	}
	c.notifyAccessWaiters()
}

// HasAgreement reports whether a device has announced the same access settings for a project as this device has.
func (c *Catalog) HasAgreement(device claim.DeviceID, id claim.ProjectID) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.hasAgreementLocked(device, id)
}

func (c *Catalog) hasAgreementLocked(device claim.DeviceID, id claim.ProjectID) bool {
	isExempt := device == c.self.id || id == c.projectID
	return isExempt || c.remoteDigests[device][id] == c.projects[id].getAccessTable().digest
}

// WaitForAccess is CheckAccess for a call, which can overtake its caller's announcement.
func (c *Catalog) WaitForAccess(ctx context.Context, device claim.DeviceID, id claim.ProjectID) error {
	ctx, cancel := context.WithTimeout(ctx, agreementTimeout)
	defer cancel()
	for {
		c.mutex.RLock()
		changed := c.accessChanged
		c.mutex.RUnlock()
		if err := c.CheckAccess(device, id); !errors.Is(err, errOtherSettings) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errOtherSettings
		}
	}
}
