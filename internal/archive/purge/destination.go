package purge

import (
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// commandKey identifies the claims of one command.
type commandKey struct {
	author    claim.DeviceID
	writeTime int64
}

// projectVersion is a version of the pruned project, or of one that a file was moved to.
type projectVersion struct {
	copies.Version
	project claim.ProjectID
}

// destinationFinder finds the files that took over the bytes of deleted ones, in a move onto a file or to another
// project, or in a conversion to a bundle.
type destinationFinder struct {
	*Service
	project claim.ProjectID
	// commands has the unpurged versions of each command by their trees, and its bundles also under the zero root.
	commands map[commandKey]map[tree.Root][]copies.Version
}

// listRequiredVersions returns what must have its copies before entry lets a prune take the earlier versions of file.
// isKnown is false if entry moved the file to another project, and this device lacks the claim of the copy.
func (f destinationFinder) listRequiredVersions(file *prunedFile, entry *historyEntry) (required []projectVersion, isKnown bool, err error) {
	versions, err := f.listSuccessorVersions(file, entry)
	for _, version := range versions {
		required = append(required, projectVersion{version, f.project})
	}
	transfer, isTransferred := file.transfers[commandKey{entry.Author, entry.WriteTime}]
	if !isTransferred || entry.Value != nil || err != nil {
		return required, true, err
	}
	err = f.fold.Read(transfer.Project, func(view *fold.View) error {
		var head fold.Head
		if head, isKnown = view.GetVersion(transfer.Permanode, transfer.Claim); view.IsVersionPurged(transfer.Permanode, transfer.Claim) {
			isKnown = true
		} else if isKnown {
			version := copies.Version{Claim: transfer.Claim, Permanode: transfer.Permanode, Root: head.Content().Root}
			required = append(required, projectVersion{version, transfer.Project})
		}
		return nil
	})
	return required, isKnown, err
}

// listTransfers returns the moves of a file to other projects by their commands.
func listTransfers(view *fold.View, permanode blob.Ref) map[commandKey]fold.Transfer {
	transfers := map[commandKey]fold.Transfer{}
	for _, operation := range view.ListOperations(permanode, fold.KeyMovedTo) {
		if transfer, err := fold.DecodeTransfer(operation.Value); err == nil { // A tombstone does not decode.
			transfers[commandKey{operation.Author, operation.WriteTime}] = transfer
		}
	}
	return transfers
}

// listSuccessorVersions returns the part of listRequiredVersions that is in the pruned project.
func (f destinationFinder) listSuccessorVersions(file *prunedFile, entry *historyEntry) ([]copies.Version, error) {
	if entry.Value != nil {
		return []copies.Version{{Claim: entry.Claim, Permanode: file.permanode, Root: entry.Content().Root}}, nil
	}
	written, err := f.listWrittenVersions(commandKey{entry.Author, entry.WriteTime})
	versions := append([]copies.Version{{Claim: entry.Claim, Root: tree.GetEmptyRoot()}}, written[tree.Root{}]...)
	for _, predecessor := range file.listPredecessors(entry) {
		if equal := written[predecessor.Content().Root]; len(equal) > 0 {
			versions = append(versions, equal[0])
		}
	}
	return versions, err
}

func (f destinationFinder) listWrittenVersions(key commandKey) (map[tree.Root][]copies.Version, error) {
	if written := f.commands[key]; written != nil {
		return written, nil
	}
	written := map[tree.Root][]copies.Version{}
	f.commands[key] = written
	return written, f.fold.Read(f.project, func(view *fold.View) error {
		for writeTime, ref := range view.ScanAuthorClaims(key.author, key.writeTime) {
			if writeTime != key.writeTime {
				break
			}
			source, err := f.listing.options.Replica.ReadClaim(ref)
			if err != nil {
				return err
			}
			for _, reference := range source.ListReferences() {
				if reference.IsMove || view.IsVersionPurged(reference.Permanode, ref) {
					continue
				}
				version := copies.Version{Claim: ref, Permanode: reference.Permanode, Root: reference.Root}
				written[version.Root] = append(written[version.Root], version)
				if head, _ := view.GetVersion(reference.Permanode, ref); head.Content().IsBundle() {
					written[tree.Root{}] = append(written[tree.Root{}], version)
				}
			}
		}
		return nil
	})
}
