package scrub

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const claimPollInterval = 50 * time.Millisecond

// Verify reads and hashes the whole store at full speed. It reports the files with damaged blobs and
// the files that this device keeps but lacks, after waiting up to repairTimeout for their repair. It fails for
// a pack that it cannot read only after it has verified and repaired the others.
func (s *Scrubber) Verify(ctx context.Context, repairTimeout time.Duration) (apitype.VerifyReport, error) {
	scrubbed, err := s.options.Store.Scrub(ctx, store.ScrubOptions{})
	if err != nil {
		return apitype.VerifyReport{}, err
	}
	s.mutex.Lock()
	damaged := maps.Clone(s.unreported)
	s.mutex.Unlock()
	search := s.newSearch()
	if err = search.addDamagedFiles(ctx, damaged); err == nil {
		err = search.addMissingFiles(ctx)
	}
	if err != nil {
		return apitype.VerifyReport{}, err
	}
	repairCtx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	files, lostClaims := search.repairFiles(repairCtx), s.waitForClaims(repairCtx, damaged)
	if err := ctx.Err(); err != nil {
		return apitype.VerifyReport{}, err
	}
	s.forgetRepairedDamage(damaged, lostClaims, files)
	return apitype.VerifyReport{
		BlobCount: scrubbed.BlobCount, ByteCount: scrubbed.ByteCount, DamagedBlobCount: len(damaged),
		LostClaimCount: s.countLostClaims(), CatchingUp: s.listCatchingUp(ctx), Files: files, Truncated: search.isTruncated,
	}, scrubbed.PackErr
}

// countLostClaims returns a lower bound, because one loss can count for several projects.
func (s *Scrubber) countLostClaims() int {
	count := s.options.CountMissingClaims(s.options.Catalog.ProjectID())
	for _, project := range s.options.Catalog.ListSubscribedProjects() {
		count = max(count, s.options.CountMissingClaims(project.ID))
	}
	return count
}

func (s *Scrubber) listCatchingUp(ctx context.Context) (names []string) {
	for _, project := range s.options.Catalog.ListProjects() {
		if errors.Is(s.options.Syncer.WaitUntilReady(ctx, project.ID), errcode.CatchingUp) {
			names = append(names, project.Name)
		}
	}
	return names
}

// waitForClaims returns the damaged claims that reconciliation has not brought back when ctx ends.
func (s *Scrubber) waitForClaims(ctx context.Context, damaged damageSet) damageSet {
	lost := maps.Clone(damaged)
	for {
		maps.DeleteFunc(lost, func(ref blob.Ref, kind store.Kind) bool {
			_, isPresent, err := s.options.Store.InAllScopes().Stat(ref)
			return kind != store.KindClaim || (isPresent && err == nil)
		})
		if s.countLostClaims() == 0 || ctx.Err() != nil {
			return lost
		}
		time.Sleep(claimPollInterval)
	}
}

// forgetRepairedDamage keeps, of the reported damage, only what the next report has to repeat.
func (s *Scrubber) forgetRepairedDamage(reported, lostClaims damageSet, files []apitype.AffectedFile) {
	isUnrepaired := map[string]bool{}
	for _, file := range files {
		for _, ref := range file.Blobs {
			isUnrepaired[ref] = isUnrepaired[ref] || !file.Repaired
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ref := range reported {
		if _, isLost := lostClaims[ref]; !isLost && !isUnrepaired[ref.String()] {
			delete(s.unreported, ref)
		}
	}
}
