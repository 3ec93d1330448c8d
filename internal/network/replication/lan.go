package replication

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

// updateLANDevices has all rings rebuilt if the devices on this LAN have changed.
func (t *topology) updateLANDevices() {
	devices := t.engine.options.Transport.ListLANDevices()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !slices.Equal(devices, t.lanDevices) {
		t.lanDevices = devices
		for id := range t.groupStates {
			t.invalidateProjectLocked(id)
		}
	}
}

// selectLANDevices returns those of devices that are on this LAN.
func (t *topology) selectLANDevices(devices []claim.DeviceID) (selected []claim.DeviceID) {
	lanDevices := t.engine.options.Transport.ListLANDevices()
	for _, device := range devices {
		if _, isFound := slices.BinarySearchFunc(lanDevices, device, claim.DeviceID.Compare); isFound {
			selected = append(selected, device)
		}
	}
	return selected
}

// listLANGroups returns one ring of the subscribers on this LAN, and one of its keepers if followers could separate them.
func (t *topology) listLANGroups(rebuild *groupRebuild, subscribers, keepers []claim.DeviceID) (groups []overlay.Group) {
	subscribers, keepers = t.selectLANDevices(subscribers), t.selectLANDevices(keepers)
	if len(subscribers) > 0 {
		groups = append(groups, overlay.Group{Project: rebuild.project, Devices: subscribers, NeedsOneNeighbor: true})
	}
	if rebuild.needsKeepers && len(keepers) > 0 && len(keepers) < len(subscribers) {
		groups = append(groups, overlay.Group{Project: rebuild.project, Devices: keepers, NeedsOneNeighbor: true})
	}
	return groups
}
