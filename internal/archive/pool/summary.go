package pool

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// A request counts the summary again once it is older than refreshAgePerProject for each project, within these bounds,
	// and waits for that up to summaryTimeout. After summaryMaxAge the old one is no longer shown.
	refreshAgePerProject = 100 * time.Millisecond
	minRefreshAge        = 2 * time.Second
	maxRefreshAge        = 30 * time.Second
	summaryTimeout       = 300 * time.Millisecond
	summaryMaxAge        = 2 * time.Minute
)

// summaryCache holds the last summary of the pooled projects.
type summaryCache struct {
	mutex     sync.Mutex
	summary   apitype.HealthSummary
	countTime time.Time
	// counted is nil unless a count runs, and is closed at its end.
	counted chan struct{}
}

func (c *summaryCache) isUsable(projectCount int) bool {
	return time.Since(c.countTime) <= summaryMaxAge && c.summary.ProjectCount == projectCount
}

// GetSummary returns the recent health of the projects in the pool, or nil if there are none. It returns promptly.
func (s *Service) GetSummary(ctx context.Context) *apitype.HealthSummary {
	return s.waitForSummary(ctx, summaryTimeout)
}

// waitForSummary waits up to firstTimeout for a count if it has no summary to show.
func (s *Service) waitForSummary(ctx context.Context, firstTimeout time.Duration) *apitype.HealthSummary {
	if len(s.options.Catalog.ListHosts()) == 0 {
		return nil
	}
	projects := slices.DeleteFunc(s.options.Catalog.ListProjects(), func(project catalog.Project) bool { return s.options.Catalog.GetPooledCopyCount(project.ID) == 0 })
	if len(projects) == 0 {
		return nil
	}
	c := &s.summary
	c.mutex.Lock()
	var timeout time.Duration
	if c.counted == nil && time.Since(c.countTime) > min(max(minRefreshAge, time.Duration(len(projects))*refreshAgePerProject), maxRefreshAge) {
		counted := make(chan struct{})
		c.counted, timeout = counted, summaryTimeout
		s.tasks.Go(func() {
			defer close(counted)
			summary := s.countSummary(s.tasks.Context(), projects)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.summary, c.countTime, c.counted = summary, time.Now(), nil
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
		return &apitype.HealthSummary{State: apitype.HealthUnknown, ProjectCount: len(projects), UnknownProjectCount: len(projects)}
	}
	return new(c.summary)
}

// countSummary takes the summary of a host of all projects, if there are more than one round of requests can count.
func (s *Service) countSummary(ctx context.Context, projects []catalog.Project) apitype.HealthSummary {
	var devices []claim.DeviceID
	for _, listed := range s.options.Catalog.ListHosts() {
		if !slices.ContainsFunc(projects, func(project catalog.Project) bool { return !listed.Served.Contains(project.Name) }) {
			devices = append(devices, listed.ID)
		}
	}
	if len(projects) > healthConcurrency && len(devices) > 0 && !slices.Contains(devices, s.self) {
		askCtx, cancel := context.WithTimeout(ctx, recordsTimeout)
		defer cancel()
		var summary apitype.HealthSummary
		response, err := s.askAny(askCtx, s.orderByLink(devices), []byte{requestSummary})
		if err == nil && json.Unmarshal(response, &summary) == nil {
			return summary
		}
	}
	return s.collectHealth(ctx, projects, healthQuery{isSummary: true}).HealthSummary
}
