package namespace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// restoration collects all steps of a restore before it adds an operation, so a refused restore changes nothing.
type restoration struct {
	*plan
	options RestoreOptions
	// check has the versions that are fetched first, and undeleted those of the deleted files in a directory, which are not.
	check, undeleted contentCheck
	// passes[k] has the steps that write the conflict copy number k of each name, and passes[0] all others.
	// Each pass has its own claims, so a claim names one content of a path.
	passes [][]func()
	// destinations has the writes that took over the bytes of the pruned files, which the restore skips.
	destinations *destinationFinder
}

// Restore writes new versions with a past state of the file or directory at path, which may be deleted.
// It does not undo moves: each file is restored at its last location. It first fetches the version of a
// single file, and each version that replaces a listed one. The other versions need a reachable holder.
func (n *Namespace) Restore(ctx context.Context, project claim.ProjectID, path string, options RestoreOptions) (Summary, error) {
	if !options.Version.IsZero() && !options.At.IsZero() {
		return Summary{}, errcode.Invalid.Errorf("version %s and time %s cannot both be given", options.Version, units.FormatTime(options.At))
	}
	path, err := n.admitRequest(ctx, project, path)
	if err != nil {
		return Summary{}, err
	}
	return n.runFetchingCommand(ctx, project, []string{path, trimConflictMarkers(path)}, options.Wait, func(p *plan) error { return n.planRestore(p, path, options) })
}

func (n *Namespace) planRestore(p *plan, path string, options RestoreOptions) error {
	r := &restoration{plan: p, options: options, check: contentCheck{resolver: p.resolver}, undeleted: contentCheck{resolver: p.resolver}}
	r.destinations = p.newDestinationFinder(map[writeID]bool{})
	if err := r.collectSteps(n, path); err != nil {
		return err
	}
	if err := cmp.Or(r.undeleted.err, r.check.getError()); err != nil {
		return err
	}
	if len(r.undeleted.missing) > 0 && !p.allowsAbsentContent {
		return &absentContentError{missingContentError{entries: r.undeleted.missing}}
	}
	for index, steps := range slices.Backward(r.passes) {
		previousTimestamp := p.greatestTimestamp
		for _, step := range steps {
			step()
			p.exceedTimestamp(previousTimestamp)
		}
		if index > 0 {
			p.commitClaim()
		}
	}
	return nil
}

// hasMergeableCopy reports whether a member of current has a version that could merge with restored, which would undo the restore.
func (r *resolver) hasMergeableCopy(current *item, restored contentID) bool {
	return slices.ContainsFunc(current.members, func(member fold.Child) bool {
		_, others := partitionHeads(r.view.ListContentVersions(member.Permanode), &current.version)
		return slices.ContainsFunc(others, func(other fold.Head) bool {
			id := getContentID(&other)
			return id != restored && !id.isBundle && !id.isSymlink
		})
	})
}

func (r *restoration) addStep(pass int, step func()) {
	for len(r.passes) <= pass {
		r.passes = append(r.passes, nil)
	}
	r.passes[pass] = append(r.passes[pass], step)
}

func (r *restoration) collectSteps(n *Namespace, path string) error {
	current, files, children := r.findItem(path), r.findFileOwners(path), r.findAllChildren(path)
	directories, _ := partitionChildren(children)
	if len(files)+len(directories) == 0 {
		return newNotFoundError(path)
	}
	if err := r.checkCreatable(path); errors.Is(err, errcode.Conflict) {
		return err
	}
	expected, hasPoint := r.options.Expected, !r.options.Version.IsZero() || !r.options.At.IsZero()
	deletions := r.listDeletions(children, isTombstone)
	if index := slices.IndexFunc(deletions, func(next *deletion) bool { return next.owner.Permanode == expected.Permanode }); index >= 0 && expected.Claim.IsZero() {
		deletions, r.options.IsDeleted = deletions[index:], true
	} else if err := r.checkExpected(path, current, expected); err != nil {
		return err
	}
	if isBundle := current != nil && current.head.Content().IsBundle(); isBundle && !r.options.IsDeleted {
		deletions = r.omitConversions(deletions, current)
		if !r.options.At.IsZero() && r.wasPlainDirectory(directories, files, convertTime(r.options.At)) {
			return r.restorePlainDirectory(path, directories, files, convertTime(r.options.At))
		}
	}
	switch {
	case r.options.IsDeleted && len(deletions) == 0:
		return errcode.NotFound.Errorf("path %.200q has no deleted entry", path)
	case r.options.IsDeleted && current != nil && deletions[0].owner.IsDeleted():
		return newClashError(path)
	case len(deletions) > 0 && !hasPoint && (r.options.IsDeleted || expected == Precondition{}):
		return r.undeleteEntry(path, current, deletions)
	case r.selectsFile(current, directories, files, deletions):
		return r.restoreFile(path, current, files)
	case !r.options.At.IsZero():
		return r.restoreDirectories(path, directories, convertTime(r.options.At))
	case !hasPoint:
		return errcode.Invalid.Errorf("directory %.200q is not deleted; restoring it needs a time or a version", path)
	}
	named, err := n.ReadClaim(r.options.Version)
	if err != nil || named.Project != r.project {
		return errors.Join(errcode.NotFound.Errorf("version %s is not a claim of this project", r.options.Version), err)
	}
	return r.restoreDirectories(path, directories, named.WriteTime())
}

func newClashError(path string) error {
	return errcode.Conflict.Errorf("the name %.200q of a deleted entry is in use again; move the listed entry away to restore the deleted one, "+
		"or give a version or a time to change the listed one", path)
}

// selectsFile decides between the files and the directories that have had a path: by the requested
// version, else by what is listed, else by what was deleted last.
func (r *restoration) selectsFile(current *item, directories, files []fold.Child, deletions []*deletion) bool {
	if len(directories) == 0 || r.findVersion(files, r.options.Version) != nil {
		return true
	}
	if current != nil {
		return !current.isDirectory()
	}
	return len(deletions) > 0 && deletions[0].owner.IsFile()
}

func (r *restoration) restoreFile(path string, current *item, files []fold.Child) (err error) {
	if current != nil && current.isDirectory() {
		return newIsDirectoryError(path)
	}
	var selected *revision
	switch options := r.options; {
	case !options.Version.IsZero():
		selected, err = r.requireRevision(path, options.Version)
	case !options.At.IsZero():
		err = errcode.NotFound.Errorf("file %.200q did not exist at %s", path, units.FormatTime(options.At))
		if revisions := r.listRevisionsAt(files, convertTime(options.At)); len(revisions) > 0 {
			selected = &revisions[0]
		}
	default:
		var keptInputs []blob.Ref
		if err = errcode.NotFound.Errorf("file %.200q has no previous version", path); current != nil {
			files, keptInputs = current.members, r.listKeptInputs(r.findHeadOwner(&current.version).Permanode, &current.head)
		}
		selected = r.findNewest(files, func(head *fold.Head) bool {
			return hasValue(head) && (current == nil || getContentID(head) != getContentID(&current.head)) && !slices.Contains(keptInputs, head.Claim) &&
				(current == nil || !isImageSource(head.Content(), &current.head))
		})
	}
	switch {
	case selected == nil:
		return err
	case r.isPurged(*selected):
		return newPurgedError(path, selected.Claim)
	case current != nil && !selected.Content().IsBundle() && r.outranksDirectory(current):
		return errcode.Conflict.Errorf("nothing was changed: version %s of %.200q is a file, which would lose the name to the directory that is a conflict copy "+
			"of this bundle; resolve that with `pmesh conflicts` first", selected.Claim, path)
	case current == nil:
		r.check.addVersion(path, &selected.Head)
		r.undeleteVersions([]revision{*selected})
	default:
		r.overwriteFile(current, selected)
	}
	return nil
}

// outranksDirectory reports whether file has a name that a listed directory has too, which only a bundle can.
func (r *resolver) outranksDirectory(file *item) bool {
	_, group := r.findGroup(file.path)
	directories, _ := partitionChildren(group)
	return len(directories) > 0
}

// overwriteFile makes selected an edit of current. The edit of a conflict copy gets the real name.
func (r *restoration) overwriteFile(current *item, selected *revision) {
	if bytes.Equal(claim.SetMergeBarrier(current.head.Value, false), claim.SetMergeBarrier(selected.Value, false)) {
		r.summary.UnchangedCount++
		return
	}
	r.check.addVersion(current.path, &selected.Head)
	value := claim.SetMergeBarrier(selected.Value, r.hasMergeableCopy(current, getContentID(&selected.Head)))
	target := *current
	target.path, target.isConflict = current.getRealPath(), false
	r.addStep(0, func() {
		r.overwriteItem(&target, value)
		r.summary.ChangedCount++
	})
}

// undeleteVersions lists the sorted versions of one name again, in the same order and with their tags.
func (r *restoration) undeleteVersions(revisions []revision) {
	type restoredID struct {
		permanode blob.Ref
		pass      int
	}
	passes, isRestored := map[contentID]int{}, map[restoredID]bool{}
	for _, selected := range revisions {
		pass, isKnown := passes[getContentID(&selected.Head)]
		if !isKnown {
			pass = len(passes)
			passes[getContentID(&selected.Head)] = pass
			r.summary.ChangedCount++
		}
		if id := (restoredID{selected.owner.Permanode, pass}); !isRestored[id] {
			isRestored[id] = true
			r.addStep(pass, func() {
				r.detachTransfer(id.permanode)
				r.addOperations(r.newUndelete(&selected))
				r.exceedHeads(slices.AppendSeq([]fold.Head{selected.Head}, r.view.ScanHistory(id.permanode, claim.KeyContent))...)
			})
		}
	}
}

// newUndelete returns a repeat of selected with a new rank, which supersedes the deletes of its file. A reverted
// version becomes a new one instead, which descends from no reverted operation.
func (r *resolver) newUndelete(selected *revision) claim.Operation {
	permanode := selected.owner.Permanode
	operations, repeated := r.view.ListOperations(permanode, claim.KeyContent), fold.ListClaims(selected.Head)
	reverts := reversion{resolver: r, windows: listWindows(r.listRevertRecords())}
	isReverted := reverts.findRevertedClaims(registerID{permanode: permanode, key: claim.KeyContent}, slices.Concat(operations, r.view.ListOperations(permanode, claim.KeyMovedContent)))
	undelete := newOperation(permanode, claim.KeyContent, selected.Value, nil)
	if slices.ContainsFunc(repeated, func(claimRef blob.Ref) bool { return isReverted[claimRef] }) {
		return undelete
	}
	undelete.Repeats, undelete.Supersedes = repeated, slices.Concat(repeated, listLastTombstones(operations))
	return undelete
}

// listLastTombstones returns the claims of the tombstones that none of operations supersedes.
func listLastTombstones(operations []fold.Operation) (claims []blob.Ref) {
	superseded := fold.CollectSuperseded(operations)
	for _, operation := range operations {
		if operation.Value == nil && !superseded.Contains(operation.Claim) {
			claims = append(claims, operation.Claim)
		}
	}
	return claims
}

// undeleteDescendant is undeleteVersions for a name in the restored directory at parentPath.
func (r *restoration) undeleteDescendant(parentPath string, revisions []revision) {
	for index := range revisions {
		r.undeleted.addVersion(slashpath.Join(parentPath, revisions[index].owner.Name), &revisions[index].Head)
	}
	r.undeleteVersions(revisions)
}

func (r *restoration) undeleteDirectory(permanode blob.Ref) {
	r.summary.ChangedCount++
	r.addStep(0, func() {
		r.detachTransfer(permanode)
		r.clearRegisters(permanode, fold.KeyDeletedFrom)
		r.addOperations(newOperation(permanode, claim.KeyDirectory, []byte{}, nil))
	})
}

// undeleteEntry undoes the first of the deletions at path, with the others of the same command.
func (r *restoration) undeleteEntry(path string, current *item, deletions []*deletion) error {
	chosen := deletions[0]
	directories, files := partitionChildren(r.findAllChildren(path))
	owners := directories
	if chosen.owner.IsFile() {
		owners = files
	}
	command, err := r.findDeleteCommand(chosen, owners)
	if err != nil {
		return err
	}
	deletions = slices.DeleteFunc(deletions, func(other *deletion) bool {
		return other.owner.IsFile() != chosen.owner.IsFile() || !isSameCommand(&other.tombstone, &chosen.tombstone)
	})
	if current != nil && !slices.ContainsFunc(deletions, func(next *deletion) bool { return !next.owner.IsDeleted() }) {
		return newClashError(path)
	}
	if !chosen.owner.IsFile() {
		return r.undeleteDirectories(path, listDeletedDirectories(deletions), command)
	}
	revisions := r.listDeletedVersions(command, files, func(tombstone *fold.Head) bool {
		return tombstone.Claim == chosen.tombstone.Claim || command.folderClaims.Contains(tombstone.Claim)
	})
	r.check.addVersion(path, &revisions[0].Head)
	r.undeleteVersions(revisions)
	return nil
}

// undeleteDirectories restores the directories at path, and the descendants that top deleted.
func (r *restoration) undeleteDirectories(path string, directories []fold.Child, top *deleteCommand) error {
	for _, directory := range directories {
		if !r.isPresent(directory) {
			r.undeleteDirectory(directory.Permanode)
		}
	}
	for group := range r.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		childPath := slashpath.Join(path, group[0].Name)
		subdirectories, files := partitionChildren(group)
		subdirectories = slices.DeleteFunc(slices.Clone(subdirectories), func(child fold.Child) bool { return r.findDeletion(child, top.includesTombstone) == nil })
		revisions := r.listDeletedVersions(top, files, top.includesTombstone)
		if len(revisions)+len(subdirectories) == 0 {
			if !slices.ContainsFunc(group, isListedChild) {
				r.summary.OmittedCount++
			}
			continue
		}
		if err := cmp.Or(checkDepth(childPath), r.checkUndelete(childPath, subdirectories, revisions, top)); err != nil {
			return err
		}
		r.undeleteDescendant(path, revisions)
		if err := r.undeleteDirectories(childPath, subdirectories, top); err != nil {
			return err
		}
	}
	return nil
}

// checkUndelete refuses to restore directories and revisions at a path that has an unrelated entry. An
// entry with equal content is related, and so is one that top deleted and a concurrent change kept.
func (r *restoration) checkUndelete(path string, directories []fold.Child, revisions []revision, top *deleteCommand) error {
	current := r.findItem(path)
	if current == nil || (len(revisions) == 0 && slices.ContainsFunc(directories, isListedChild)) {
		return nil
	}
	isEqual := !current.isDirectory() && slices.ContainsFunc(revisions, func(next revision) bool { return getContentID(&next.Head) == getContentID(&current.head) })
	if isEqual || slices.ContainsFunc(current.members, func(member fold.Child) bool { return r.wasDeletedBy(member, top) }) {
		return nil
	}
	return newClashError(path)
}

func isListedChild(child fold.Child) bool { return !child.IsDeleted() }

func (r *resolver) wasDeletedBy(child fold.Child, top *deleteCommand) bool {
	return r.findNewest([]fold.Child{child}, func(head *fold.Head) bool { return isTombstone(head) && top.includesTombstone(head) }) != nil
}

// restoreDirectories gives the listed and deleted directories at path, and their descendants, their state at writeTime.
func (r *restoration) restoreDirectories(path string, directories []fold.Child, writeTime int64) error {
	for index, directory := range directories {
		isSelected, isPresent := len(r.listRevisionsAt(directories[index:index+1], writeTime)) > 0, r.isPresent(directory)
		switch {
		case isSelected && !isPresent:
			r.undeleteDirectory(directory.Permanode)
		case !isSelected && isPresent && r.options.DeleteNewer && path != "":
			r.addStep(0, func() { r.removeDirectory(directory.Permanode) })
			r.summary.ChangedCount++
		}
	}
	for group := range r.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		subdirectories, files := partitionChildren(group)
		childPath := slashpath.Join(path, group[0].Name)
		if err := checkDepth(childPath); err != nil {
			return err
		}
		if r.wasPlainDirectory(subdirectories, files, writeTime) {
			if err := r.restorePlainDirectory(childPath, subdirectories, files, writeTime); err != nil {
				return err
			}
			continue
		}
		if err := r.restoreFiles(path, files, writeTime); err != nil {
			return err
		}
		if err := r.restoreDirectories(childPath, subdirectories, writeTime); err != nil {
			return err
		}
	}
	return nil
}

// restoreFiles restores the listed and deleted files that share a name in the directory at parentPath.
func (r *restoration) restoreFiles(parentPath string, files []fold.Child, writeTime int64) error {
	revisions := r.listRevisionsAt(files, writeTime)
	for _, selected := range revisions {
		if r.options.DeleteNewer && r.isPurged(selected) {
			if err := r.destinations.keepDestinations(selected.owner.Permanode, func(removal *fold.Head) bool { return removal.WriteTime > writeTime }); err != nil {
				return err
			}
		}
	}
	if len(revisions) > 0 {
		if revisions = slices.DeleteFunc(revisions, r.isPurged); len(revisions) == 0 {
			r.summary.PurgedCount++
			return nil
		}
	}
	listed := slices.DeleteFunc(slices.Clone(files), func(file fold.Child) bool { return file.IsDeleted() })
	switch {
	case len(listed) == 0:
		r.undeleteDescendant(parentPath, revisions)
	case len(revisions) > 0:
		r.overwriteFile(r.getRealItem(&item{path: parentPath}, listed), &revisions[0])
	case r.options.DeleteNewer:
		r.addStep(0, func() { r.removeNewerFiles(listed) })
	default:
		r.summary.UnchangedCount++
	}
	return nil
}

// removeNewerFiles deletes files, which share a name, unless they took over the bytes of a pruned file.
func (r *restoration) removeNewerFiles(files []fold.Child) {
	for _, file := range files {
		for head := range r.view.ScanHistory(file.Permanode, claim.KeyContent) {
			if r.destinations.isKept[getWriteID(file.Permanode, &head)] {
				r.summary.UnchangedCount++
				return
			}
		}
	}
	r.removeSubtrees(files)
	r.summary.ChangedCount++
}
