package check

import (
	"cmp"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// project is the part of a history that concerns one project.
type project struct {
	*checker
	name                 string
	keepers, subscribers []int
	// views and writes are ordered by Start. writes are the views that may have written a claim.
	views, writes []*view
	// writesByClaim has the writes whose claim is known.
	writesByClaim map[string]*view
	// imports are the moves from other projects that may have taken effect. No response names their claims here.
	imports []*view
	// disks lists the successive disks of each peer.
	disks map[int][]*disk
	// finalStates has the last observation of each peer that runs at the end.
	finalStates map[int]*history.Observation
	paths       pathIndex
}

func (c *checker) buildProjects() map[string]*project {
	projects, subscribers := map[string]*project{}, c.history.ListSubscribers()
	getProject := func(name string) *project {
		if projects[name] == nil {
			projects[name] = &project{
				checker: c, name: name, keepers: subscribers[name].Keepers,
				subscribers:   slices.Concat(subscribers[name].Keepers, subscribers[name].Followers),
				writesByClaim: map[string]*view{}, disks: map[int][]*disk{}, finalStates: map[int]*history.Observation{},
			}
		}
		return projects[name]
	}
	for _, request := range c.history.Requests {
		if added := getProject(request.Project).addView(request); added.isWrite() && added.isExport() {
			target := getProject(request.DestinationProject)
			target.imports = append(target.imports, added)
		}
	}
	for _, observation := range c.history.Observations {
		if !c.faults.finalState.IsDown(observation.Peer) {
			getProject(observation.Name).finalStates[observation.Peer] = observation
		}
	}
	for _, p := range projects {
		maps.DeleteFunc(p.writesByClaim, func(_ string, write *view) bool { return !write.hasClaim })
		p.createDisks()
	}
	c.recordEvents(projects)
	return projects
}

func (p *project) addView(request *history.Request) *view {
	added := &view{
		Request: request, path: normalizePath(request.Path), destination: normalizePath(request.Destination), writeIndex: -1,
		earliest: request.Start.Add(-p.faults.skew), latest: request.End, partition: p.faults.findPartition(request.Start),
	}
	p.views = append(p.views, added)
	isUncertain := request.Outcome == history.OutcomeIndeterminate || request.Code == apitype.CodeInternal || request.Code == apitype.CodeDiskFull
	first, isRepeated := p.writesByClaim[request.Claim]
	// A put of the listed bytes writes nothing and names the existing claim.
	if !request.Operation.IsMutation() || !isUncertain && request.Claim == "" || isRepeated && first.End <= added.earliest {
		return added
	}
	added.writeIndex = len(p.writes)
	p.writes = append(p.writes, added)
	switch {
	case isUncertain:
		added.latest = max(request.End, p.faults.findProcessEnd(request.Peer, request.Start))
	case isRepeated:
		first.hasClaim = false // Either request may be the author.
	default:
		added.hasClaim, p.writesByClaim[request.Claim] = true, added
	}
	return added
}

// recordEvents enters the "applied" and "readable" events into the disks of their peers.
func (c *checker) recordEvents(projects map[string]*project) {
	writes, owners := make([]*view, len(c.history.Claims)), make([]*project, len(c.history.Claims))
	for _, p := range projects {
		for claim, write := range p.writesByClaim {
			if id, ok := c.history.ClaimIDs[claim]; ok {
				writes[id], owners[id] = write, p
			}
		}
	}
	for _, batch := range c.history.Events {
		for index, id := range batch.ClaimIDs {
			if writes[id] == nil {
				continue
			}
			at := batch.Base + batch.Offsets[index]
			known := &owners[id].findDisk(batch.Peer, at).evidence[writes[id].writeIndex]
			known.held.lowerTo(at)
			if batch.Type == apitype.EventApplied {
				known.applied.lowerTo(at)
			} else {
				known.complete.lowerTo(at)
			}
		}
	}
}

// isExport reports whether the request is a move to another project.
func (v *view) isExport() bool {
	return v.Operation == schedule.Move && cmp.Or(v.DestinationProject, v.Project) != v.Project
}
