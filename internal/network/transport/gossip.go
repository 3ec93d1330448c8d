package transport

import (
	"maps"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

// gossip keeps the address books of linked devices equal. An exchange finds the difference when a
// link starts to carry records. Afterwards each sweep sends the changed records in one message to
// each neighbor that did not send them itself.
type gossip struct {
	transport *Transport

	mutex sync.Mutex
	// pending maps each device whose record changed to the links that delivered the new record.
	pending map[claim.DeviceID][]*Link
}

// mergeRecords adds a record list that source delivered. It saves the changes before the next frame of
// source is read, because after a kill the only device that could send them again may be off.
func (g *gossip) mergeRecords(source *Link, list []byte) error {
	result, err := g.transport.book.Merge(list)
	g.announceRecords(source, result)
	return err
}

func (g *gossip) announceRecords(source *Link, result addressbook.MergeResult) {
	g.queueRecords(source, result)
	if len(result.Changed) > 0 {
		g.transport.saveAddresses()
	}
	for _, device := range result.Changed {
		g.transport.reportReachability(device)
	}
}

// UpdateMembership must be called after devices were admitted, revoked or reinstated, because only members' address
// records are passed on.
func (t *Transport) UpdateMembership() {
	admitted, needsExchange := t.book.UpdateMembership()
	t.gossip.announceRecords(nil, addressbook.MergeResult{Changed: admitted})
	if !needsExchange {
		return
	}
	for _, link := range t.ListLinks() {
		if link.hasFlag(flagGossip) {
			link.sendFrame(frameAddressExchange, t.book.RestartExchange())
		}
	}
}

// queueRecords takes a nil source for records that no link has just delivered.
func (g *gossip) queueRecords(source *Link, result addressbook.MergeResult) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, device := range result.Changed {
		if g.pending == nil {
			g.pending = map[claim.DeviceID][]*Link{}
			g.transport.sweeper.requestSweep()
		}
		g.pending[device] = []*Link{source}
	}
	for _, device := range result.Equal {
		if sources, isPending := g.pending[device]; isPending && !slices.Contains(sources, source) {
			g.pending[device] = append(sources, source)
		}
	}
}

func (g *gossip) flushRecords(links []*Link) {
	g.mutex.Lock()
	pending := g.pending
	g.pending = nil
	g.mutex.Unlock()
	if pending == nil {
		return
	}
	maps.DeleteFunc(pending, func(device claim.DeviceID, _ []*Link) bool { // It may be revoked by now.
		return device != g.transport.self && !g.transport.options.Authenticator.IsMember(device)
	})
	for _, link := range links {
		if !link.hasFlag(flagGossip) {
			continue
		}
		var devices []claim.DeviceID
		for device, sources := range pending {
			if !slices.Contains(sources, link) {
				devices = append(devices, device)
			}
		}
		if len(devices) > 0 {
			link.sendFrame(frameAddressRecords, g.transport.book.EncodeRecords(devices...))
		}
	}
	g.transport.tasks.Go(g.transport.saveAddresses) // For the own record. A slow disk must not delay the sweep.
}

func (g *gossip) stepExchange(link *Link, message []byte) error {
	// When both sides start an exchange at once, only the dialer's continues.
	link.mutex.Lock()
	isRedundant := link.isOutbound && link.hasStartedExchange && link.localFlags&flagGossip != 0 && addressbook.IsExchangeStart(message)
	link.mutex.Unlock()
	if isRedundant {
		return nil
	}
	list, reply, err := g.transport.book.StepExchange(message)
	if err != nil {
		return err
	}
	if len(list) > 0 {
		link.sendFrame(frameAddressRecords, list)
	}
	if len(reply) > 0 {
		link.sendFrame(frameAddressExchange, reply)
	}
	return link.CheckControlBacklog()
}
