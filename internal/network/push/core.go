package push

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The core of a project is its fastest hubs. The first of them to get an edit sends it straight to the others, which
// saves the hop through the root and shares the root's load. The tree still serves each hub that has no such shortcut.
const (
	minCoreSize, maxCoreSize = 3, 8
	// The core's hubs share their children evenly, but the first ones take at least minCoreChildCount each.
	minCoreChildCount = 10
	// A shortcut on which blocks arrived late is not used for shortcutPause.
	shortcutPause = time.Minute
)

// coverage lists the devices of the core to which an edit has been sent, by the first bytes of their ids. A collision
// costs a pull. It is empty until the edit has reached the core.
type coverage []uint32

func abbreviateID(device claim.DeviceID) uint32 { return binary.BigEndian.Uint32(device[:]) }

func (c coverage) contains(edge *Edge) bool {
	return slices.Contains(c, abbreviateID(edge.link.Remote()))
}

// countCore returns the number of households in the core, or 1 if only the root is.
func (r ranking) countCore() int {
	count := 0
	for count < min(len(r), maxCoreSize) && r[count].isHub() {
		count++
	}
	if count < minCoreSize {
		return 1
	}
	return count
}

// listCorePeers returns the other households of the core, if self belongs to it.
func (r ranking) listCorePeers(self claim.DeviceID) ranking {
	core := r[:min(len(r), r.countCore())]
	index := slices.IndexFunc(core, func(home *household) bool { return home.findKeeper(self) >= 0 })
	if index < 0 {
		return nil
	}
	return slices.Delete(slices.Clone(core), index, index+1)
}

// hasShortcutsLocked is false for a device that forwards through another of its household.
func (t *pushTree) hasShortcutsLocked() bool {
	return len(t.corePeers) > 0 && (t.parent == nil || t.parent.link.IsSlow())
}

// listShortcutsLocked returns an edge to each other household of the core that has one.
func (p *Pusher) listShortcutsLocked(t *pushTree) (shortcuts []*Edge) {
	if !t.hasShortcutsLocked() {
		return nil
	}
	for _, home := range t.corePeers {
		for _, keeper := range home.keepers {
			if edge := p.getUsableEdgeLocked(t, keeper.device); edge != nil {
				if time.Since(edge.overloadTime) >= shortcutPause {
					shortcuts = append(shortcuts, edge)
				}
				break
			}
		}
	}
	return shortcuts
}

// listCoreDevicesLocked returns the devices to dial for the shortcuts.
func (t *pushTree) listCoreDevicesLocked() (devices []claim.DeviceID) {
	if !t.hasShortcutsLocked() {
		return nil
	}
	for _, home := range t.corePeers {
		devices = append(devices, home.keepers[0].device)
	}
	return devices
}

// routePushLocked returns the edges on which a new push leaves this device, and extends its coverage.
func (p *Pusher) routePushLocked(started *push) (targets []*Edge) {
	for _, edge := range p.listTargetsLocked(started.tree, started.bodySize) {
		if started.coverage.contains(edge) {
			started.addInformedLocked(edge)
		} else if edge != started.sender {
			targets = append(targets, edge)
		}
	}
	if len(started.coverage) > 0 {
		return targets
	}
	for _, edge := range p.listShortcutsLocked(started.tree) {
		if !edge.hasRoom(started.bodySize) {
			continue
		}
		if edge != started.sender && !slices.Contains(targets, edge) {
			targets = append(targets, edge)
		}
		started.coverage = append(started.coverage, abbreviateID(edge.link.Remote()))
	}
	if len(started.coverage) > 0 {
		started.coverage = append(started.coverage, abbreviateID(p.options.Self))
	}
	return targets
}

// IsOnPath reports whether an edit from sender, which is zero for a local one, would be pushed to receiver.
func (p *Pusher) IsOnPath(project claim.ProjectID, sender, receiver claim.DeviceID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	t := p.trees[project]
	if t == nil || t.edges[receiver] == nil {
		return false
	}
	if edge := t.edges[receiver]; edge == t.parent || edge.isChild[project] {
		return true
	}
	return t.hasShortcutsLocked() && t.isCorePeerLocked(receiver) && !t.isCorePeerLocked(sender)
}

func (t *pushTree) isCorePeerLocked(device claim.DeviceID) bool {
	return slices.ContainsFunc(t.corePeers, func(home *household) bool { return home.findKeeper(device) >= 0 })
}
