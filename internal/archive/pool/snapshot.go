package pool

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// snapshot is the hosts at one moment. It is for one goroutine.
type snapshot struct {
	index    *pebble.DB
	catalog  *catalog.Catalog
	revision uint64
	hosts    map[placement.HostKey]*snapshotHost
	views    map[claim.ProjectID]*placement.View
}

type snapshotHost struct {
	placement.Host
	log hostLog
}

// takeSnapshot treats the devices in excluded as absent.
func (h *host) takeSnapshot(excluded []claim.DeviceID) *snapshot {
	l := h.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := &snapshot{
		index: l.index, catalog: h.options.Catalog, revision: l.revision,
		hosts: make(map[placement.HostKey]*snapshotHost, len(l.logs)), views: map[claim.ProjectID]*placement.View{},
	}
	for key, log := range l.logs {
		s.hosts[key] = &snapshotHost{log: *log, Host: placement.Host{
			Key: key, Member: log.MemberName, CapacityBytes: log.CapacityBytes, RoomBytes: min(log.roomBytes, log.CapacityBytes),
			IsAbsent: log.isAbsent(h.options.RepairAfter) || slices.Contains(excluded, log.ID), IsUnreachable: log.isUnreachable,
		}}
	}
	return s
}

func getProjectPrefix(id claim.ProjectID) uint64 { return binary.BigEndian.Uint64(id[:]) }

func (s *snapshot) getView(id claim.ProjectID) *placement.View {
	if view := s.views[id]; view != nil {
		return view
	}
	project, _ := s.catalog.GetProject(id)
	copyCount, _ := s.catalog.GetCopyCount(id)
	var roles []placement.Role
	for _, known := range s.hosts {
		if known.log.Served.Contains(project.Name) {
			roles = append(roles, placement.Role{
				Host: &known.Host, IsLeaving: !known.log.Accepted.Contains(project.Name) || copyCount == 0,
				IsPaused: slices.Contains(known.log.pausedProjects, getProjectPrefix(id)),
			})
		}
	}
	s.views[id] = placement.NewView(copyCount, roles)
	return s.views[id]
}

// listHoldings leaves out those of former hosts and of replaced epochs.
func (s *snapshot) listHoldings(row treeRow) []placement.Holding {
	holdings := make([]placement.Holding, 0, len(row.holdings))
	for _, holding := range row.holdings {
		if known := s.hosts[holding.Host]; known != nil && holding.epoch >= known.log.completeEpoch {
			holdings = append(holdings, holding.Holding)
		}
	}
	return holdings
}

// describeTree returns a row as the input of placement. An index error costs only the preference for related hosts.
func (s *snapshot) describeTree(key treeKey, row treeRow) placement.Tree {
	described := placement.Tree{Permanode: row.permanode, Size: row.root.Size, Holdings: s.listHoldings(row)}
	if !row.hasRelated {
		return described
	}
	permanode := row.permanode
	described.ListRelatedHosts = func() (hosts []placement.HostKey) {
		related, _ := listRelatedTrees(s.index, key, permanode, maxExaminedRelatedCount)
		for heldCount := 0; len(related) > 0 && heldCount < maxRelatedCount; related = related[1:] {
			otherRow, _ := readRow(s.index, related[0])
			hostCount := len(hosts)
			for _, holding := range s.listHoldings(otherRow) {
				if holding.State == placement.Held {
					hosts = append(hosts, holding.Host)
				}
			}
			if len(hosts) > hostCount {
				heldCount++
			}
		}
		return hosts
	}
	return described
}

// listDevices returns the reachable hosts whose state accept selects.
func (s *snapshot) listDevices(holdings []placement.Holding, accept func(placement.State) bool) (devices []claim.DeviceID) {
	for _, holding := range holdings {
		if known := s.hosts[holding.Host]; accept(holding.State) && !known.IsUnreachable {
			devices = append(devices, known.log.ID)
		}
	}
	return devices
}
