package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A report is renewed by the probes of the links to a clone, and expires once they stop.
const (
	cloneRenewalSweepCount = 20
	cloneExpirySweepCount  = 100
)

// cloneDetector finds devices whose key is used by two running processes.
//
// Both processes have the same ring positions, so they dial the same neighbors. A neighbor has the
// evidence when each process has answered a ping that was sent after the other one's link opened; after a
// mere restart the old link stays silent. It tells both processes, and they tell their neighbors.
type cloneDetector struct {
	transport *Transport

	mutex       sync.Mutex
	reportTimes map[claim.DeviceID]time.Time
}

// ListClonedDevices returns the devices, possibly this one, that recently ran twice at once.
func (t *Transport) ListClonedDevices() []claim.DeviceID {
	c := t.clones
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.reportTimes, func(_ claim.DeviceID, reportTime time.Time) bool {
		return time.Since(reportTime) > cloneExpirySweepCount*t.sweeper.interval
	})
	return slices.SortedFunc(maps.Keys(c.reportTimes), claim.DeviceID.Compare)
}

// checkLink runs after each probe on link.
func (c *cloneDetector) checkLink(link *Link) {
	sibling := c.transport.links.findLink(link.remote, func(other *Link) bool { return other.remoteInstance != link.remoteInstance })
	switch {
	case sibling == nil:
	case !link.hasAnsweredPingAfter(sibling.openTime):
		link.Ping()
	case !sibling.hasAnsweredPingAfter(link.openTime):
		sibling.Ping()
	default:
		c.recordReport(link.remote)
		link.sendFrame(frameClone, link.remote[:])
		sibling.sendFrame(frameClone, link.remote[:])
	}
}

// handleReport accepts a report about this device or about its sender.
func (c *cloneDetector) handleReport(source *Link, payload []byte) error {
	t := c.transport
	decoder := codec.NewDecoder(payload)
	device := claim.DeviceID(decoder.ReadRef())
	if err := decoder.Finish(); err != nil || (device != t.self && device != source.remote) || c.hasRecentReport(device) {
		return err
	}
	c.recordReport(device)
	if device == t.self {
		for _, link := range t.ListLinks() {
			link.sendFrame(frameClone, payload)
		}
	}
	return nil
}

func (c *cloneDetector) hasRecentReport(device claim.DeviceID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.reportTimes[device]) < cloneRenewalSweepCount*c.transport.sweeper.interval
}

func (c *cloneDetector) recordReport(device claim.DeviceID) {
	if !slices.Contains(c.transport.ListClonedDevices(), device) {
		c.transport.options.Logger.Warn("two running peers use one device key", "device", device, "is_this_device", device == c.transport.self)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reportTimes[device] = time.Now()
}
