package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A move onto a file, a move to another project and a conversion to a bundle delete one permanode and write its bytes
// to another. Once the source is pruned, an undo cannot bring it back, so it must keep the destination.

type commandID struct {
	author    claim.DeviceID
	writeTime int64
}

// writeID names the operations of one command on one permanode.
type writeID struct {
	commandID
	permanode blob.Ref
}

func getWriteID(permanode blob.Ref, head *fold.Head) writeID {
	return writeID{commandID{head.Author, head.WriteTime}, permanode}
}

// conversion has the permanodes of a new bundle, and of the directories that it replaced.
type conversion struct {
	permanodes []blob.Ref
	isKept     bool
}

// commandWrites indexes the versions that one command wrote in one project.
type commandWrites struct {
	filesByRoot map[tree.Root][]blob.Ref
	// conversions is keyed by the permanodes of the plain files.
	conversions map[blob.Ref]*conversion
}

// destinationFinder adds to isKept the writes that took over the bytes of files of one project.
type destinationFinder struct {
	*resolver
	isKept   map[writeID]bool
	commands map[commandID]*commandWrites
}

func (r *resolver) newDestinationFinder(isKept map[writeID]bool) *destinationFinder {
	return &destinationFinder{resolver: r, isKept: isKept, commands: map[commandID]*commandWrites{}}
}

// keepDestinations follows those removals of a version of the file source that isUndone accepts.
func (f *destinationFinder) keepDestinations(source blob.Ref, isUndone func(*fold.Head) bool) error {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent} {
		for _, removal := range f.view.ListOperations(source, key) {
			if (removal.Value != nil && !isDiscard(&removal.Head)) || !isUndone(&removal.Head) {
				continue
			}
			if err := f.keepLocalDestinations(source, &removal); err != nil {
				return err
			}
		}
	}
	for _, record := range f.view.ListOperations(source, fold.KeyMovedTo) {
		transfer, err := fold.DecodeTransfer(record.Value)
		if err != nil || !isUndone(&record.Head) { // A tombstone does not decode.
			continue
		}
		err = f.namespace.options.Fold.Read(transfer.Project, func(view *fold.View) error {
			if copied, isKnown := view.GetVersion(transfer.Permanode, transfer.Claim); isKnown {
				f.isKept[getWriteID(transfer.Permanode, &copied)] = true
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *destinationFinder) keepLocalDestinations(source blob.Ref, removal *fold.Operation) error {
	writes, err := f.loadCommandWrites(commandID{removal.Author, removal.WriteTime})
	if err != nil {
		return err
	}
	var destinations []blob.Ref
	if converted := writes.conversions[source]; converted != nil && !converted.isKept {
		converted.isKept, destinations = true, slices.Clone(converted.permanodes)
	}
	for _, claimRef := range removal.Supersedes {
		if removed, isKnown := f.view.GetVersion(source, claimRef); isKnown {
			destinations = append(destinations, writes.filesByRoot[removed.Content().Root]...)
		}
	}
	for _, permanode := range destinations {
		f.isKept[getWriteID(permanode, &removal.Head)] = true
	}
	return nil
}

func (f *destinationFinder) loadCommandWrites(command commandID) (*commandWrites, error) {
	if writes := f.commands[command]; writes != nil {
		return writes, nil
	}
	writes := &commandWrites{filesByRoot: map[tree.Root][]blob.Ref{}, conversions: map[blob.Ref]*conversion{}}
	for claimRef := range scanWindows(f.view, []revertWindow{{device: command.author, since: command.writeTime, until: command.writeTime}}) {
		written, err := f.namespace.ReadClaim(claimRef)
		if err != nil {
			return nil, err
		}
		for _, operation := range written.Operations {
			if operation.Key != claim.KeyContent || operation.Value == nil || len(operation.Repeats) > 0 {
				continue
			}
			value := (&fold.Head{Value: operation.Value}).Content()
			if value.Root.Size > 0 {
				writes.filesByRoot[value.Root] = append(writes.filesByRoot[value.Root], operation.Permanode)
			}
			if value.IsBundle() {
				f.indexConverted(writes, &conversion{permanodes: []blob.Ref{operation.Permanode}}, listConvertedDirectories(f.view, operation.Permanode))
			}
		}
	}
	f.commands[command] = writes
	return writes, nil
}

// indexConverted adds children and their descendants to converted.
func (f *destinationFinder) indexConverted(writes *commandWrites, converted *conversion, children []fold.Child) {
	directories, files := partitionChildren(children)
	for _, file := range files {
		writes.conversions[file.Permanode] = converted
	}
	converted.permanodes = append(converted.permanodes, listPermanodes(directories)...)
	for group := range f.view.ScanChildren(listPermanodes(directories), fold.Listed|fold.Deleted, "") {
		f.indexConverted(writes, converted, group)
	}
}

// prunedSources has the files of one project that a reverted claim has changed, and that have a pruned version.
type prunedSources struct {
	reversion *reversion
	finder    *destinationFinder
	files     []blob.Ref
}

// findKeptWrites sets r.isKept. A file can have moved through several projects, so it reads all of them.
func (n *Namespace) findKeptWrites(ctx context.Context, r *reversion) (err error) {
	r.isKept = map[writeID]bool{}
	reversions := []*reversion{r}
	for _, project := range n.listOtherProjects(r.project) {
		other := n.newResolver(project, n.options.Fold.OpenView(project))
		defer func() { err = errors.Join(err, other.view.Close()) }()
		reversions = append(reversions, &reversion{resolver: other, windows: append(listWindows(other.listRevertRecords()), r.windows...), isKept: r.isKept})
	}
	projects := make([]prunedSources, len(reversions))
	for index, next := range reversions {
		projects[index] = prunedSources{reversion: next, finder: next.newDestinationFinder(r.isKept)}
		if projects[index].files, err = next.listPrunedFiles(ctx); err != nil {
			return err
		}
	}
	// A kept version may be pruned itself, after a further move.
	for keptCount := -1; keptCount < len(r.isKept); {
		keptCount = len(r.isKept)
		for _, project := range projects {
			for _, file := range project.files {
				if !project.reversion.needsPrunedVersion(file) {
					continue
				}
				if err := project.finder.keepDestinations(file, project.reversion.isCovered); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

func (n *Namespace) listOtherProjects(excluded claim.ProjectID) []claim.ProjectID {
	if n.options.ListProjects == nil {
		return nil
	}
	return slices.DeleteFunc(n.options.ListProjects(), func(project claim.ProjectID) bool { return project == excluded })
}

func (r *reversion) listPrunedFiles(ctx context.Context) (files []blob.Ref, err error) {
	if len(r.view.ListAppliedPurges()) == 0 {
		return nil, nil
	}
	isExamined := map[blob.Ref]bool{}
	for claimRef := range scanWindows(r.view, r.windows) {
		written, err := r.namespace.ReadClaim(claimRef)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		for _, operation := range written.Operations {
			if file := operation.Permanode; operation.Key.HasContentValue() && !isExamined[file] {
				isExamined[file] = true
				if slices.ContainsFunc(slices.Collect(r.view.ScanHistory(file, claim.KeyContent)), func(head fold.Head) bool { return r.view.IsPurged(file, claim.KeyContent, &head) }) {
					files = append(files, file)
				}
			}
		}
	}
	return files, nil
}

// needsPrunedVersion reports whether the revert would list a pruned version of file.
func (r *reversion) needsPrunedVersion(file blob.Ref) bool {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent} {
		if expected, _ := r.listExpectedHeads(registerID{permanode: file, key: key}); len(expected) > 0 {
			return slices.ContainsFunc(expected, func(head fold.Head) bool { return r.view.IsPurged(file, key, &head) })
		}
	}
	return false
}
