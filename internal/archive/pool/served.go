package pool

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// A host joins the groups for which it is chosen once no offer has changed for quietTimePerDevice for each device, but
	// waits at most maxQuietWait. Hosts that join together would otherwise each find themselves chosen for everything.
	quietTimePerDevice = 5 * time.Millisecond
	maxQuietWait       = 30 * time.Second
)

// groupRequests holds the reasons to join groups that the catalog does not show. It is safe for concurrent use.
type groupRequests struct {
	mutex sync.Mutex
	// asked has the projects whose groups this host has agreed to join.
	asked catalog.ProjectSet
	// offers has what each host accepts, which last changed at changeTime. waitTime is when the present wait began.
	offers               map[claim.DeviceID]catalog.ProjectSet
	changeTime, waitTime time.Time
}

func (g *groupRequests) addAsked(name string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.asked = g.asked.Union(catalog.ProjectSet{Names: []string{name}})
}

func (g *groupRequests) takeAsked() (asked catalog.ProjectSet) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	asked, g.asked = g.asked, catalog.ProjectSet{}
	return asked
}

// getQuietDelay returns how much longer a join has to wait for further offers.
func (g *groupRequests) getQuietDelay(pool []catalog.Host, deviceCount int) time.Duration {
	offers := make(map[claim.DeviceID]catalog.ProjectSet, len(pool))
	for _, listed := range pool {
		offers[listed.ID] = listed.Accepted
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	quietTime, now := time.Duration(deviceCount)*quietTimePerDevice, time.Now()
	if !maps.EqualFunc(offers, g.offers, catalog.ProjectSet.Equal) {
		if now.Sub(g.changeTime) > quietTime || now.Sub(g.waitTime) > 2*maxQuietWait {
			g.waitTime = now
		}
		g.offers, g.changeTime = offers, now
	}
	if deviceCount <= placement.MaxUngroupedCount {
		return 0
	}
	return max(0, min(quietTime-now.Sub(g.changeTime), maxQuietWait-now.Sub(g.waitTime)))
}

// listChosenProjects returns the projects for whose groups this host is chosen.
func (s *Service) listChosenProjects(hosting catalog.Hosting, pool []catalog.Host, projects []catalog.Project) (chosen catalog.ProjectSet) {
	if len(pool) <= placement.MaxUngroupedCount {
		return hosting.Accepted
	}
	for _, project := range projects {
		isChosen := func(item applicant) bool { return item.ID == s.self && item.isChosen }
		if s.options.Catalog.GetPooledCopyCount(project.ID) > 0 && slices.ContainsFunc(s.options.listApplicants(project, pool), isChosen) {
			chosen.Names = append(chosen.Names, project.Name)
		}
	}
	return chosen
}

func (s *Service) hasJoinedGroups() bool {
	known := s.options.Catalog
	hosting := known.GetHosting(s.self)
	return hosting.Served.Includes(s.listChosenProjects(hosting, known.ListHosts(), known.ListProjects()))
}

// settleHosting makes this device serve the projects whose groups need it, and those of which it holds copies. It drops
// those that it followed only as a host and has no pins in. It returns when to call it again, or 0.
func (s *Service) settleHosting(ctx context.Context) (delay time.Duration, err error) {
	s.hostingMutex.Lock()
	defer s.hostingMutex.Unlock()
	known, h := s.options.Catalog, s.host.Load()
	if !known.IsMember(s.self) || s.options.Store.IsReadOnly() {
		return 0, nil
	}
	hosting, pool, projects := known.GetHosting(s.self), known.ListHosts(), known.ListProjects()
	deviceCount, _ := known.CountEntries()
	delay = s.groups.getQuietDelay(pool, deviceCount)
	hasStoppedTaking := hosting.Accepted.Includes(hosting.Served) || (h != nil && h.hasStoppedTaking(hosting))
	if !isProjectReady(s.options.Engine, known.ProjectID()) || !hasStoppedTaking {
		return failureDelay, nil
	}
	var departing, served catalog.ProjectSet
	if h != nil {
		departing = *h.departing.Load()
	}
	if delay == 0 {
		served = s.listChosenProjects(hosting, pool, projects)
	}
	if len(pool) <= placement.MaxUngroupedCount && hosting.Served.Includes(hosting.Accepted) {
		served = hosting.Accepted
	}
	if served.IsAll && !departing.IsEmpty() {
		served = catalog.ProjectSet{} // The next call serves all again, once the planner has forgotten its departures.
	}
	served = served.Union(s.groups.takeAsked())
	served.Names = slices.DeleteFunc(served.Names, departing.Contains)
	for index := 0; index < len(projects) && !served.IsAll; index++ {
		project := projects[index]
		isStaying := project.IsHosted && !departing.Contains(project.Name) && isAccepting(known, s.self, hosting, project)
		if !isStaying {
			// A restore can bring back the copies of a project that is not served.
			if isStaying, err = s.options.hasPooledTrees(project.ID); err != nil {
				return 0, err
			}
		}
		if isStaying {
			served.Names = append(served.Names, project.Name)
		}
	}
	if served = served.Union(catalog.ProjectSet{}); served.Equal(hosting.Served) {
		return delay, nil
	}
	hosting.Served = served
	return delay, s.replaceServed(ctx, hosting, projects)
}

// replaceServed commits hosting, and drops the projects that this device no longer follows.
func (s *Service) replaceServed(ctx context.Context, hosting catalog.Hosting, projects []catalog.Project) error {
	var dropped []catalog.Project
	for _, project := range projects {
		if !project.IsHosted || hosting.Served.Contains(project.Name) {
			continue
		}
		// A hold ends before its tree is freed, and stopping the host would cancel that.
		if s.options.Retention.WaitForReleases(); project.OwnMode != catalog.ModeNone {
			continue
		}
		if isPinned, err := s.options.Retention.FollowIfPinned(ctx, project); err != nil {
			return err
		} else if !isPinned {
			dropped = append(dropped, project)
		}
	}
	if err := s.commitHosting(ctx, hosting); err != nil {
		return err
	}
	for _, project := range dropped {
		_, err := s.options.Retention.DropProject(ctx, project.ID)
		switch {
		case err == nil:
		case hosting.Accepted.Contains(project.Name):
			s.options.Logger.Warn("this host follows a project whose group it has left, until it can drop it", "project", project.Name, "error", err)
			s.scheduleDrop(project.ID, s.options.Now().Add(failureDelay), failureDelay)
		default:
			s.dropNotices = append(s.dropNotices, fmt.Sprintf("this device still follows project %q, which it could not drop: %v", project.Name, err))
		}
	}
	return nil
}

// scheduleDrop repeats a drop that too few devices have confirmed, after which the device follows the project. A
// subscription after subscriptionTime, or a pin, is the user's and stays.
func (s *Service) scheduleDrop(id claim.ProjectID, subscriptionTime time.Time, delay time.Duration) {
	s.tasks.RunAfter(delay, func() {
		s.hostingMutex.Lock()
		defer s.hostingMutex.Unlock()
		ctx := s.tasks.Context()
		project, _ := s.options.Catalog.GetProject(id)
		if project.OwnMode == catalog.ModeKeep || s.options.Catalog.IsSubscriptionAfter(id, subscriptionTime) {
			return
		}
		isPinned, err := s.options.Retention.FollowIfPinned(ctx, project)
		if !isPinned && err == nil {
			_, err = s.options.Retention.DropProject(ctx, id)
		}
		if err != nil {
			s.scheduleDrop(id, subscriptionTime, min(2*delay, maxAskDelay))
		}
	})
}
