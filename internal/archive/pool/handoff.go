package pool

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
)

// A tree is stuck if it is short and no host with room can take it. A full host that lacks it then
//
//  1. reserves it, if it has copies that are surplus or that hosts with room can take;
//  2. waits for the reservations of others that do the same, and keeps its own if it ranks first among them;
//  3. announces that it hands those copies over, and releases each once enough hosts hold it;
//  4. fetches the stuck tree into the freed space, which its reservation has kept from other trees.

const (
	maxHandoffTargets = 64
	// After maxHandoffFailures refused releases, or when a victim has no receiver, the host keeps its copies for handoffRetryDelay.
	maxHandoffFailures = 3
	handoffRetryDelay  = 5 * time.Second
)

type handoffState struct {
	// stuck has some of the stuck trees that this host lacks, and held some of its copies, as of the last scan.
	stuck map[treeKey]bool
	held  []examined
	// targets are the reserved trees. victims is empty until step 3, which begins at electionTime.
	targets      []*download
	victims      []treeKey
	electionTime time.Time
	nextTime     time.Time
	failureCount int
}

func (s *handoffState) isActive() bool { return len(s.targets) > 0 }

func (s *handoffState) addStuck(item examined) {
	if s.stuck == nil {
		s.stuck = map[treeKey]bool{}
	}
	if len(s.stuck) < maxListedCount {
		s.stuck[item.key] = true
	}
}

func (s *handoffState) removeStuck(key treeKey) { delete(s.stuck, key) }

func (p *planner) advanceHandoff(context.Context) error {
	s := &p.handoff
	s.targets = slices.DeleteFunc(s.targets, func(d *download) bool { return p.taking.downloads[d.key] != d })
	switch {
	case len(s.victims) > 0:
		return p.checkVictims()
	case s.isActive() && time.Now().After(s.electionTime):
		return p.announceVictims()
	case !s.isActive() && len(s.stuck) > 0 && len(s.held) > 0 && time.Now().After(s.nextTime) && p.canTakeTrees():
		return p.reserveStuckTrees()
	}
	return nil
}

// selectVictims returns copies that free byteCount bytes, by their current rows. It omits purged trees, which a receiver may have erased.
func (p *planner) selectVictims(byteCount int64) (victims []examined, freedBytes int64, err error) {
	var held []examined
	for _, earlier := range p.handoff.held {
		item, isKnown, err := p.examineTree(earlier.key)
		isPurged, purgeErr := p.isPurged(earlier.key, earlier.root)
		if err := cmp.Or(err, purgeErr); err != nil {
			return nil, 0, err
		}
		if isKnown && item.own == placement.Held && !isPurged {
			held = append(held, item)
		}
	}
	indexes, freedBytes := placement.SelectVictims(listCopies(held), p.key, p.options.MinCopies, byteCount)
	for _, index := range indexes {
		victims = append(victims, held[index])
	}
	return victims, freedBytes, nil
}

// reserveStuckTrees is step 1.
func (p *planner) reserveStuckTrees() error {
	s := &p.handoff
	var stuck []examined
	maxRank := p.scan.demand.GetMaxRank(p.hosts.getView)
	for key := range maps.Keys(s.stuck) {
		item, isKnown, err := p.examineTree(key)
		if err != nil {
			return err
		}
		if isKnown && item.IsStuck() && item.View.MayGive(item.Tree, p.key) && item.CountCopies() <= maxRank {
			stuck = append(stuck, item)
		}
	}
	slices.SortFunc(stuck, func(a, b examined) int {
		return cmp.Or(cmp.Compare(a.CountCopies(), b.CountCopies()), cmp.Compare(a.Size, b.Size))
	})
	// A disk that is full below the capacity gains what is freed too.
	_, freeableBytes, err := p.selectVictims(p.hosting.CapacityBytes)
	availableBytes := freeableBytes + min(p.getRoomBytes(), p.getSpareBytes())
	var unsourced []*candidate
	for _, item := range stuck {
		if item.Size > availableBytes || len(s.targets) == maxHandoffTargets || err != nil {
			continue
		}
		var target *candidate
		if target, err = p.newCandidate(item); err != nil {
			break
		}
		if _, isSearched := p.taking.sources[item.key]; !p.hasSource(item) {
			if !isSearched {
				unsourced = append(unsourced, target)
			}
			continue
		}
		s.targets, availableBytes = append(s.targets, p.reserveTree(target, item.own)), availableBytes-item.Size
		s.targets[len(s.targets)-1].isWaiting = true
	}
	p.searchSources(unsourced)
	s.electionTime, s.failureCount = time.Now().Add(p.ledger.getProbeDelay()/4), 0
	if s.nextTime = time.Now().Add(time.Second); !s.isActive() && len(p.taking.sources) == 0 {
		s.held = nil // Nothing changes before the next scan.
	}
	return err
}

// getShortfallBytes returns how much the reservations exceed the capacity or the disk.
func (p *planner) getShortfallBytes() int64 {
	return -min(p.getSpareBytes(), p.options.Store.FreeBytes()-p.options.Store.ReserveBytes()-p.taking.reservedBytes)
}

// announceVictims is step 2 and the start of step 3.
func (p *planner) announceVictims() error {
	s := &p.handoff
	for _, target := range s.targets {
		item, isKnown, err := p.examineTree(target.key)
		if err != nil {
			return err
		}
		if !isKnown || !item.View.KeepsReservation(item.Tree, p.key) {
			p.endDownload(target, placement.None)
		}
	}
	victims, freedBytes, err := p.selectVictims(p.getShortfallBytes())
	if freedBytes < p.getShortfallBytes() || len(victims) == 0 {
		p.finishHandoff()
		return err
	}
	for _, victim := range victims {
		s.victims = append(s.victims, victim.key)
		p.setState(victim.key, victim.Size, placement.Held, placement.Handing)
	}
	return nil
}

// checkVictims takes back the copies that cannot be handed over, and ends step 3 when none is left.
func (p *planner) checkVictims() error {
	s := &p.handoff
	var remaining []treeKey
	for _, key := range s.victims {
		item, isKnown, err := p.examineTree(key)
		switch {
		case err != nil:
			return err
		case isKnown && item.own != placement.Handing:
		case isKnown && !p.release.isRunning && (item.UnplacedCount > 0 || s.failureCount >= maxHandoffFailures || !s.isActive()):
			p.setState(key, item.Size, placement.Handing, placement.Held)
		default:
			remaining = append(remaining, key)
		}
	}
	if s.victims = remaining; len(remaining) == 0 {
		p.finishHandoff()
	}
	return nil
}

// finishHandoff is step 4. It cancels the reservations that do not fit.
func (p *planner) finishHandoff() {
	s := &p.handoff
	s.nextTime, s.held, p.scan.isRequested = time.Time{}, nil, true
	for _, target := range slices.Backward(s.targets) {
		if target.isWaiting = false; p.taking.downloads[target.key] == target && p.getShortfallBytes() > 0 {
			p.endDownload(target, placement.None)
			s.nextTime = time.Now().Add(handoffRetryDelay/2 + rand.N(handoffRetryDelay))
		}
	}
	s.targets = nil
}

// cancelHandoff precedes a snapshot or a reset, which announces the victims as held again.
func (p *planner) cancelHandoff() {
	p.handoff.victims = nil
	p.finishHandoff()
}
