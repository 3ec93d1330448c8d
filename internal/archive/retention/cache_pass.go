package retention

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
)

// maxCacheCandidates bounds the versions that one search selects.
const maxCacheCandidates = 1 << 16

// freeTier orders the kinds of versions that a pass frees. A lower tier goes first.
type freeTier uint8

const (
	tierCached freeTier = iota
	// tierReplaced has the required versions that are replaced or deleted, and tierCurrent the other required ones.
	tierReplaced
	tierCurrent
)

// cacheEntry is a stored version that a pass may free.
type cacheEntry struct {
	project claim.ProjectID
	completeness.Version
	tier freeTier
	// target is the number of other devices that must confirm it.
	target int
	// useTime is the Unix time in nanoseconds of its last read or, for a required version, of its claim if that is later.
	useTime int64
}

// compareEntries gives the order of freeing. The cached versions of one tree are adjacent, because none of them frees it alone.
func compareEntries(left, right cacheEntry) int {
	return cmp.Or(cmp.Compare(left.tier, right.tier), cmp.Compare(left.useTime, right.useTime), compareRoots(left.Root, right.Root),
		bytes.Compare(left.project[:], right.project[:]), left.Claim.Compare(right.Claim), left.Permanode.Compare(right.Permanode))
}

// cacheScope selects what a pass may free. Each scope includes the previous ones.
type cacheScope uint8

const (
	// scopeGivenUp has what is stored of evicted versions and dropped projects.
	scopeGivenUp cacheScope = iota
	scopeCached
	// scopeFollowed adds the required copies of a follower: its own writes, and what it had as a keeper.
	scopeFollowed
	// scopeKept adds the copies of a keeper, which only a command selects.
	scopeKept
)

// cachePass is one attempt to free space.
type cachePass struct {
	*Service
	scope cacheScope
	// The pass frees until the disk has targetFreeBytes, and cached versions also until it has freed minFreedBytes.
	targetFreeBytes, minFreedBytes int64
	// maxCachedBytes, if positive, also makes it free cached versions until the others have at most that size.
	maxCachedBytes int64

	confirmers map[claim.ProjectID]*copies.Confirmer
	freedBytes int64
	// cachedBytes is the size of the cached versions that remain. It is set only if maxCachedBytes is.
	cachedBytes int64
	// cacheGoal is the value of cachedBytes at which the pass stops.
	cacheGoal int64
	// hasSkippedReader is set if a version was being read, so cachedBytes omits it.
	hasSkippedReader bool
	unconfirmedCount int
	// awaitedBytes is the size of the largest unconfirmed version that reachable devices may still confirm.
	awaitedBytes int64
	// confirmationCount sums the devices that have each unconfirmed version.
	confirmationCount int
	searchDuration    time.Duration
}

func (s *Service) newPass(scope cacheScope) *cachePass {
	return &cachePass{Service: s, scope: scope, confirmers: map[claim.ProjectID]*copies.Confirmer{}}
}

// freeInOrder frees entries in the order of compareEntries, until the pass has reached its goals.
func (p *cachePass) freeInOrder(ctx context.Context) error {
	for after := (*cacheEntry)(nil); ; {
		entries, err := p.selectEntries(ctx, after)
		if err != nil || len(entries) == 0 {
			return err
		}
		if after == nil {
			if p.cacheGoal = p.cachedBytes; p.cachedBytes > p.maxCachedBytes {
				p.cacheGoal = p.maxCachedBytes - p.maxCachedBytes/cacheSlackDivisor
			}
		}
		after = new(entries[len(entries)-1])
		for page := range slices.Chunk(entries, copies.MaxQueryVersions) {
			if p.measureShortfall(page[0].tier) <= 0 {
				return nil
			}
			if err := p.freePage(ctx, page); err != nil {
				return err
			}
		}
		if len(entries) < maxCacheCandidates {
			return nil
		}
	}
}

// measureShortfall returns the number of bytes that the pass has yet to free from tier.
func (p *cachePass) measureShortfall(tier freeTier) int64 {
	shortfall := p.targetFreeBytes - p.store.FreeBytes()
	if tier != tierCached {
		return shortfall
	}
	return max(shortfall, p.minFreedBytes-p.freedBytes, p.cachedBytes-p.cacheGoal)
}

// freePage frees entries in batches. Once a batch has an unconfirmed version, one query finds all the others.
func (p *cachePass) freePage(ctx context.Context, entries []cacheEntry) (err error) {
	for isFiltered := false; len(entries) > 0 && err == nil; {
		shortfall := p.measureShortfall(entries[0].tier)
		if shortfall <= 0 {
			break
		}
		batchLength, unconfirmedCount := measureBatch(entries, shortfall), p.unconfirmedCount
		_, err = p.freeEntries(ctx, entries[:batchLength])
		if entries = entries[batchLength:]; p.unconfirmedCount > unconfirmedCount && !isFiltered && err == nil {
			entries, err = p.filterStoredElsewhere(ctx, entries)
			isFiltered = true
		}
	}
	return err
}

// measureBatch returns the length of the shortest prefix of entries that has byteCount bytes and all versions of its trees.
// It does not extend into the next tier.
func measureBatch(entries []cacheEntry, byteCount int64) (length int) {
	for ; length < len(entries); length++ {
		if length > 0 && entries[length].Root == entries[length-1].Root {
			continue
		}
		if byteCount <= 0 || entries[length].tier != entries[0].tier {
			break
		}
		byteCount -= entries[length].Root.Size
	}
	return length
}

// selectEntries returns, in order, the first maxCacheCandidates entries that follow after, which may be nil.
func (p *cachePass) selectEntries(ctx context.Context, after *cacheEntry) (entries []cacheEntry, err error) {
	defer func(startTime time.Time) { p.searchDuration += time.Since(startTime) }(time.Now())
	truncateEntries := func() {
		slices.SortFunc(entries, compareEntries)
		entries = entries[:min(len(entries), maxCacheCandidates)]
	}
	for _, project := range p.listCachingProjects() {
		c, err := p.newClassifier(project.ID)
		if err != nil {
			return nil, err
		}
		err = p.scanStoredVersions(ctx, project.ID, func(item fileVersion) error {
			entry, isFreeable, err := p.newEntry(c, item)
			if !isFreeable || (after != nil && compareEntries(*after, entry) >= 0) {
				return err
			}
			if entries = append(entries, entry); len(entries) == 2*maxCacheCandidates {
				truncateEntries()
			}
			if after != nil {
				return nil
			}
			byteCount, err := p.measureCachedBytes(ctx, entry)
			p.cachedBytes += byteCount
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	truncateEntries()
	return entries, nil
}

// measureCachedBytes returns what entry adds to cachedBytes. Shared chunks count for each of their versions.
func (p *cachePass) measureCachedBytes(ctx context.Context, entry cacheEntry) (int64, error) {
	if p.maxCachedBytes == 0 || entry.tier != tierCached {
		return 0, nil
	}
	if isComplete, err := p.tracker.IsComplete(entry.project, entry.Root); isComplete || err != nil {
		return entry.Root.Size, err
	}
	absentBytes, err := p.MeasureAbsentBytes(ctx, entry.project, entry.Root)
	return entry.Root.Size - absentBytes, err
}

func (p *cachePass) isInScope(c *classifier, result holding) bool {
	switch {
	case result.isErased:
		return false
	case result.reasons == 0:
		return p.scope >= scopeCached || result.isEvicted || c.mode == catalog.ModeNone
	case result.reasons == reasonKept:
		return p.scope >= scopeKept
	}
	return p.scope >= scopeFollowed && result.reasons&^(reasonWritten|reasonRecorded) == 0
}

func (p *cachePass) newEntry(c *classifier, item fileVersion) (entry cacheEntry, isFreeable bool, err error) {
	entry = cacheEntry{project: c.state.id, Version: item.Version, target: cacheConfirmations}
	result, err := c.classifyVersion(item.Version, false)
	if !p.isInScope(c, result) || err != nil {
		return entry, false, err
	}
	if p.reads.hasReader(treeKey{entry.project, item.Root}) || p.options.Downloads.HasWaitingReader(entry.project, item.Root) {
		p.hasSkippedReader = true
		return entry, false, nil
	}
	if isPooled, err := p.IsPooled(entry.project, item.Root); isPooled || err != nil {
		return entry, false, err
	}
	if entry.useTime, err = p.getReadTime(entry.project, item.Root); result.reasons == 0 || err != nil {
		return entry, err == nil, err
	}
	isCurrent, currentErr := p.Policy.options.Fold.IsCurrent(entry.project, item.Permanode, item.Root)
	if entry.tier = tierReplaced; isCurrent {
		entry.tier = tierCurrent
	}
	entry.useTime = max(entry.useTime, item.timestamp)
	entry.target, err = p.getReleaseTarget(entry.project, item.Root)
	err = errors.Join(err, currentErr)
	return entry, err == nil, err
}

// entryGroup identifies the entries that can share a query.
type entryGroup struct {
	project    claim.ProjectID
	target     int
	isRequired bool
}

func (e cacheEntry) getGroup() entryGroup {
	return entryGroup{project: e.project, target: e.target, isRequired: e.tier != tierCached}
}

func groupEntries(entries []cacheEntry) map[entryGroup][]completeness.Version {
	groups := map[entryGroup][]completeness.Version{}
	for _, entry := range entries {
		groups[entry.getGroup()] = append(groups[entry.getGroup()], entry.Version)
	}
	return groups
}

func (p *cachePass) getConfirmer(project claim.ProjectID) *copies.Confirmer {
	if p.confirmers[project] == nil {
		p.confirmers[project] = p.options.Copies.NewConfirmer(project)
	}
	return p.confirmers[project]
}

// filterStoredElsewhere returns those of entries that enough other devices have in their indexes. That permits no free.
// entries has at most copies.MaxQueryVersions elements.
func (p *cachePass) filterStoredElsewhere(ctx context.Context, entries []cacheEntry) ([]cacheEntry, error) {
	isAbsent := map[completeness.Version]bool{}
	for group, versions := range groupEntries(entries) {
		_, absent, err := p.surveyVersions(ctx, group, versions)
		if err != nil {
			return nil, err
		}
		for _, version := range absent {
			isAbsent[version] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry cacheEntry) bool { return isAbsent[entry.Version] }), nil
}

// surveyVersions separates the versions that enough other devices have in their indexes from the others.
func (p *cachePass) surveyVersions(ctx context.Context, group entryGroup, versions []completeness.Version) (stored, absent []completeness.Version, err error) {
	counts, isInTransit, err := p.getConfirmer(group.project).SurveyStored(ctx, convertVersions(versions), group.target)
	for index, count := range counts {
		if count >= group.target {
			stored = append(stored, versions[index])
			continue
		}
		absent = append(absent, versions[index])
		p.unconfirmedCount, p.confirmationCount = p.unconfirmedCount+1, p.confirmationCount+count
		if isInTransit {
			p.awaitedBytes = max(p.awaitedBytes, versions[index].Root.Size)
		}
	}
	return stored, absent, err
}

// freeEntries frees those of entries that other devices confirm, and returns them.
func (p *cachePass) freeEntries(ctx context.Context, entries []cacheEntry) (isFreed map[completeness.Version]bool, err error) {
	isFreed, cachedBytes := map[completeness.Version]bool{}, make([]int64, len(entries))
	for index, entry := range entries {
		if cachedBytes[index], err = p.measureCachedBytes(ctx, entry); err != nil {
			return nil, err
		}
	}
	for group, versions := range groupEntries(entries) {
		err := p.freeConfirmed(ctx, group.project, freeSteps{
			confirm: func(attempt *freeAttempt) error {
				return attempt.confirmVersions(versions, func(added []completeness.Version) ([]completeness.Version, error) {
					return p.listUnconfirmed(ctx, group, added)
				})
			},
			record: func(confirmed *versionSet) ([]completeness.Version, error) {
				return p.recordReleasesLocked(ctx, group, confirmed, isFreed)
			},
		})
		if err != nil {
			return nil, err
		}
	}
	for index, entry := range entries {
		if isFreed[entry.Version] {
			p.cachedBytes -= cachedBytes[index]
		}
	}
	if len(isFreed) == 0 {
		return isFreed, nil
	}
	freedBytes, err := p.compactStore(ctx)
	p.freedBytes += freedBytes
	return isFreed, err
}

// recordReleasesLocked adds the confirmed versions to isFreed, but keeps one that has got a pin, a read, a new
// subscription or a greater target during the confirmation.
func (p *cachePass) recordReleasesLocked(ctx context.Context, group entryGroup, confirmed *versionSet, isFreed map[completeness.Version]bool) (kept []completeness.Version, err error) {
	c, err := p.newClassifier(group.project)
	if err := cmp.Or(err, p.getConfirmer(group.project).CheckCancels()); err != nil {
		return nil, err
	}
	released := p.newRecordWriter(group.project, actionDemote)
	if c.mode == catalog.ModeKeep {
		released.action = actionEvictUnpinned
	}
	err = confirmed.visitPages(func(page []completeness.Version) error {
		for _, version := range page {
			entry, isFreeable, err := p.newEntry(c, fileVersion{Version: version})
			if !isFreeable || entry.getGroup() != group {
				kept = append(kept, version)
			} else if isFreed[version] = true; group.isRequired {
				err = released.addVersion(ctx, version)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return kept, errors.Join(err, released.flushVersions(ctx))
}

// listUnconfirmed returns those of versions that too few other devices verify.
func (p *cachePass) listUnconfirmed(ctx context.Context, group entryGroup, versions []completeness.Version) (refused []completeness.Version, err error) {
	for page := range slices.Chunk(versions, copies.MaxQueryVersions) {
		stored, absent, err := p.surveyVersions(ctx, group, page)
		if err != nil {
			return nil, err
		}
		counts, err := p.getConfirmer(group.project).CountVerified(ctx, convertVersions(stored), group.target)
		if err != nil {
			return nil, err
		}
		refused = append(refused, absent...)
		for index, count := range counts {
			if count < group.target {
				refused, p.unconfirmedCount = append(refused, stored[index]), p.unconfirmedCount+1
			}
		}
	}
	return refused, nil
}
