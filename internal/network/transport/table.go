package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

var errRemoteIsDialing = errors.New("the remote device is opening the link")

// linkTable holds the links and serializes the handshakes with each device, so that simultaneous
// dials open one link and one session on both sides:
//
//   - A device starts no handshake while it is accepting one from the same remote device.
//   - While its own handshake runs, the device with the lower id refuses the other's as a duplicate.
//   - Each handshake message has a sequence number. A hello that was sent before the decision that
//     opened the current link is a late duplicate. A newer hello replaces that link, because its
//     sender has lost the link or has found a better path.
type linkTable struct {
	self claim.DeviceID

	mutex     sync.Mutex
	neighbors map[claim.DeviceID]*neighbor
	sequence  uint64
	// outdatedTimes has when each device last ran an earlier protocol, until a link to it opens.
	outdatedTimes map[claim.DeviceID]time.Time
}

type dialMode int

const (
	dialAny dialMode = iota
	dialDirectOnly
)

type neighbor struct {
	links         []*Link // Oldest first. A closed link stays until its session is closed.
	isDialing     [2]bool // By dialMode.
	isHandshaking bool    // An outbound handshake is running.
	acceptCount   int     // Inbound handshakes that wait for the remote decision.
	dialError     error
	search        relaySearch
	changed       chan struct{} // Closed by the next change; nil without waiters.
}

func newLinkTable(self claim.DeviceID) *linkTable {
	return &linkTable{self: self, neighbors: map[claim.DeviceID]*neighbor{}, outdatedTimes: map[claim.DeviceID]time.Time{}}
}

// findLink returns the newest open link that isMatch accepts, or nil.
func (n *neighbor) findLink(isMatch func(*Link) bool) *Link {
	for _, link := range slices.Backward(n.links) {
		if link.isOpen() && isMatch(link) {
			return link
		}
	}
	return nil
}

func (table *linkTable) getNeighborLocked(device claim.DeviceID) *neighbor {
	if table.neighbors[device] == nil {
		table.neighbors[device] = &neighbor{}
	}
	return table.neighbors[device]
}

// updateNeighbor runs change under the lock and wakes the callers of waitUntil.
func (table *linkTable) updateNeighbor(device claim.DeviceID, change func(*neighbor)) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := table.getNeighborLocked(device)
	change(entry)
	entry.wakeWaiters()
}

// wakeWaiters makes the callers of waitUntil check a condition that depends on state outside the table.
func (table *linkTable) wakeWaiters(device claim.DeviceID) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if entry := table.neighbors[device]; entry != nil {
		entry.wakeWaiters()
	}
}

func (n *neighbor) wakeWaiters() {
	if n.changed != nil {
		close(n.changed)
		n.changed = nil
	}
}

// waitUntil runs condition under the lock, now and after each change, until it returns true.
func (table *linkTable) waitUntil(ctx context.Context, device claim.DeviceID, condition func(*neighbor) bool) error {
	for {
		table.mutex.Lock()
		entry := table.getNeighborLocked(device)
		if condition(entry) {
			table.mutex.Unlock()
			return nil
		}
		if entry.changed == nil {
			entry.changed = make(chan struct{})
		}
		changed := entry.changed
		table.mutex.Unlock()
		if err := waitForSignal(ctx, changed); err != nil {
			return err
		}
	}
}

func (table *linkTable) waitForLink(ctx context.Context, device claim.DeviceID, isMatch func(*Link) bool) (link *Link, err error) {
	err = table.waitUntil(ctx, device, func(entry *neighbor) bool {
		link = entry.findLink(isMatch)
		return link != nil
	})
	return link, err
}

func (table *linkTable) findLink(device claim.DeviceID, isMatch func(*Link) bool) *Link {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if entry := table.neighbors[device]; entry != nil {
		return entry.findLink(isMatch)
	}
	return nil
}

func (table *linkTable) findLinkOn(conn network.Conn) *Link {
	return table.findLink(getRemoteDevice(conn), func(link *Link) bool { return link.conn == conn })
}

func (table *linkTable) listLinks() (links []*Link) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, entry := range table.neighbors {
		links = append(links, entry.links...)
	}
	return slices.DeleteFunc(links, func(link *Link) bool { return !link.isOpen() })
}

// listLinksOf returns the links of a device, including closed ones whose session is still open.
func (table *linkTable) listLinksOf(device claim.DeviceID) []*Link {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return slices.Clone(table.getNeighborLocked(device).links)
}

// beginDial waits for other dials of the same mode, and returns a link that suits mode. If there is
// none, the caller dials and must clear isDialing.
func (table *linkTable) beginDial(ctx context.Context, device claim.DeviceID, mode dialMode) (link *Link, err error) {
	err = table.waitUntil(ctx, device, func(entry *neighbor) bool {
		link = entry.findLink(func(link *Link) bool { return mode == dialAny || link.isDirect() })
		if link != nil || entry.isDialing[mode] {
			return link != nil
		}
		entry.isDialing[mode] = true
		return true
	})
	return link, err
}

// beginOutbound returns a link that isUsable accepts, if one has opened meanwhile. Otherwise it
// returns the sequence number of a hello, and the caller must clear isHandshaking.
func (table *linkTable) beginOutbound(ctx context.Context, device claim.DeviceID, isUsable func(*Link) bool) (link *Link, sequence uint64, err error) {
	err = table.waitUntil(ctx, device, func(entry *neighbor) bool {
		if link = entry.findLink(isUsable); link == nil && entry.acceptCount == 0 && !entry.isHandshaking {
			table.sequence++
			entry.isHandshaking, sequence = true, table.sequence
		}
		return link != nil || sequence != 0
	})
	return link, sequence, err
}

// beginInbound returns the sequence number of an accepting decision, and the caller must decrement
// acceptCount. It returns 0 for a duplicate.
func (table *linkTable) beginInbound(device claim.DeviceID, remote hello) (sequence uint64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry := table.getNeighborLocked(device)
	newerLink := entry.findLink(func(link *Link) bool {
		return link.remoteInstance == remote.instance && link.remoteSequence > remote.sequence
	})
	if newerLink != nil || (entry.isHandshaking && table.self.Compare(device) < 0) {
		return 0
	}
	entry.acceptCount++
	table.sequence++
	return table.sequence
}
