package retention

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxRequestedCopies bounds the number in a record of actionRequestCopies. No mesh has more devices.
const maxRequestedCopies = 1 << 20

func encodeCopyCountKey(project claim.ProjectID, ref blob.Ref) []byte {
	return append(encodeSettingKey(project, settingCopyCount), ref[:]...)
}

// getReleaseTarget returns the number of other devices that must confirm a required copy of root before a pass frees it.
func (s *Service) getReleaseTarget(project claim.ProjectID, root tree.Root) (int, error) {
	value, _, err := indexrow.Read(s.index, encodeCopyCountKey(project, root.Ref))
	requestedCount, _ := binary.Uvarint(value)
	return max(s.getEvictionTarget(project), int(requestedCount)), err
}

// RequestCopies durably records that a user has asked for copyCount copies of versions. This device then frees its copy by
// itself only once that many others confirm.
func (s *Service) RequestCopies(ctx context.Context, project claim.ProjectID, versions []copies.SavedVersion, copyCount int) error {
	if copyCount = min(copyCount, maxRequestedCopies); copyCount <= s.options.MinCopies || s.store.IsReadOnly() {
		return nil
	}
	var raised []completeness.Version
	for _, version := range versions {
		value, _, err := indexrow.Read(s.index, encodeCopyCountKey(project, version.Ref))
		if err != nil {
			return err
		}
		if requestedCount, _ := binary.Uvarint(value); int(requestedCount) < copyCount {
			raised = append(raised, completeness.Version{Root: tree.Root{Ref: version.Ref}})
		}
	}
	if len(raised) == 0 {
		return nil
	}
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	requested := s.newRecordWriter(project, actionRequestCopies)
	requested.copyCount = copyCount
	for _, version := range raised {
		if err := requested.addVersion(ctx, version); err != nil {
			return err
		}
	}
	return requested.flushVersions(ctx)
}

// ReleaseSaved frees those of versions that enough other devices confirm now, together with the other versions of their
// files that have the same bytes. On a keeper that is an eviction. It spares what is pinned, in a folder or being read.
func (s *Service) ReleaseSaved(ctx context.Context, project claim.ProjectID, versions []copies.SavedVersion) (result apitype.Release, err error) {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return result, err
	}
	if err := s.cache.lock.Acquire(ctx, 1); err != nil {
		return result, err
	}
	defer s.cache.lock.Release(1)
	defer s.cache.watchSpace()
	pass := s.newPass(scopeKept)
	result.States, result.CanConfirm = []apitype.ReleaseState{}, true
	for page := range slices.Chunk(versions, copies.MaxQueryVersions) {
		files, err := s.resolveSavedFiles(project, page)
		if err == nil {
			err = pass.releaseFiles(ctx, project, files, &result)
		}
		if err != nil {
			return result, err
		}
	}
	result.FreedBytes = pass.freedBytes
	return result, nil
}

// savedFile has the versions with the bytes that one write has saved. The first is that of the write.
type savedFile []completeness.Version

func (s *Service) resolveSavedFiles(project claim.ProjectID, versions []copies.SavedVersion) (files []savedFile, err error) {
	projectName, versionsByClaim := s.getProjectName(project), map[blob.Ref]map[blob.Ref][]completeness.Version{}
	err = s.Policy.options.Fold.Read(project, func(view *fold.View) error {
		for _, saved := range versions {
			if versionsByClaim[saved.Claim] == nil {
				if versionsByClaim[saved.Claim], err = s.indexClaimVersions(project, saved.Claim); err != nil {
					return err
				}
			}
			matches := versionsByClaim[saved.Claim][saved.Ref]
			if len(matches) == 0 {
				return errcode.NotFound.Errorf("project %q has no claim %s that saves the content %s", projectName, saved.Claim, saved.Ref)
			}
			// One claim can save equal files, of which the path selects one.
			index := slices.IndexFunc(matches, func(version completeness.Version) bool {
				path, _ := view.GetPath(version.Permanode)
				return slashpath.Join(projectName, path) == saved.Path
			})
			file := savedFile{matches[max(index, 0)]}
			for head := range view.ScanHistory(file[0].Permanode, claim.KeyContent) {
				if head.Value != nil && head.Claim != saved.Claim && head.Content().Root == file[0].Root {
					file = append(file, newHeadVersion(file[0].Permanode, &head))
				}
			}
			files = append(files, file)
		}
		return nil
	})
	return files, err
}

// indexClaimVersions returns the versions of a claim by the refs of their trees.
func (s *Service) indexClaimVersions(project claim.ProjectID, claimRef blob.Ref) (map[blob.Ref][]completeness.Version, error) {
	source, err := s.readClaim(claimRef)
	if err != nil || source.Project != project {
		return nil, errors.Join(errcode.NotFound.Errorf("project %q has no claim %s", s.getProjectName(project), claimRef), err)
	}
	versions := map[blob.Ref][]completeness.Version{}
	return versions, visitReferences(source, func(item fileVersion) error {
		versions[item.Root.Ref] = append(versions[item.Root.Ref], item.Version)
		return nil
	})
}

// releaseFiles appends the state of each of files to result.
func (p *cachePass) releaseFiles(ctx context.Context, project claim.ProjectID, files []savedFile, result *apitype.Release) error {
	c, err := p.newClassifier(project)
	if err != nil {
		return err
	}
	// A skipped file has its copies counted even if nothing of it is stored here.
	written := make([]cacheEntry, len(files))
	for index, file := range files {
		written[index] = cacheEntry{project: project, Version: file[0]}
		if written[index].target, err = p.getReleaseTarget(project, file[0].Root); err != nil {
			return err
		}
		result.RequiredCount = max(result.RequiredCount, written[index].target)
	}
	confirmed, err := p.filterStoredElsewhere(ctx, written)
	if err != nil {
		return err
	}
	isConfirmed := map[completeness.Version]bool{}
	for _, entry := range confirmed {
		isConfirmed[entry.Version] = true
	}
	states, entriesByFile := make([]apitype.ReleaseState, len(files)), make([][]cacheEntry, len(files))
	for index, file := range files {
		if states[index] = apitype.ReleaseUnconfirmed; isConfirmed[file[0]] {
			if states[index], entriesByFile[index], err = p.selectReleased(c, file); err != nil {
				return err
			}
		}
	}
	// The caller may erase its original of any confirmed file, and freeEntries verifies only what it frees.
	var unfreed []cacheEntry
	for index, entries := range entriesByFile {
		if len(entries) == 0 && states[index] != apitype.ReleaseUnconfirmed {
			unfreed = append(unfreed, written[index])
		}
	}
	isRefused, err := p.findUnverified(ctx, unfreed)
	if err != nil {
		return err
	}
	isFreed, err := p.freeEntries(ctx, slices.Concat(entriesByFile...))
	for index, entries := range entriesByFile {
		if isRefused[files[index][0]] || slices.ContainsFunc(entries, func(entry cacheEntry) bool { return !isFreed[entry.Version] }) {
			states[index] = apitype.ReleaseUnconfirmed
		}
	}
	confirmer := p.getConfirmer(project)
	if result.States = append(result.States, states...); slices.Contains(states, apitype.ReleaseUnconfirmed) {
		result.Reason = confirmer.DescribeReasons(result.RequiredCount)
		result.CanConfirm = confirmer.CountKeepersAndHosts() >= result.RequiredCount
	}
	return err
}

// findUnverified returns the versions of entries that too few other devices verify.
func (p *cachePass) findUnverified(ctx context.Context, entries []cacheEntry) (map[completeness.Version]bool, error) {
	isRefused := map[completeness.Version]bool{}
	for group, versions := range groupEntries(entries) {
		refused, err := p.listUnconfirmed(ctx, group, versions)
		if err != nil {
			return nil, err
		}
		for _, version := range refused {
			isRefused[version] = true
		}
	}
	return isRefused, nil
}

// selectReleased returns the entries that free file, and its state once they are freed.
func (p *cachePass) selectReleased(c *classifier, file savedFile) (state apitype.ReleaseState, entries []cacheEntry, err error) {
	if _, isStored, err := p.store.ForProject(c.state.id).Stat(file[0].Root.Ref); !isStored || file[0].Root.IsEmpty() {
		return apitype.ReleaseFreed, nil, err
	}
	// The reasons of a keeper do not include its pins.
	if isPinned, err := p.isFileBelow(c.state.id, file[0].Permanode, c.pinnedPaths); isPinned || err != nil {
		return apitype.ReleaseKept, nil, err
	}
	for _, version := range file {
		entry, isFreeable, err := p.newEntry(c, fileVersion{Version: version})
		if !isFreeable {
			return apitype.ReleaseKept, nil, err
		}
		entries = append(entries, entry)
	}
	return apitype.ReleaseFreed, entries, nil
}
