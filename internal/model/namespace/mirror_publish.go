package namespace

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// ErrStale refuses a change whose source or parent directory is no longer where the caller saw it.
var ErrStale = errors.New("the entry or its directory has changed in the project")

// ChangeKind selects what a Change does.
type ChangeKind uint8

// The kinds of changes.
const (
	ChangePut ChangeKind = iota
	ChangeCreateDirectory
	ChangeMove
	ChangeDelete
)

// Change is something that has happened on a mirroring disk. It is never refused because its name is
// taken: the fold then lists both entries, as it does if the other one arrives later.
type Change struct {
	Kind ChangeKind
	// Path is the entry that results, or that is deleted. Parent is a member of the directory that contains it.
	Path   string
	Parent blob.Ref
	// Source is the path that a move starts from. It is empty for the directory of Origin if the project has deleted that.
	Source string
	// Base is the version that is replaced, moved or deleted. For a directory it has only a Permanode.
	Base Base
	// Origin, if set, limits what the change supersedes. With Base.IsNone, it is the file that was moved to Path.
	Origin *Origin
	// Content is the value of a put. Its tree is stored by the time the claim is committed.
	Content claim.Content
	// DeletedChildren has the sorted names of the files that the delete of a directory covers. Any other child refuses it.
	DeletedChildren []string
	// Template has the tags and attributes of a new entry.
	Template Entry
	// StaleSave, if set, is recorded in the claim of a put.
	StaleSave *claim.StaleSave
	// IsConcurrent makes a put add a new file that ranks by its write time alone, so it need not become primary.
	IsConcurrent bool
	// DriveMark, if set, is the value of an operation with KeyDriveMark on the file that is saved, moved or deleted.
	DriveMark []byte
}

// ChangeResult is the outcome of a Change.
type ChangeResult struct {
	// Entry is nil for a delete and after a refusal. The Claim of a new version is zero until it is committed.
	Entry *Entry
	Err   error
}

// PublishOptions modifies PublishChanges.
type PublishOptions struct {
	// WriteTime is that of the claims, by which Restore sees several deletes as one command. Zero selects the present.
	WriteTime int64
	// FolderMark, if set, is stored in each claim. GetFolderMark returns it.
	FolderMark []byte
	// BeforeCommit is called before each claim is committed, with the results from index on. Its error ends the command.
	BeforeCommit func(writeTime int64, index int, results []ChangeResult) error
}

// keyFolderMark is unknown to the fold, which ignores the operation.
const keyFolderMark claim.Key = "folder"

// KeyDriveMark is ignored by the fold too.
const KeyDriveMark claim.Key = "drive"

// GetFolderMark returns the PublishOptions.FolderMark of written, or nil.
func GetFolderMark(written *claim.Claim) []byte {
	for _, operation := range slices.Backward(written.Operations) {
		if operation.Key == keyFolderMark {
			return operation.Value
		}
	}
	return nil
}

// PublishChanges plans changes on one snapshot, so no two of them may concern the same name or file. One that writes
// a register of an earlier one all the same, as the changes of two sides of a conflict can, is refused with ErrStale.
func (n *Namespace) PublishChanges(ctx context.Context, project claim.ProjectID, changes []Change, options PublishOptions) ([]ChangeResult, error) {
	if err := n.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return nil, err
	}
	results, paths := make([]ChangeResult, len(changes)), make([]string, 0, len(changes))
	for _, change := range changes {
		if paths = append(paths, change.Path); change.Kind == ChangeMove {
			paths = append(paths, change.Source)
		}
	}
	writeTime := cmp.Or(options.WriteTime, n.options.Now().UnixNano())
	planOptions := commandOptions{timestamp: writeTime, folderMark: options.FolderMark, lockPolicy: recordAgainstLock}
	_, err := n.runLocked(ctx, project, paths, planOptions, func(p *plan) error {
		for first, index := 0, 0; index < len(changes); index++ {
			results[index].Entry, results[index].Err = p.planIndependentChange(changes[index])
			// Half of a claim is left for the next change, so that the plan commits none by itself.
			if index < len(changes)-1 && p.bodySize < maxOperationsSize/2 {
				continue
			}
			if err := cmp.Or(p.err, p.view.Err(), options.BeforeCommit(writeTime, first, results[first:index+1])); err != nil {
				return err
			}
			p.commitClaim()
			first = index + 1
		}
		return p.err
	})
	return results, err
}

// planIndependentChange refuses a change that would make the plan commit the earlier ones before PublishOptions.BeforeCommit.
func (p *plan) planIndependentChange(change Change) (*Entry, error) {
	earlier := *p
	p.body.Operations, p.bodySize, p.isAssigned, p.excess, p.unsignedEntries = nil, 0, map[registerID]bool{}, nil, nil
	entry, err := p.planChange(change)
	if marked := change.Base.Permanode; change.DriveMark != nil && len(p.body.Operations) > 0 && err == nil {
		if change.Kind == ChangePut {
			marked = entry.Permanode
		}
		p.addOperations(newOperation(marked, KeyDriveMark, change.DriveMark, nil))
	}
	added := *p
	p.body.Operations, p.bodySize, p.isAssigned, p.excess, p.unsignedEntries = earlier.body.Operations, earlier.bodySize, earlier.isAssigned, earlier.excess, earlier.unsignedEntries
	isDependent := p.bodySize > 0 && p.bodySize+added.bodySize > maxOperationsSize
	for register := range added.isAssigned {
		isDependent = isDependent || p.isAssigned[register]
	}
	if err != nil || isDependent {
		return nil, cmp.Or(err, ErrStale)
	}
	maps.Copy(p.isAssigned, added.isAssigned)
	p.body.Operations, p.bodySize = append(p.body.Operations, added.body.Operations...), p.bodySize+added.bodySize
	p.excess, p.unsignedEntries = append(p.excess, added.excess...), append(p.unsignedEntries, added.unsignedEntries...)
	return entry, nil
}

func (p *plan) planChange(change Change) (*Entry, error) {
	parentPath, name := slashpath.Split(change.Path)
	if !isDirectoryWithMember(p.findAncestor(parentPath), change.Parent) {
		return nil, ErrStale
	}
	if change.Kind == ChangeDelete {
		return nil, p.deleteMirrored(change)
	}
	if _, err := NormalizePath(change.Path); err != nil {
		return nil, err
	}
	current := p.findItem(change.Path)
	if err := checkNewNames(name); err != nil && current == nil {
		return nil, err
	}
	switch change.Kind {
	case ChangeCreateDirectory:
		if current != nil && current.isDirectory() {
			return new(p.describeItem(current)), nil
		}
		return p.createDirectory(change.Path, change.Template), nil
	case ChangeMove:
		return p.moveMirrored(change)
	}
	change.Template = p.markPartialCopy(change)
	return p.putMirrored(change, current)
}

func isDirectoryWithMember(found *item, permanode blob.Ref) bool {
	if found == nil || !found.isDirectory() {
		return false
	}
	_, isMember := found.findMember(permanode)
	return isMember
}

func (p *plan) putMirrored(change Change, current *item) (*Entry, error) {
	isMove := change.Base.IsNone && !change.IsConcurrent
	// The caller decides whether its file is the one that has moved, once it has seen the move.
	if path, isListed := p.view.GetPath(change.Base.Permanode); !change.Base.IsNone && !isRealPathOf(path, change.Path) {
		if isListed {
			return nil, ErrStale
		}
		change.Base = Base{IsNone: true}
	}
	if change.IsConcurrent && p.findItemLock(current) != nil {
		return p.createFile(change.Path, claim.SetLockLevel(change.Content.Encode(), p.selectAddLevel(current)), change.Template, noPrimary), nil
	}
	if current != nil && (current.isDirectory() || change.IsConcurrent) {
		current = nil
	}
	if change.Origin != nil && isMove {
		return p.putMovedFile(change, current)
	}
	if change.Origin != nil && !change.Base.IsNone {
		if entry := p.keepSeenCopy(change); entry != nil {
			return entry, nil
		}
	}
	entry, err := p.putFile(change.Path, current, change.Content.Encode(), change.Base, change.Template)
	if err == nil && change.StaleSave != nil {
		p.addOperations(newOperation(entry.Permanode, claim.KeyStaleSave, change.StaleSave.Encode(), nil))
	}
	return entry, err
}

// isRealPathOf reports whether an entry whose real path is realPath can be listed at path.
func isRealPathOf(realPath, path string) bool {
	parent, name := slashpath.Split(path)
	return realPath == path || slices.ContainsFunc(listSourceNames(name), func(source string) bool { return realPath == slashpath.Join(parent, source) })
}

func (p *plan) moveMirrored(change Change) (*Entry, error) {
	origin := change.Origin
	if origin != nil && change.Source == "" {
		return p.moveDeletedDirectory(change), nil
	}
	source := p.findItem(change.Source)
	if source == nil || slashpath.Contains(change.Source, change.Path) {
		return nil, ErrStale
	}
	if _, isMember := source.findMember(change.Base.Permanode); !isMember || source.head.Claim != change.Base.Claim {
		return nil, ErrStale
	}
	entry, err := p.moveMirroredItem(source, change)
	if err == nil && origin != nil && origin.HasMoved {
		p.keepUnseenLocations(source, origin)
	}
	return entry, err
}

func (p *plan) moveMirroredItem(source *item, change Change) (*Entry, error) {
	moved := p.describeItem(source)
	switch moved.setPath(change.Path); {
	case source.isDirectory():
	case change.Origin == nil || change.Origin.IsInConflict:
		return p.moveFile(source, moved), nil
	default:
		return p.moveAllVersions(source, moved), nil
	}
	p.moveDirectory(source, change.Path)
	return &moved, nil
}

// deleteMirrored treats a version that is already gone as deleted.
func (p *plan) deleteMirrored(change Change) error {
	origin := change.Origin
	if !change.Base.Claim.IsZero() && origin != nil {
		p.deleteOrigin(origin)
		return nil
	}
	if !change.Base.Claim.IsZero() {
		_ = p.deletePath(change.Path, DeleteOptions{Base: change.Base}) // Its only refusal is that nothing is left to delete.
		return nil
	}
	current := p.findItem(change.Path)
	if !isDirectoryWithMember(current, change.Base.Permanode) {
		return ErrStale
	}
	for group := range p.view.ScanChildren(current.listParents(), fold.Listed, "") {
		directories, _ := partitionChildren(group)
		if _, isCovered := slices.BinarySearch(change.DeletedChildren, group[0].Name); !isCovered || len(directories) > 0 {
			return ErrStale
		}
	}
	err := p.deleteDirectory(current, len(change.DeletedChildren) > 0)
	if err == nil && origin != nil && origin.HasMoved {
		p.recordSeenLocation(current, origin)
	}
	return err
}

// Destination is the path that an item creates or overwrites.
type Destination struct{ Path string }

// AddTree adds a put of a tree that the caller has written and flushed with a content.Writer, which
// stays open until the batch is committed.
func (b *Batch) AddTree(ctx context.Context, destination Destination, root tree.Root, options PutOptions) error {
	return b.addStep(ctx, false, destination, func(p *plan, paths []string) (outcome, error) { return b.planPut(p, paths[0], root, options) })
}

// addStep adds an item that changes destination.
func (b *Batch) addStep(ctx context.Context, isDirectory bool, destination Destination, step func(p *plan, paths []string) (outcome, error)) error {
	return b.addItem(ctx, isDirectory, []string{destination.Path}, func(_ *batchGroup, paths []string) (planStep, error) {
		return func(p *plan) (outcome, error) { return step(p, paths) }, nil
	})
}
