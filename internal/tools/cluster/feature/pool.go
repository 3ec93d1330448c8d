package feature

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The roles of a pool's peers, by their index in the group. The peers after the writers are hosts.
const (
	poolWriterCount                                                              = 3
	leavingHostIndex, revokedHostIndex, firstSmallHostIndex, firstLargeHostIndex = 3, 4, 5, 7
	// minPoolGroupSize leaves three large hosts, so that every file has room for its copies.
	minPoolGroupSize, maxPoolGroupSize, maxPoolGroupCount = 10, 27, 12
)

// A small host fills up during the load.
const smallHostCapacity, largeHostCapacity = 12 * cardFileSize, 1 << 30

// poolMember writes and evicts files as a follower, or lends its disk to the project as a host.
type poolMember struct {
	*actor
	hasActed bool
	// savedPaths maps the hash of each file of the project to its path. The group shares it.
	savedPaths *sync.Map
	// isHeld has the hashes that this host returned at its last tick.
	isHeld map[string]bool
}

// setUpPool leaves out the founder, which may be gone for good.
func (d *Driver) setUpPool(ctx context.Context) error {
	groups := d.drawGroups(1, maxPoolGroupSize, maxPoolGroupCount)
	groups = slices.DeleteFunc(groups, func(group []*launcher.Peer) bool { return len(group) < minPoolGroupSize })
	if len(groups) == 0 {
		return fmt.Errorf("the schedule has %d peers, expected at least %d", len(d.header.Peers), 1+minPoolGroupSize)
	}
	savedPaths := make([]sync.Map, len(groups))
	return d.addProjects(ctx, schedule.FeaturePool, groups, func(ctx context.Context, a *actor) error {
		m, capacity := &poolMember{actor: a, savedPaths: &savedPaths[a.groupIndex], isHeld: map[string]bool{}}, int64(largeHostCapacity)
		a.runAudit = func(ctx context.Context) { a.recordAction(ctx, history.ActionList, "", a.listFiles) }
		if err := a.runAction(ctx, history.ActionFollow, "", a.followProject); err != nil {
			return err
		}
		switch index := slices.Index(groups[a.groupIndex], a.peer); {
		case index < poolWriterCount:
			a.runTick = m.writeOrEvict
			return nil
		case index == leavingHostIndex:
			a.runTick = m.leavePool
		case index == revokedHostIndex:
			a.runTick = m.revokeHost
		case index >= firstSmallHostIndex && index < firstLargeHostIndex:
			capacity, a.runTick = smallHostCapacity, m.recordReleases
		}
		return a.joinPool(ctx, capacity)
	})
}

func (a *actor) joinPool(ctx context.Context, capacity int64) error {
	return a.runAction(ctx, history.ActionJoinPool, "", func(ctx context.Context, action *history.Action) error {
		action.ByteCount = capacity
		_, err := a.peer.Client().JoinPool(ctx, apitype.PoolJoinRequest{CapacityBytes: capacity, Projects: []string{a.project}})
		return err
	})
}

func (m *poolMember) writeOrEvict(ctx context.Context, tick int) {
	if random := m.newRandom(tick); m.nameCount > 0 && random.IntN(3) == 0 {
		index := 1 + random.IntN(m.nameCount)
		m.recordAction(ctx, history.ActionEvict, fmt.Sprintf("%d-%d", m.peer.Index, index), func(ctx context.Context, action *history.Action) error {
			result, err := m.peer.Client().EvictPath(ctx, m.getRemotePath(action.Path))
			if action.VersionCount = result.VersionCount; err == nil {
				action.Devices = m.listPossibleHolders(ctx, func(ctx context.Context, peer *client.Client) error {
					_, err := peer.GetBlob(ctx, hashBytes(m.generateUniqueContent(index, cardFileSize)))
					return err
				})
			}
			return err
		})
		return
	}
	m.recordAction(ctx, history.ActionPut, m.allocateName(), func(ctx context.Context, action *history.Action) error {
		content := m.generateUniqueContent(m.nameCount, cardFileSize)
		action.SHA256, action.ByteCount = hashBytes(content), cardFileSize
		m.savedPaths.Store(action.SHA256, action.Path)
		_, err := m.peer.Client().PutFile(ctx, m.getRemotePath(action.Path), bytes.NewReader(content), client.PutOptions{})
		return err
	})
}

// recordReleases reads all files from this host, and asks the other peers for each that it has freed.
func (m *poolMember) recordReleases(ctx context.Context, _ int) {
	m.savedPaths.Range(func(key, path any) bool {
		hash := fmt.Sprint(key)
		read := func(ctx context.Context, peer *client.Client) error {
			_, err := peer.GetBlob(ctx, hash)
			return err
		}
		readCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		err := read(readCtx, m.peer.Client())
		if err != nil && !errors.Is(err, apitype.CodeNotFound) {
			return false // The host is down.
		}
		if err != nil && m.isHeld[hash] {
			m.recordAction(ctx, history.ActionRelease, fmt.Sprint(path), func(ctx context.Context, action *history.Action) error {
				action.SHA256, action.Devices = hash, m.listPossibleHolders(ctx, read)
				return nil
			})
		}
		m.isHeld[hash] = err == nil
		return true
	})
}

// leavePool starts to leave after a third of the load. The host goes on leaving after the request's timeout.
func (m *poolMember) leavePool(ctx context.Context, tick int) {
	m.recordReleases(ctx, tick)
	if tick >= m.countTicks()/3 && !m.hasActed {
		m.hasActed = m.runAction(ctx, history.ActionLeavePool, "", func(ctx context.Context, _ *history.Action) error {
			_, err := m.peer.Client().LeavePool(ctx, apitype.PoolLeaveRequest{Timeout: fetchTimeout.String()})
			return err
		}) == nil
	}
}

// revokeHost has a writer revoke this host after two thirds of the load.
func (m *poolMember) revokeHost(ctx context.Context, tick int) {
	if tick >= m.countTicks()*2/3 && !m.hasActed {
		writer := m.listGroup()[tick%poolWriterCount]
		m.hasActed = writer.runAction(ctx, history.ActionRevoke, "", func(ctx context.Context, action *history.Action) error {
			action.Devices = []int{m.peer.Index}
			_, err := writer.peer.Client().RevokeDevice(ctx, apitype.RevokeRequest{Device: m.peer.Name})
			return err
		}) == nil
	}
}
