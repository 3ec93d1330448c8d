package purge

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/mergegraph"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// historyEntry is a version or a delete of a file.
type historyEntry struct {
	fold.Operation
	// successorCount counts the operations that name this one. endings has them, and the deletes of the moves that listed it.
	successorCount int
	endings        []*fold.Head
	// isPurged describes the state before this prune. isSelected means that the policy does not keep the version.
	isPurged, isSelected bool
	// hasSafeSuccessor is set once a later version that stays, or a later delete, has confirmed copies.
	hasSafeSuccessor bool
	// confirmations has the claims of the uploads by which a purged version has survived.
	confirmations []blob.Ref
	// isConfirmed is set once the results of listRequiredVersions have their copies.
	isConfirmed bool
	// mayHaveMoved is set if a project that could not be searched may list the tree of this version.
	mayHaveMoved bool
}

// prunedFile is a file of which the policy selects some versions.
type prunedFile struct {
	path      string
	permanode blob.Ref
	// entries is ordered newest first.
	entries        []*historyEntry
	entriesByClaim map[blob.Ref]*historyEntry
	// merges has the merge records that are neither listed nor purged.
	merges    []fold.Head
	transfers map[commandKey]fold.Transfer
}

// PrunePath selects the replaced and deleted versions at or below path that policy does not keep, and purges them if isConfirmed.
func (s *Service) PrunePath(ctx context.Context, project catalog.Project, path string, policy Policy, isConfirmed bool) (apitype.PurgePlan, error) {
	selected, err := s.startSelection(ctx, project, path, true, isConfirmed)
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	isContested := map[string]bool{}
	err = s.options.Namespace.ListConflicts(ctx, project.ID, func(conflict namespace.Conflict) error {
		if conflict.Kind == apitype.ConflictDeleted {
			isContested[conflict.Entry.Path] = true
		}
		return nil
	})
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	var files []*prunedFile
	now := s.options.Now()
	err = s.options.Namespace.WalkFileHistories(ctx, project.ID, path, func(source namespace.FileHistory) error {
		if source.Side != nil {
			return errcode.Invalid.Errorf("%.200q is a conflict copy, which has no old versions of its own; name the file instead", path)
		}
		file := readPrunedFile(source)
		selected.plan.SparedCount += file.selectVersions(source.View, policy, now)
		if isContested[file.path] {
			selected.plan.SparedCount += file.spareDeletedVersions()
		}
		if slices.ContainsFunc(file.entries, func(entry *historyEntry) bool { return entry.isSelected }) {
			files = append(files, file)
		}
		return nil
	})
	if err == nil {
		var doubtfulCount int64
		doubtfulCount, err = s.spareDoubtfulAges(ctx, project.ID, files, policy.Within)
		selected.plan.SparedCount += doubtfulCount
	}
	finder := destinationFinder{Service: s, project: project.ID, commands: map[commandKey]map[tree.Root][]copies.Version{}}
	// The last operations of a file usually have their copies, so the other kept versions are rarely read.
	for _, asksLast := range []bool{true, false} {
		if err == nil {
			err = s.confirmSuccessors(ctx, finder, files, asksLast, isConfirmed)
		}
	}
	if err == nil {
		selected.plan.UnsearchedProjects, err = finder.spareSources(ctx, files, isConfirmed)
	}
	for ; len(files) > 0 && err == nil; files = files[1:] {
		err = selected.addPrunedFile(files[0])
	}
	if err != nil {
		return apitype.PurgePlan{}, err
	}
	return selected.finishPlan(ctx, isConfirmed)
}

func readPrunedFile(source namespace.FileHistory) *prunedFile {
	view, file := source.View, &prunedFile{path: source.Path, permanode: source.Permanode, entriesByClaim: map[blob.Ref]*historyEntry{}}
	for _, operation := range view.ListOperations(file.permanode, claim.KeyContent) {
		entry := &historyEntry{Operation: operation, isPurged: view.IsPurged(file.permanode, claim.KeyContent, &operation.Head)}
		file.entries, file.entriesByClaim[entry.Claim] = append(file.entries, entry), entry
	}
	file.transfers = listTransfers(view, file.permanode)
	moveDeletes := listMoveDeletes(view, file.permanode)
	file.addSurvivors(view)
	for _, entry := range file.entries {
		if entry.Value != nil {
			entry.endings = append(entry.endings, moveDeletes[entry.Content().Root]...)
		}
		for _, predecessor := range file.listPredecessors(entry) {
			predecessor.successorCount++
			predecessor.endings = append(predecessor.endings, &entry.Head)
		}
	}
	slices.SortFunc(file.entries, func(a, b *historyEntry) int {
		return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), b.Claim.Compare(a.Claim))
	})
	for record := range view.ScanHistory(file.permanode, claim.KeyMerge) {
		if record.Value != nil && !view.IsListedVersion(file.permanode, record.Claim, record.Content().Root) && !view.IsPurged(file.permanode, claim.KeyMerge, &record) {
			file.merges = append(file.merges, record)
		}
	}
	return file
}

// addSurvivors makes the purged versions that an upload had saved again ordinary ones.
func (f *prunedFile) addSurvivors(view *fold.View) {
	if !slices.ContainsFunc(f.entries, func(entry *historyEntry) bool { return entry.isPurged }) {
		return
	}
	confirmations := map[tree.Root][]blob.Ref{}
	for _, confirmation := range view.ListUploadConfirmations(f.permanode) {
		if root := confirmation.Content().Root; !view.IsPurged(f.permanode, claim.KeyMovedContent, &confirmation.Head) {
			confirmations[root] = append(confirmations[root], confirmation.Claim)
		}
	}
	for _, entry := range f.entries {
		if saves := confirmations[entry.Content().Root]; len(saves) > 0 && entry.isPurged && view.IsHidden(f.permanode, claim.KeyContent, &entry.Head) {
			entry.isPurged, entry.confirmations = false, saves
		}
	}
}

// listMoveDeletes returns, by tree, the deletes of a file that was listed only because a move had seen that tree.
func listMoveDeletes(view *fold.View, permanode blob.Ref) map[tree.Root][]*fold.Head {
	moves := view.ListOperations(permanode, claim.KeyMovedContent)
	if len(moves) == 0 {
		return nil
	}
	hasSeenContent, deletes := map[blob.Ref]bool{}, map[tree.Root][]*fold.Head{}
	for _, operation := range view.ListOperations(permanode, claim.KeyContent) {
		hasSeenContent[operation.Claim] = len(operation.Supersedes) > 0
	}
	for _, operation := range moves {
		if operation.Value != nil || hasSeenContent[operation.Claim] {
			continue
		}
		for _, ref := range operation.Supersedes {
			if move, _ := view.GetOperation(permanode, claim.KeyMovedContent, ref); move.Value != nil {
				deletes[move.Content().Root] = append(deletes[move.Content().Root], &operation.Head)
			}
		}
	}
	return deletes
}

func (f *prunedFile) listPredecessors(entry *historyEntry) (predecessors []*historyEntry) {
	for _, ref := range slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(entry.Supersedes, entry.Repeats)), blob.Ref.Compare)) {
		if predecessor := f.entriesByClaim[ref]; predecessor != nil {
			predecessors = append(predecessors, predecessor)
		}
	}
	return predecessors
}

// selectVersions applies the policy, and returns the number of versions that it spares for a merge.
func (f *prunedFile) selectVersions(view *fold.View, policy Policy, now time.Time) (sparedCount int64) {
	var versions []*historyEntry
	var lifetimes []lifetime
	for _, entry := range f.entries {
		if entry.Value == nil || entry.isPurged {
			continue
		}
		current := lifetime{writeTime: time.Unix(0, entry.WriteTime)}
		if entry.successorCount > 0 && !view.IsListedVersion(f.permanode, entry.Claim, entry.Content().Root) {
			last := slices.MaxFunc(entry.endings, func(a, b *fold.Head) int { return cmp.Compare(a.WriteTime, b.WriteTime) })
			current.endTime = time.Unix(0, max(entry.WriteTime, last.WriteTime))
		}
		versions, lifetimes = append(versions, entry), append(lifetimes, current)
	}
	var bases []blob.Ref
	if len(view.ListGreatestHeads(f.permanode, claim.KeyContent, 2)) > 1 {
		bases = mergegraph.Load(view, f.permanode).ListBases(view.ListVersions(f.permanode))
	}
	isBase := func(head fold.Head) bool { return slices.Contains(bases, head.Claim) }
	f.merges = slices.DeleteFunc(f.merges, isBase)
	for index, isKept := range policy.selectKept(lifetimes, now) {
		if !isKept && isBase(versions[index].Head) {
			sparedCount++
		} else {
			versions[index].isSelected = !isKept
		}
	}
	return sparedCount
}

// spareDeletedVersions deselects and counts the versions that undoing the last delete of the file would list.
func (f *prunedFile) spareDeletedVersions() (sparedCount int64) {
	isLastDelete := func(ending *fold.Head) bool {
		entry := f.entriesByClaim[ending.Claim]
		return ending.Value == nil && (entry == nil || entry.successorCount == 0)
	}
	for _, entry := range f.entries {
		if entry.isSelected && slices.ContainsFunc(entry.endings, isLastDelete) {
			entry.isSelected = false
			sparedCount++
		}
	}
	return sparedCount
}

// confirmSuccessors counts the copies of the operations that stay: with asksLast those without a successor, and otherwise the others.
func (s *Service) confirmSuccessors(ctx context.Context, finder destinationFinder, files []*prunedFile, asksLast, needsVerification bool) error {
	type successor struct {
		file     *prunedFile
		entry    *historyEntry
		versions []projectVersion
	}
	var successors []successor
	isShort := map[projectVersion]bool{}
	for _, file := range files {
		if !slices.ContainsFunc(file.entries, func(entry *historyEntry) bool { return entry.isSelected && !entry.hasSafeSuccessor }) {
			continue
		}
		for _, entry := range file.entries {
			if entry.isSelected || entry.isPurged || entry.hasSafeSuccessor || (entry.successorCount == 0) != asksLast {
				continue
			}
			versions, isKnown, err := finder.listRequiredVersions(file, entry)
			if err != nil {
				return err
			}
			if !isKnown {
				continue
			}
			successors = append(successors, successor{file, entry, versions})
			for _, version := range versions {
				isShort[version] = true
			}
		}
	}
	if err := s.updateShortfalls(ctx, isShort, needsVerification); err != nil {
		return err
	}
	for _, item := range successors {
		if !slices.ContainsFunc(item.versions, func(version projectVersion) bool { return isShort[version] }) {
			item.entry.isConfirmed = true
			item.file.markAncestors(item.entry)
		}
	}
	return nil
}

// updateShortfalls sets each value of isShort to whether its version has fewer copies than its project requires.
func (s *Service) updateShortfalls(ctx context.Context, isShort map[projectVersion]bool, needsVerification bool) error {
	versionsByProject := map[claim.ProjectID][]copies.Version{}
	for version := range isShort {
		versionsByProject[version.project] = append(versionsByProject[version.project], version.Version)
	}
	for project, versions := range versionsByProject {
		slices.SortFunc(versions, func(a, b copies.Version) int { return a.Claim.Compare(b.Claim) }) // A query reads each claim once.
		target := s.countRequiredCopies(project)
		counts, err := s.options.Copies.CountHolders(ctx, project, versions, target, needsVerification)
		if err != nil {
			return err
		}
		for index, count := range counts {
			isShort[projectVersion{versions[index], project}] = count < target
		}
	}
	return nil
}

// countRequiredCopies returns min_copies, or the number of copies that the project's keepers and hosts can make if that is less.
func (s *Service) countRequiredCopies(project claim.ProjectID) int {
	keeperCount, hostCount := 0, 0
	for _, subscriber := range s.catalog.ListSubscribers(project) {
		if s.options.Retention.FetchesAll(project, subscriber.Mode) {
			keeperCount++
		} else if subscriber.IsHost {
			hostCount++
		}
	}
	return max(1, min(s.options.MinCopies, keeperCount+min(hostCount, s.catalog.GetPooledCopyCount(project))))
}

func (f *prunedFile) markAncestors(entry *historyEntry) {
	for pending := f.listPredecessors(entry); len(pending) > 0; pending = pending[1:] {
		if !pending[0].hasSafeSuccessor {
			pending[0].hasSafeSuccessor = true
			pending = append(pending, f.listPredecessors(pending[0])...)
		}
	}
}

// addPrunedFile adds a merge record once all of its inputs are gone.
func (s *selection) addPrunedFile(file *prunedFile) (err error) {
	isNamed := map[blob.Ref]bool{}
	for _, entry := range file.entries {
		if entry.isSelected && entry.hasSafeSuccessor {
			err = cmp.Or(err, s.addVersion(file.path, file.permanode, &entry.Head, false))
			for _, ref := range entry.confirmations {
				if !isNamed[ref] {
					isNamed[ref] = true
					s.addClaim(file.permanode, ref)
				}
			}
		} else if entry.isSelected {
			s.plan.SparedCount++
		}
	}
	isRemaining := func(input blob.Ref) bool {
		entry := file.entriesByClaim[input]
		return entry == nil || (!entry.isPurged && (!entry.isSelected || !entry.hasSafeSuccessor))
	}
	for _, record := range file.merges {
		if !slices.ContainsFunc(record.Inputs, isRemaining) {
			err = cmp.Or(err, s.addVersion(file.path, file.permanode, &record, false))
		}
	}
	return err
}
