package pool

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// snapshot is the hosts at one moment, and each group as it is at its first use. It is for one goroutine.
type snapshot struct {
	ledger   *ledger
	revision uint64
	hosts    map[placement.HostKey]*snapshotHost
	groups   map[claim.ProjectID]*snapshotGroup
}

type snapshotHost struct {
	placement.Host
	state hostState
}

type snapshotGroup struct {
	view *placement.View
	logs map[placement.HostKey]holdingLog
}

// takeSnapshot treats the devices in excluded as absent.
func (h *host) takeSnapshot(excluded []claim.DeviceID) *snapshot {
	l := h.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s := &snapshot{
		ledger: l, revision: l.revision,
		hosts: make(map[placement.HostKey]*snapshotHost, len(l.hosts)), groups: map[claim.ProjectID]*snapshotGroup{},
	}
	for key, state := range l.hosts {
		s.hosts[key] = &snapshotHost{state: *state, Host: placement.Host{
			Key: key, Member: state.MemberName, CapacityBytes: state.CapacityBytes, RoomBytes: min(state.roomBytes, state.CapacityBytes),
			IsAbsent: state.isAbsent(h.options.RepairAfter) || slices.Contains(excluded, state.ID), IsUnreachable: state.isUnreachable,
			Link: state.link, Disks: state.disks,
		}}
	}
	return s
}

// getGroup returns a group without hosts for a project that is not served.
func (s *snapshot) getGroup(id claim.ProjectID) *snapshotGroup {
	if known := s.groups[id]; known != nil {
		return known
	}
	s.ledger.mutex.Lock()
	defer s.ledger.mutex.Unlock()
	project := s.ledger.projects[computeProjectKey(id)]
	if project == nil {
		project = &projectState{}
	}
	roles, logs := make([]placement.Role, 0, len(project.logs)), make(map[placement.HostKey]holdingLog, len(project.logs))
	for key, log := range project.logs {
		if known := s.hosts[key]; known != nil {
			logs[key], roles = *log, append(roles, placement.Role{
				Host: &known.Host, IsLeaving: project.isLeaving[key], IsPaused: log.flags.has(flagPaused), IsSurplus: log.flags.has(flagSurplus),
			})
		}
	}
	view := placement.NewView(project.copyCount, roles)
	if s.ledger.poolSize > placement.MaxUngroupedCount {
		view.SmallTreeKey = uint64(computeProjectKey(id))
	}
	s.groups[id] = &snapshotGroup{view, logs}
	return s.groups[id]
}

func (s *snapshot) getView(id claim.ProjectID) *placement.View { return s.getGroup(id).view }

// buildClassifier returns the classifier that agrees with the view of a project.
func (s *snapshot) buildClassifier(id claim.ProjectID) classifier {
	known, self := s.getGroup(id), s.ledger.self
	own, _ := known.view.FindRole(self)
	c := classifier{
		Coverage:  known.view.GetCoverage(func(key placement.HostKey) bool { return known.logs[key].hasEntries }),
		isLeaving: own.IsLeaving, minGenerations: map[placement.HostKey]uint64{self: known.logs[self].completeGeneration},
	}
	for key := range c.Holders {
		c.minGenerations[key] = known.logs[key].completeGeneration
	}
	return c
}

// listHoldings leaves out those of former hosts and of replaced snapshots.
func (s *snapshot) listHoldings(project claim.ProjectID, row treeRow) []placement.Holding {
	holdings, logs := make([]placement.Holding, 0, len(row.holdings)), s.getGroup(project).logs
	for _, holding := range row.holdings {
		if log, isKnown := logs[holding.Host]; isKnown && holding.generation >= log.completeGeneration {
			holdings = append(holdings, holding.Holding)
		}
	}
	return holdings
}

// describeTree returns a row as the input of placement. An index error costs only the preference for related hosts.
func (s *snapshot) describeTree(key treeKey, row treeRow) placement.Tree {
	described := placement.Tree{Permanode: row.permanode, Size: row.root.Size, Holdings: s.listHoldings(key.project, row)}
	if !row.hasRelated {
		return described
	}
	permanode := row.permanode
	described.ListRelatedHosts = func() (hosts []placement.HostKey) {
		related, _ := listRelatedTrees(s.ledger.index, key, permanode, maxExaminedRelatedCount)
		for heldCount := 0; len(related) > 0 && heldCount < maxRelatedCount; related = related[1:] {
			otherRow, _ := readRow(s.ledger.index, related[0])
			hostCount := len(hosts)
			for _, holding := range s.listHoldings(key.project, otherRow) {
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
			devices = append(devices, known.state.ID)
		}
	}
	return devices
}
