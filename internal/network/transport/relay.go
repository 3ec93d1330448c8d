package transport

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A circuit from A to B is set up on demand, so any member that reaches both can be the relay R:
//
//  1. A calls relayService on several candidates at once.
//  2. Each gets a direct link to B, dialing if it must, and calls reserveService on B.
//  3. B makes a libp2p reservation on R. A opens a circuit through the first R that succeeded.
//
// The candidates are the relays in B's address record, and some of A's own neighbors. The search
// among neighbors is rate-limited, because most devices that cannot be dialed are simply off.
const (
	relayService   = "transport.relay"
	reserveService = "transport.reserve"

	relayTimeout = 4 * time.Second

	searchWidth      = 2
	searchInterval   = 2 * time.Second
	searchBurst      = 4
	minSearchBackoff = 2 * time.Second
	maxSearchBackoff = 2 * time.Minute
	// The devices that have been unreachable for absenceThreshold share one search for each absentSearchInterval.
	absenceThreshold     = 2 * time.Minute
	absentSearchInterval = time.Minute
)

// relaySearch is the state of the search for a relay to one device. Opening a link resets it.
type relaySearch struct {
	// firstTime is when a direct dial first failed or was slow.
	firstTime, nextTime time.Time
	backoff             time.Duration
}

// dialRelayed returns a connection through one of candidates, or errSkipped if there are none.
func (t *Transport) dialRelayed(ctx context.Context, device claim.DeviceID, candidates []claim.DeviceID) (network.Conn, error) {
	var attempts []attempt[claim.DeviceID]
	for _, relay := range candidates {
		if relay == t.self || !t.options.Authenticator.IsMember(relay) {
			continue
		}
		attempts = append(attempts, func(ctx context.Context) (claim.DeviceID, error) {
			if err := t.callDirect(ctx, relay, relayService, device[:]); err != nil {
				return relay, fmt.Errorf("through relay %.8s: %w", relay, err)
			}
			return relay, nil
		})
	}
	relay, err := raceAttempts(ctx, attempts...)
	if err != nil {
		return nil, err
	}
	return t.host.DialRelayed(ctx, device, relay)
}

func (t *Transport) callDirect(ctx context.Context, device claim.DeviceID, service string, request []byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, relayTimeout, errNoResponse)
	defer cancel()
	link, err := t.connectDirect(ctx, device)
	if err == nil {
		_, err = link.callService(ctx, service, request)
	}
	return err
}

// chooseSearchCandidates returns random direct neighbors, or none if a search is not due.
func (t *Transport) chooseSearchCandidates(device claim.DeviceID, excluded []claim.DeviceID) (candidates []claim.DeviceID) {
	now, isDue, isAbsent := time.Now(), false, false
	t.links.updateNeighbor(device, func(entry *neighbor) {
		if entry.search.firstTime.IsZero() {
			entry.search.firstTime = now
		}
		isDue, isAbsent = now.After(entry.search.nextTime), now.Sub(entry.search.firstTime) >= absenceThreshold
	})
	// A device without a record has just joined. Its record arrives within seconds.
	if !isDue || len(t.book.Lookup(device).Addresses) == 0 {
		return nil
	}
	for _, link := range t.ListLinks() {
		if link.isDirect() && link.remote != device && !slices.Contains(excluded, link.remote) {
			candidates = append(candidates, link.remote)
		}
	}
	if len(candidates) == 0 || (isAbsent && !t.absentSearchLimiter.Allow()) || !t.searchLimiter.Allow() {
		return nil
	}
	t.links.updateNeighbor(device, func(entry *neighbor) {
		backoff := min(max(2*entry.search.backoff, minSearchBackoff), maxSearchBackoff)
		entry.search.nextTime, entry.search.backoff = now.Add(backoff), backoff
	})
	isFast := func(candidate claim.DeviceID) bool { return t.GetProfile(candidate).UploadRate >= sufficientRelayRate }
	if index := slices.IndexFunc(shuffleDevices(candidates), isFast); index > 0 { // The other one stays random, since it may be the only one that works.
		candidates[0], candidates[index] = candidates[index], candidates[0]
	}
	return candidates[:min(len(candidates), searchWidth)]
}

// resetAbsence takes device, or all devices for the zero id, out of the shared budget of searches.
func (t *Transport) resetAbsence(device claim.DeviceID) {
	t.links.mutex.Lock()
	defer t.links.mutex.Unlock()
	if device == (claim.DeviceID{}) {
		for _, entry := range t.links.neighbors {
			entry.search.firstTime = time.Time{}
		}
	} else if entry := t.links.neighbors[device]; entry != nil {
		entry.search.firstTime = time.Time{}
	}
}

func shuffleDevices(devices []claim.DeviceID) []claim.DeviceID {
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	return devices
}

func (t *Transport) serveRelayRequest(ctx context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	target := claim.DeviceID(decoder.ReadRef())
	if err := errors.Join(decoder.Finish(), t.checkMember(target)); err != nil {
		return nil, err
	}
	return nil, t.callDirect(ctx, target, reserveService, nil)
}

func (t *Transport) serveReserveRequest(ctx context.Context, relay claim.DeviceID, _ []byte) ([]byte, error) {
	return nil, t.host.ReserveRelay(ctx, relay)
}
