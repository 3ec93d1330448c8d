package pool

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A device counts up to healthConcurrency projects itself. With more, it takes the summary of any host. A host takes that
// of a collector, which is one of the first hosts by id, so that usually one host asks the groups for the whole mesh.

const (
	// A request counts the summary again once it is older than refreshAgePerProject for each project, within these bounds,
	// and waits for that up to summaryTimeout. After summaryMaxAge the old one is no longer shown.
	refreshAgePerProject = 100 * time.Millisecond
	minRefreshAge        = 2 * time.Second
	maxRefreshAge        = 30 * time.Second
	summaryTimeout       = 300 * time.Millisecond
	summaryMaxAge        = 2 * time.Minute
	collectorCount       = 3
)

// agedSummary is the response to requestSummary.
type agedSummary struct {
	apitype.HealthSummary
	// Age is the time since a device counted it.
	Age time.Duration
}

// summaryCache holds the last summary of the pooled projects.
type summaryCache struct {
	mutex   sync.Mutex
	summary apitype.HealthSummary
	// countTime is when some device counted summary, and refreshTime when this one got it.
	countTime, refreshTime time.Time
	// counted is nil unless a count runs, and is closed at its end.
	counted chan struct{}
}

func (c *summaryCache) isUsable(projectCount int) bool {
	return time.Since(c.countTime) <= summaryMaxAge && c.summary.ProjectCount == projectCount
}

// summaryCaches separates the projects of which other devices may get a summary from those that each device counts itself.
type summaryCaches struct{ open, private summaryCache }

// listPooledProjects returns the projects in the pool in which this device has a role. For a guest, all count as private.
func (s *Service) listPooledProjects() (open, private []catalog.Project) {
	known := s.options.Catalog
	if len(known.ListHosts()) == 0 {
		return nil, nil
	}
	self, _ := known.GetDevice(s.self)
	for _, project := range known.ListProjects() {
		switch {
		case project.Role == catalog.RoleNone || known.GetPooledCopyCount(project.ID) == 0:
		case project.IsPrivate || self.IsGuest:
			private = append(private, project)
		default:
			open = append(open, project)
		}
	}
	return open, private
}

// GetSummary returns the recent health of the projects in the pool, or nil if there are none. It returns promptly.
func (s *Service) GetSummary(ctx context.Context) *apitype.HealthSummary {
	open, private := s.listPooledProjects()
	if len(open)+len(private) == 0 {
		return nil
	}
	var sum, added apitype.HealthSummary
	var counts sync.WaitGroup
	counts.Go(func() {
		added = s.waitForSummary(ctx, &s.summaries.private, private, summaryTimeout, summaryTimeout).HealthSummary
	})
	sum = s.waitForSummary(ctx, &s.summaries.open, open, summaryTimeout, summaryTimeout).HealthSummary
	counts.Wait()
	sum.ProjectCount += added.ProjectCount
	sum.ShortProjectCount += added.ShortProjectCount
	sum.UnknownProjectCount += added.UnknownProjectCount
	sum.ShortCount += added.ShortCount
	sum.NoCopyCount += added.NoCopyCount
	sum.MissingBytes += added.MissingBytes
	sum.State = selectState(sum)
	return &sum
}

func selectState(summary apitype.HealthSummary) apitype.HealthState {
	switch {
	case summary.ShortProjectCount > 0:
		return apitype.HealthShort
	case summary.UnknownProjectCount > 0:
		return apitype.HealthUnknown
	}
	return apitype.HealthHealthy
}

// answerSummary does not wait for a refresh, since each status command of the mesh would then take as long as a count.
func (s *Service) answerSummary(ctx context.Context, remote claim.DeviceID) ([]byte, error) {
	if asker, _ := s.options.Catalog.GetDevice(remote); asker.IsGuest {
		return nil, errcode.Forbidden.Errorf("a guest gets no summary of all projects")
	}
	open, _ := s.listPooledProjects()
	return json.Marshal(s.waitForSummary(ctx, &s.summaries.open, open, recordsTimeout, 0))
}

// waitForSummary waits up to firstTimeout for a count if c has no summary to show, and otherwise up to refreshTimeout
// for a count that it starts.
func (s *Service) waitForSummary(ctx context.Context, c *summaryCache, projects []catalog.Project, firstTimeout, refreshTimeout time.Duration) agedSummary {
	if len(projects) == 0 {
		return agedSummary{}
	}
	c.mutex.Lock()
	var timeout time.Duration
	if c.counted == nil && time.Since(c.refreshTime) > min(max(minRefreshAge, time.Duration(len(projects))*refreshAgePerProject), maxRefreshAge) {
		counted := make(chan struct{})
		c.counted, timeout = counted, refreshTimeout
		s.tasks.Go(func() {
			defer close(counted)
			aged := s.countSummary(s.tasks.Context(), projects, c == &s.summaries.open)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.summary, c.countTime, c.refreshTime, c.counted = aged.HealthSummary, time.Now().Add(-max(0, aged.Age)), time.Now(), nil
		})
	}
	if !c.isUsable(len(projects)) {
		timeout = firstTimeout
	}
	if counted := c.counted; counted != nil && timeout > 0 {
		c.mutex.Unlock()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		waitForSignal(ctx, counted)
		c.mutex.Lock()
	}
	defer c.mutex.Unlock()
	if !c.isUsable(len(projects)) {
		return agedSummary{HealthSummary: newUnknownSummary(len(projects))}
	}
	return agedSummary{c.summary, time.Since(c.countTime)}
}

func newUnknownSummary(projectCount int) apitype.HealthSummary {
	return apitype.HealthSummary{State: apitype.HealthUnknown, ProjectCount: projectCount, UnknownProjectCount: projectCount}
}

func (s *Service) countSummary(ctx context.Context, projects []catalog.Project, areOpen bool) agedSummary {
	var devices []claim.DeviceID
	for _, listed := range s.options.Catalog.ListHosts() {
		devices = append(devices, listed.ID)
	}
	ownIndex := slices.Index(devices, s.self)
	if ownIndex >= 0 {
		devices = devices[:min(ownIndex, collectorCount)]
	} else {
		devices = s.orderByLink(devices)
	}
	if areOpen && len(projects) > healthConcurrency && len(devices) > 0 {
		askCtx, cancel := context.WithTimeout(ctx, recordsTimeout)
		defer cancel()
		var aged agedSummary
		response, err := s.askAny(askCtx, devices, []byte{requestSummary})
		if err == nil && json.Unmarshal(response, &aged) == nil {
			return aged
		}
		if ownIndex < 0 {
			return agedSummary{HealthSummary: newUnknownSummary(len(projects))} // Asking each group would only add to the load.
		}
	}
	return agedSummary{HealthSummary: s.collectHealth(ctx, projects, healthQuery{isSummary: true}).HealthSummary}
}
