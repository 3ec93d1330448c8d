package pool

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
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
	// chosen is the result of listChosenProjects for chosenKey. Most catalog claims of a large pool do not change it.
	chosen    catalog.ProjectSet
	chosenKey choiceKey
	// settingRevision counts the catalog's changes, except the subscriptions and offers of other devices.
	settingRevision atomic.Uint64
}

type choiceKey struct {
	offerTime       time.Time
	projectCount    int
	settingRevision uint64
}

// recordChanges counts the claims of self, so that a host does not join a group again by an older choice than that by
// which it has departed.
func (g *groupRequests) recordChanges(self claim.DeviceID, changes []catalog.Change) {
	isRelevant := func(change catalog.Change) bool {
		return change.Kind != catalog.SubscriptionChanged || change.Device == self
	}
	if slices.ContainsFunc(changes, isRelevant) {
		g.settingRevision.Add(1)
	}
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

// recordOffersLocked notes whether pool differs from that of the previous call.
func (g *groupRequests) recordOffersLocked(pool []catalog.Host, quietTime time.Duration) {
	offers, now := make(map[claim.DeviceID]catalog.ProjectSet, len(pool)), time.Now()
	for _, listed := range pool {
		offers[listed.ID] = listed.Accepted
	}
	if maps.EqualFunc(offers, g.offers, catalog.ProjectSet.Equal) {
		return
	}
	if now.Sub(g.changeTime) > quietTime || now.Sub(g.waitTime) > 2*maxQuietWait {
		g.waitTime = now
	}
	g.offers, g.changeTime = offers, now
}

// listChosenProjects returns the projects for whose groups this host is chosen, or how much longer it has to wait for
// further offers.
func (s *Service) listChosenProjects() (chosen catalog.ProjectSet, delay time.Duration) {
	g, known := &s.groups, s.options.Catalog
	g.mutex.Lock()
	defer g.mutex.Unlock()
	settingRevision, pool, projects := g.settingRevision.Load(), known.ListHosts(), known.ListProjects()
	deviceCount, _ := known.CountEntries()
	quietTime := time.Duration(deviceCount) * quietTimePerDevice
	g.recordOffersLocked(pool, quietTime)
	hosting, isUngrouped := known.GetHosting(s.self), len(pool) <= placement.MaxUngroupedCount
	if isUngrouped && (deviceCount <= placement.MaxUngroupedCount || hosting.Served.Includes(hosting.Accepted)) {
		return s.excludeEndedProjects(hosting.Accepted, projects), 0
	}
	if delay = min(quietTime-time.Since(g.changeTime), maxQuietWait-time.Since(g.waitTime)); delay > 0 {
		return chosen, delay
	}
	if isUngrouped {
		return s.excludeEndedProjects(hosting.Accepted, projects), 0
	}
	if key := (choiceKey{g.changeTime, len(projects), settingRevision}); key != g.chosenKey {
		isChosen := func(item applicant) bool { return item.ID == s.self && item.isChosen }
		for _, project := range projects {
			if slices.ContainsFunc(s.options.listApplicants(project, pool), isChosen) && known.GetPooledCopyCount(project.ID) > 0 {
				chosen.Names = append(chosen.Names, project.Name)
			}
		}
		g.chosen, g.chosenKey = chosen, key
	}
	return g.chosen, 0
}

func (s *Service) hasJoinedGroups() bool {
	chosen, delay := s.listChosenProjects()
	return delay == 0 && s.options.Catalog.GetHosting(s.self).Served.Includes(chosen)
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
	served, delay := s.listChosenProjects()
	hosting, projects := known.GetHosting(s.self), known.ListProjects()
	hasStoppedTaking := hosting.Accepted.Includes(hosting.Served) || (h != nil && h.hasStoppedTaking(hosting))
	if !isProjectReady(s.options.Engine, known.ProjectID()) || !hasStoppedTaking {
		return failureDelay, nil
	}
	var departing catalog.ProjectSet
	if h != nil {
		departing = *h.departing.Load()
	}
	if served.IsAll && !departing.IsEmpty() {
		served = catalog.ProjectSet{} // The next call serves all again, once the planner has forgotten its departures.
	}
	served = served.Union(s.groups.takeAsked())
	served.Names = slices.DeleteFunc(served.Names, departing.Contains)
	for index := 0; index < len(projects) && !served.IsAll; index++ {
		project := projects[index]
		isStaying := project.IsHosted && !departing.Contains(project.Name) && hosting.Accepted.Contains(project.Name)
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

// scheduleDrop repeats a drop that too few devices have confirmed, after which the device follows the project.
func (s *Service) scheduleDrop(id claim.ProjectID, subscriptionTime time.Time, delay time.Duration) {
	s.tasks.RunAfter(delay, func() {
		s.hostingMutex.Lock()
		defer s.hostingMutex.Unlock()
		if err := s.options.Retention.DropUnlessRequested(s.tasks.Context(), id, subscriptionTime); err != nil {
			s.scheduleDrop(id, subscriptionTime, min(2*delay, maxAskDelay))
		}
	})
}
