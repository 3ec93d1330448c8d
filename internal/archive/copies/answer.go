package copies

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// readinessTimeout is how long a query waits for a project that is reconciling after a start.
const readinessTimeout = 3 * time.Second

func (s *Service) handleCall(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	if len(request) == 0 {
		return nil, nil
	}
	decoded, err := decodeQuery(request)
	if err != nil {
		return nil, errcode.Invalid.Errorf("copies query: %w", err)
	}
	if err := s.checkAccess(ctx, remote, decoded); err != nil {
		return nil, err
	}
	if !s.isSubscribed(decoded.project) {
		return nil, errcode.NotSubscribed
	}
	readyCtx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if err := s.options.Syncer.WaitUntilReady(readyCtx, decoded.project); err != nil {
		return nil, errcode.CatchingUp
	}
	if err := s.waitForCancels(readyCtx, decoded); err != nil {
		return nil, err
	}
	if decoded.kind == queryVerified {
		if err := s.verifications.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.verifications.Release(1)
	}
	response, err := s.answerQuery(ctx, decoded)
	if err == nil && s.options.Catalog.GetRole(remote, decoded.project) == catalog.RoleNone {
		err = s.markErased(decoded, response.statuses)
	}
	// A drop that has finished during the query has no intent any more, and is removing the claims.
	if !s.isSubscribed(decoded.project) {
		return nil, errcode.NotSubscribed
	}
	return response.encode(), err
}

// checkAccess also admits a device whose access has ended to queries about versions. Those name a claim, which it cannot guess.
func (s *Service) checkAccess(ctx context.Context, remote claim.DeviceID, q query) error {
	err := s.options.Catalog.WaitForAccess(ctx, remote, q.project)
	namesClaims := q.kind != queryProject && q.kind != querySource
	if errors.Is(err, errcode.Forbidden) && namesClaims && s.options.Catalog.HasEverHadRole(remote, q.project, catalog.RoleRead) {
		return nil
	}
	return err
}

// markErased sets statuses, which are those of the versions of q, to StatusErased where that applies.
func (s *Service) markErased(q query, statuses []Status) error {
	for index, item := range q.versions {
		version := completeness.Version{Root: item.Root, Permanode: item.Permanode, Claim: item.Claim}
		isErased, err := s.options.Holdings.IsErased(q.project, version, false)
		isErasedMove, moveErr := s.options.Holdings.IsErased(q.project, version, true)
		if err := errors.Join(err, moveErr); err != nil {
			return err
		}
		if (isErased || isErasedMove) && !statuses[index].isCopy() {
			statuses[index] = StatusErased
		}
	}
	return nil
}

// answerQuery reads the incarnation first, so a verification is never attributed to a later one.
func (s *Service) answerQuery(ctx context.Context, q query) (response answer, err error) {
	response.incarnation = s.options.CatchUp.Incarnation()
	response.disks = s.options.GetDiskIdentity()
	response.statuses, err = s.computeStatuses(ctx, q)
	response.disks = response.disks.Union(s.options.GetDiskIdentity()) // A disk may have returned meanwhile.
	return response, err
}

func (s *Service) computeStatuses(ctx context.Context, q query) ([]Status, error) {
	if err := s.options.Content.CheckPacks(); err != nil {
		return nil, err
	}
	if q.kind == queryProject {
		status, err := s.checkProject(q)
		return []Status{status}, err
	}
	if q.kind == querySource {
		return s.lookUpSources(q)
	}
	statuses, err := s.lookUpVersions(ctx, q)
	if q.kind != queryVerified || err != nil {
		return statuses, err
	}
	isIntact, err := s.verifyCopies(ctx, q, statuses)
	if err != nil {
		return nil, err
	}
	// An eviction or a change of the subscription may have begun during the verification.
	current, err := s.lookUpVersions(ctx, q)
	for index, status := range current {
		switch {
		case !status.isCopy():
		case !statuses[index].isCopy(): // It was not verified, so the earlier status gives the cause.
			current[index] = statuses[index]
		case !isIntact[index]:
			current[index] = StatusMissing
		}
	}
	return current, err
}

func (s *Service) lookUpSources(q query) ([]Status, error) {
	areComplete, err := s.options.Content.AreComplete(q.project, listRoots(q.versions))
	statuses := make([]Status, len(q.versions))
	for index, isComplete := range areComplete {
		if isComplete {
			statuses[index] = StatusPinned
		}
	}
	return statuses, err
}

// lookUpVersions answers from the index. One claim can reference thousands of the versions, so it reads each claim once.
func (s *Service) lookUpVersions(ctx context.Context, q query) ([]Status, error) {
	indexesByClaim := map[blob.Ref][]int{}
	for index, item := range q.versions {
		indexesByClaim[item.Claim] = append(indexesByClaim[item.Claim], index)
	}
	statuses := make([]Status, len(q.versions))
	for claimRef, indexes := range indexesByClaim {
		if err := errors.Join(s.lookUpClaim(q, claimRef, indexes, statuses), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}

// readIndexedClaim returns nil unless the claim is intact and indexed in project.
func (s *Service) readIndexedClaim(project claim.ProjectID, claimRef blob.Ref) (*claim.Claim, error) {
	stored, err := s.options.Replica.ReadClaim(claimRef)
	if errors.Is(err, errcode.NotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if isIndexed, err := s.options.Replica.HasClaim(project, stored.Rank()); !isIndexed {
		return nil, err
	}
	return stored, nil
}

// lookUpClaim sets statuses, which start as StatusMissing, at the indexes of the versions of one claim.
func (s *Service) lookUpClaim(q query, claimRef blob.Ref, indexes []int, statuses []Status) error {
	source, err := s.readIndexedClaim(q.project, claimRef)
	if source == nil {
		return err
	}
	versions := make([]Version, len(indexes))
	for position, index := range indexes {
		versions[position] = q.versions[index]
	}
	classes, err := s.options.Holdings.ClassifyVersions(source, versions)
	if err != nil {
		return err
	}
	var heldIndexes []int
	var heldRoots []tree.Root
	for position, index := range indexes {
		if statuses[index] = classes[position]; statuses[index].isCopy() {
			heldIndexes, heldRoots = append(heldIndexes, index), append(heldRoots, versions[position].Root)
		}
	}
	areComplete, err := s.options.Content.AreComplete(q.project, heldRoots)
	for position, isComplete := range areComplete {
		switch {
		case isComplete:
		case s.options.Holdings.IsWaitingForSpace(q.project, heldRoots[position]):
			statuses[heldIndexes[position]] = StatusDiskFull
		default:
			statuses[heldIndexes[position]] = StatusMissing
		}
	}
	return err
}

// verifyCopies reads the trees and claims of the copies among statuses from the medium, each blob once.
func (s *Service) verifyCopies(ctx context.Context, q query, statuses []Status) (isIntact []bool, err error) {
	// A claim is one blob, so it is verified like a chunk.
	listBlobs := func(item Version) []tree.Root { return []tree.Root{{Ref: item.Claim}, item.Root} }
	isTreeIntact := map[tree.Root]bool{}
	for index, item := range q.versions {
		if statuses[index].isCopy() {
			for _, root := range listBlobs(item) {
				isTreeIntact[root] = false
			}
		}
	}
	roots := slices.Collect(maps.Keys(isTreeIntact))
	results, err := s.options.Content.GetTrees(q.project).VerifyOnMedium(ctx, roots)
	for position, result := range results {
		isTreeIntact[roots[position]] = result
	}
	isIntact = make([]bool, len(q.versions))
	for index, item := range q.versions {
		isIntact[index] = !slices.ContainsFunc(listBlobs(item), func(root tree.Root) bool { return !isTreeIntact[root] })
	}
	return isIntact, err
}

// checkProject confirms a full copy only for exactly the asker's claims. Equal counts can be different sets.
func (s *Service) checkProject(q query) (Status, error) {
	claims, err := s.options.Sets.GetClaimSet(q.project).Summarize()
	if err != nil || claims.Fingerprint != q.fingerprint || !s.options.Holdings.HoldsProject(q.project) {
		return StatusMissing, err
	}
	return StatusRequired, nil
}
