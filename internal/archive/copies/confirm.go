package copies

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// A version that may still be in transit gets maxRetryCount more queries, retryDelay apart.
	maxRetryCount    = 3
	retryDelay       = 100 * time.Millisecond
	maxListedReasons = 8
)

// Confirmer counts the required copies on other devices, for one attempt to free content. It is for one goroutine.
type Confirmer struct {
	replicaQuery *replicaQuery
	project      claim.ProjectID
	cancelDigest blob.Ref
}

// NewConfirmer returns a confirmer that asks the project's keepers and hosts, and the followers that have an open link.
func (s *Service) NewConfirmer(project claim.ProjectID) *Confirmer {
	return &Confirmer{replicaQuery: s.newReplicaQuery(project, replicaQueryOptions{needsRequired: true}), project: project, cancelDigest: s.options.Catalog.ComputeCancelDigest(project)}
}

// CountStored returns, for up to MaxQueryVersions versions, how many other devices, each on a disk of its own, have a
// required copy in their index. It stops asking at target. The result only saves verifications that cannot succeed.
func (c *Confirmer) CountStored(ctx context.Context, versions []Version, target int) ([]int, error) {
	if len(versions) == 0 {
		return nil, nil
	}
	q := query{kind: queryStored, project: c.project, versions: versions}
	for retryCount := 0; ; retryCount++ {
		c.replicaQuery.hasSeen[StatusMissing], c.replicaQuery.hasSeen[StatusPinned] = false, false
		counts, err := c.countCopies(ctx, q, target)
		mayBeInTransit := (c.replicaQuery.hasSeen[StatusMissing] || c.replicaQuery.hasSeen[StatusPinned]) && len(c.replicaQuery.listUsableDevices(q)) >= target
		if err != nil || !mayBeInTransit || slices.Min(counts) >= target || retryCount == maxRetryCount {
			return counts, err
		}
		if err := timing.Sleep(ctx, retryDelay); err != nil {
			return nil, err
		}
	}
}

// CountVerified is CountStored for copies that the devices read from their media and hash now.
func (c *Confirmer) CountVerified(ctx context.Context, versions []Version, target int) ([]int, error) {
	return c.countCopies(ctx, query{kind: queryVerified, project: c.project, versions: versions}, target)
}

func (c *Confirmer) countCopies(ctx context.Context, q query, target int) ([]int, error) {
	if len(q.versions) == 0 {
		return nil, nil
	}
	counted := newTally(q)
	q.fingerprint = c.cancelDigest
	return counted.counts, c.replicaQuery.addCopies(ctx, q, counted, target)
}

// HasSeenIntent reports whether a device withheld a confirmation because it is trying to free the same bytes.
func (c *Confirmer) HasSeenIntent() bool { return c.replicaQuery.hasSeen[StatusEvicting] }

// DescribeReasons says why fewer than target devices have confirmed a version.
func (c *Confirmer) DescribeReasons(target int) string {
	var reasons []string
	for _, device := range c.replicaQuery.devices {
		if device.reason != "" && len(reasons) < maxListedReasons {
			reasons = append(reasons, fmt.Sprintf("%q %s", c.replicaQuery.service.getDeviceName(device.id), device.reason))
		}
	}
	if c.replicaQuery.keeperCount+c.replicaQuery.hostCount < target {
		reasons = append(reasons, "too few other devices keep the project")
	}
	return strings.Join(reasons, "; ")
}
