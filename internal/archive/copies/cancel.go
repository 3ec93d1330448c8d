package copies

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A device that lacks the cancel of a purge may still delete the purged versions, so its confirmation must not count for
// a device that has the cancel. A Confirmer therefore sends the digest of the canceled purges, which the other device must share.

// waitForCancels returns errcode.CatchingUp unless this device has the canceled purges of q before ctx ends.
func (s *Service) waitForCancels(ctx context.Context, q query) error {
	if q.kind == queryProject || q.fingerprint.IsZero() {
		return nil
	}
	if timing.PollUntil(ctx, retryDelay, retryDelay, func() bool { return s.options.Catalog.ComputeCancelDigest(q.project) == q.fingerprint }) != nil {
		return errcode.CatchingUp
	}
	return nil
}

// CheckCancels returns errcode.Conflict if a purge was canceled since the confirmer was created, which voids its
// confirmations. Call it just before acting on them.
func (c *Confirmer) CheckCancels() error {
	if c.replicaQuery.service.options.Catalog.ComputeCancelDigest(c.project) != c.cancelDigest {
		return errcode.Conflict.Errorf("nothing was removed, because a purge was canceled during the confirmation; repeat the command")
	}
	return nil
}

// CountHolders returns for each of versions the number of devices, this one included, that have a required copy. It stops asking at target.
func (s *Service) CountHolders(ctx context.Context, project claim.ProjectID, versions []Version, target int, needsVerification bool) (counts []int, err error) {
	devices, q := s.newReplicaQuery(project, replicaQueryOptions{needsRequired: true}), query{kind: queryStored, project: project}
	if needsVerification {
		q.kind = queryVerified
	}
	for q.versions = range slices.Chunk(versions, MaxQueryVersions) {
		page, err := devices.countCopies(ctx, &holder{id: s.options.Self}, q, target)
		if err != nil {
			return nil, err
		}
		counts = append(counts, page...)
	}
	return counts, nil
}
