package bundleview

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

// edit is a change of some members of a bundle.
type edit struct {
	*location
	writer *content.Writer
	// base, unless it is zero, is the version of the bundle in which the client saw the member.
	base blob.Ref
	// start, unless it is nil, replaces base: it is the bundle at the start of an import, or zero if there was none.
	start *namespace.Entry
	// replacedPaths are the members that an import replaces, with their descendants.
	replacedPaths []string
	// condition, unless it is nil, applies to the member in the listed version.
	condition namespace.Condition
	// isDelete makes the members that have changed since base stay, as files do.
	isDelete bool
	// apply changes draft, which starts as manifest.
	apply func(manifest bundle.Manifest, draft bundle.Draft) error
}

// errSuperseded means that a command other than an edit has changed the bundle since the edit read it.
var errSuperseded = errors.New("the bundle has changed during the request")

// listedVersion is the namespace.Condition that its claim is the listed version.
type listedVersion blob.Ref

func (expected listedVersion) CheckCurrent(current *namespace.Entry) error {
	if current == nil || current.Claim != blob.Ref(expected) {
		return errSuperseded
	}
	return nil
}

// applyEdit atomically changes the listed version of the bundle, and returns the entry of the result.
// If the member has changed since e.base, the listed version stays as a conflict copy.
func (v *View) applyEdit(ctx context.Context, e edit) (saved namespace.Entry, err error) {
	const maxAttemptCount = 100
	mutex := &v.editMutexes[int(e.bundle.Permanode[0])%len(v.editMutexes)]
	mutex.Lock()
	defer mutex.Unlock()
	for range maxAttemptCount {
		if saved, err = v.attemptEdit(ctx, e); !errors.Is(err, errSuperseded) {
			return saved, err
		}
	}
	return saved, errcode.Conflict.Errorf("path %.200q: %w, %d times", e.getPath(), err, maxAttemptCount)
}

func (v *View) attemptEdit(ctx context.Context, e edit) (saved namespace.Entry, err error) {
	manifest, err := v.loadListedVersion(ctx, e)
	if err != nil {
		return saved, err
	}
	base, baseManifest, err := v.selectBase(ctx, e, manifest)
	if err != nil {
		return saved, err
	}
	draft := bundle.NewDraft(manifest)
	if err = e.apply(manifest, draft); err == nil && e.isDelete {
		base, err = e.bundle, keepChangedMembers(draft, listSubtree(manifest, e.memberPath), baseManifest)
	}
	if err != nil {
		return saved, err
	}
	if _, err := v.fetchVersion(ctx, e.project, e.bundle, namespace.OpenOptions{}); err != nil {
		return saved, err
	}
	removeOutdatedSidecars(v.content.GetTrees(e.project), manifest, draft)
	value, err := bundle.WriteBundle(ctx, e.writer, draft.BuildManifest())
	if err != nil {
		return saved, err
	}
	saved, err = v.saveVersion(ctx, e.project, e.bundle.Path, value, getBase(base), listedVersion(e.bundle.Claim))
	if errors.Is(err, errcode.CatchingUp) && e.condition == nil {
		return v.saveVersion(ctx, e.project, e.bundle.Path, value, getBase(base), nil)
	}
	return saved, err
}

// listSubtree returns the member at path, if there is one, and its descendants.
func listSubtree(manifest bundle.Manifest, path string) bundle.Manifest {
	if member, isMember := manifest.FindMember(path); isMember {
		return append(bundle.Manifest{member}, manifest.ListDescendants(path)...)
	}
	return nil
}

// keepChangedMembers adds those of members to draft that differ from base.
func keepChangedMembers(draft bundle.Draft, members, base bundle.Manifest) (err error) {
	for _, member := range members {
		if seen, _ := base.FindMember(member.Path); seen != member {
			err = cmp.Or(err, draft.PutMember(member))
		}
	}
	return err
}

func getBase(entry namespace.Entry) namespace.Base {
	return namespace.Base{Claim: entry.Claim, Permanode: entry.Permanode, IsNone: entry.Claim.IsZero()}
}

// loadListedVersion sets e.bundle to the listed version, checks e.condition, and returns the manifest.
func (v *View) loadListedVersion(ctx context.Context, e edit) (bundle.Manifest, error) {
	listed, err := v.namespace.GetEntry(ctx, e.project, e.bundle.Path)
	if errors.Is(err, errcode.NotFound) && e.condition != nil {
		err = cmp.Or(e.condition.CheckCurrent(nil), err)
	}
	if err != nil {
		return nil, err
	}
	if !listed.Content.IsBundle() {
		return nil, errcode.Conflict.Errorf("the bundle %.200q was replaced during the request", listed.Path)
	}
	e.bundle = listed
	manifest, err := v.fetchManifest(ctx, e.project, listed, 0)
	if err != nil {
		return nil, err
	}
	return manifest, checkCondition(e.condition, listed, manifest, e.memberPath)
}

// selectBase returns the version that the edit supersedes. That is the listed one, which has manifest, unless
// the member has changed since e.base.
func (v *View) selectBase(ctx context.Context, e edit, manifest bundle.Manifest) (namespace.Entry, bundle.Manifest, error) {
	if e.start != nil {
		return v.selectImportBase(ctx, e, manifest)
	}
	if e.base.IsZero() || e.base == e.bundle.GetVersionID() {
		return e.bundle, manifest, nil
	}
	base, err := v.findVersion(ctx, e.project, e.bundle.Path, e.base)
	if err != nil || !base.Content.IsBundle() {
		return base, nil, cmp.Or(err, errcode.Conflict.Errorf("base %s is not in the history of the bundle %.200q", e.base, e.bundle.Path))
	}
	baseManifest, err := v.fetchManifest(ctx, e.project, base, 0)
	if slices.Equal(listSubtree(baseManifest, e.memberPath), listSubtree(manifest, e.memberPath)) {
		return e.bundle, manifest, err
	}
	return base, baseManifest, err
}

// selectImportBase is selectBase for e.start and e.replacedPaths.
func (v *View) selectImportBase(ctx context.Context, e edit, manifest bundle.Manifest) (_ namespace.Entry, startManifest bundle.Manifest, err error) {
	if e.start.Content.IsBundle() {
		startManifest, err = v.fetchManifest(ctx, e.project, *e.start, 0)
	}
	if slices.ContainsFunc(e.replacedPaths, func(path string) bool {
		return !slices.Equal(listSubtree(startManifest, path), listSubtree(manifest, path))
	}) {
		return *e.start, startManifest, err
	}
	return e.bundle, manifest, err
}

// GetPutOptions returns the options with which a batch saves value, a bundle, on base.
func GetPutOptions(value claim.Content, base namespace.Base) namespace.PutOptions {
	return namespace.PutOptions{Base: base, ModTime: time.Unix(0, value.ModTime), Bundle: value.Bundle}
}

// saveVersion saves value on base if condition, which may be nil, holds for the listed entry.
func (v *View) saveVersion(ctx context.Context, project claim.ProjectID, path string, value claim.Content, base namespace.Base, condition namespace.Condition) (namespace.Entry, error) {
	options := GetPutOptions(value, base)
	options.Condition = condition
	return v.commitItem(ctx, project, func(batch *namespace.Batch) error {
		return batch.AddTree(ctx, namespace.Destination{Path: path}, value.Root, options)
	})
}

// commitItem gives an unchanged bundle no new version, but a claim with which it survives a concurrent delete.
func (v *View) commitItem(ctx context.Context, project claim.ProjectID, addItem func(*namespace.Batch) error) (namespace.Entry, error) {
	var saved namespace.Entry
	var itemErr error
	batch, err := v.namespace.NewBatch(ctx, project, namespace.BatchOptions{
		ConfirmUnchanged: true, OnSaved: func(entry namespace.Entry) { saved = entry }, OnResult: func(result namespace.ItemResult) { itemErr = result.Err },
	})
	if err != nil {
		return namespace.Entry{}, err
	}
	defer batch.Close()
	if err = addItem(batch); err == nil {
		_, err = batch.Commit(ctx)
	}
	return saved, cmp.Or(err, itemErr)
}

// changeMembers is applyEdit for a change that adds no content.
func (v *View) changeMembers(ctx context.Context, e edit) (blob.Ref, error) {
	e.writer = v.content.NewWriter(e.project)
	defer e.writer.Close()
	saved, err := v.applyEdit(ctx, e)
	return saved.Claim, err
}

func writeMember(ctx context.Context, writer *content.Writer, path string, source io.Reader, options namespace.PutOptions) (bundle.Member, error) {
	root, err := writer.WriteFile(ctx, source)
	if options.ModTime.IsZero() {
		options.ModTime = time.Now()
	}
	return bundle.Member{Path: path, Content: claim.Content{
		Root: root, IsSymlink: options.IsSymlink, IsExecutable: options.IsExecutable, ModTime: int64(options.ModTime.Sub(time.Unix(0, 0))),
	}}, err
}

// PutFile is Namespace.PutFile. In a bundle it saves a new version of the bundle, and returns the member's entry.
func (v *View) PutFile(ctx context.Context, project claim.ProjectID, path string, source io.Reader, options namespace.PutOptions) (namespace.Entry, error) {
	at, err := v.findBundle(ctx, project, path, blob.Ref{})
	switch {
	case err != nil:
		return namespace.Entry{}, err
	case at == nil:
		return v.namespace.PutFile(ctx, project, path, source, options)
	case at.memberPath == "":
		return namespace.Entry{}, newIsDirectoryError(at.getPath())
	}
	if err := v.namespace.CheckUnlocked(at.bundle); err != nil {
		return namespace.Entry{}, err
	}
	writer := v.content.NewWriter(project)
	defer writer.Close()
	member, err := writeMember(ctx, writer, at.memberPath, source, options)
	if err != nil {
		return namespace.Entry{}, err
	}
	saved, err := v.applyEdit(ctx, edit{location: at, writer: writer, base: cmp.Or(options.Base.Claim, at.bundle.GetVersionID()), condition: options.Condition, apply: func(_ bundle.Manifest, draft bundle.Draft) error {
		if existing, exists := draft[member.Path]; exists && options.IsExclusive && existing.Content.Root != member.Content.Root {
			return errcode.Conflict.Errorf("path %.200q already has different content", at.getPath())
		}
		return draft.PutMember(member)
	}})
	saved.IsComplete = true
	return describeMember(saved, member), err
}

// CreateDirectory is Namespace.CreateDirectoryIf.
func (v *View) CreateDirectory(ctx context.Context, project claim.ProjectID, path string, condition namespace.Condition) (blob.Ref, error) {
	at, err := v.findBundle(ctx, project, path, blob.Ref{})
	if at == nil && err == nil {
		return v.namespace.CreateDirectoryIf(ctx, project, path, condition)
	}
	if err != nil {
		return blob.Ref{}, err
	}
	if at.memberPath == "" {
		return blob.Ref{}, namespace.Precondition{Condition: condition}.CheckEntry(at.bundle)
	}
	manifest, err := v.fetchManifest(ctx, project, at.bundle, 0)
	if err != nil {
		return blob.Ref{}, err
	}
	if existing, _ := manifest.FindMember(at.memberPath); existing.IsDirectory {
		return blob.Ref{}, checkCondition(condition, at.bundle, manifest, at.memberPath)
	}
	return v.changeMembers(ctx, edit{location: at, condition: condition, apply: func(_ bundle.Manifest, draft bundle.Draft) error {
		return draft.PutMember(bundle.Member{Path: at.memberPath, IsDirectory: true})
	}})
}

// Delete is Namespace.Delete. Like a directory that has children, a bundle needs options.IsRecursive, unless
// options.Base names its version.
func (v *View) Delete(ctx context.Context, project claim.ProjectID, path string, options namespace.DeleteOptions) (blob.Ref, error) {
	at, err := v.findBundle(ctx, project, path, blob.Ref{})
	switch {
	case err != nil:
		return blob.Ref{}, err
	case at == nil || (at.memberPath == "" && (options.IsRecursive || !options.Base.Claim.IsZero())):
		return v.namespace.Delete(ctx, project, path, options)
	case at.memberPath == "":
		return blob.Ref{}, errcode.Conflict.Errorf("path %.200q is a bundle; deleting it needs the option recursive", at.getPath())
	}
	return v.changeMembers(ctx, edit{location: at, base: options.Base.Claim, condition: options.Expected.Condition, isDelete: true, apply: func(manifest bundle.Manifest, draft bundle.Draft) error {
		if !options.IsRecursive && len(manifest.ListDescendants(at.memberPath)) > 0 {
			return errcode.Conflict.Errorf("directory %.200q is not empty; deleting it needs the option recursive", at.getPath())
		}
		draft.RemoveSubtree(at.memberPath)
		return checkMember(manifest, at, namespace.Precondition{Claim: options.Expected.Claim, Permanode: options.Expected.Permanode})
	}})
}

// Move is Namespace.Move. A member moves only within its bundle, and a bundle neither replaces nor is replaced,
// except by its own conflict copy.
func (v *View) Move(ctx context.Context, sourceProject claim.ProjectID, source string, destinationProject claim.ProjectID, destination string, options namespace.MoveOptions) (blob.Ref, error) {
	from, fromErr := v.findBundle(ctx, sourceProject, source, blob.Ref{})
	to, toErr := v.findBundle(ctx, destinationProject, destination, blob.Ref{})
	if err := cmp.Or(fromErr, toErr); err != nil {
		return blob.Ref{}, err
	}
	isFromMember, isToMember := from != nil && from.memberPath != "", to != nil && to.memberPath != ""
	switch {
	case isFromMember && isToMember && sourceProject == destinationProject && from.bundle.Path == to.bundle.Path:
		return v.changeMembers(ctx, edit{location: from, apply: func(manifest bundle.Manifest, draft bundle.Draft) error {
			if err := checkMember(manifest, from, options.Expected); err != nil {
				return err
			}
			if _, exists := draft[to.memberPath]; exists && options.IsExclusive {
				return errcode.Conflict.Errorf("destination %.200q already exists", destination)
			}
			return moveMembers(manifest, draft, from, to)
		}})
	case isFromMember || isToMember:
		return blob.Ref{}, errcode.Invalid.Errorf("source %.200q and destination %.200q are not in the same bundle; copy the entry with get and put instead", source, destination)
	}
	return v.namespace.Move(ctx, sourceProject, source, destinationProject, destination, options)
}

// checkCondition checks a member of the bundle owner, which may be absent, against condition, which may be nil.
func checkCondition(condition namespace.Condition, owner namespace.Entry, manifest bundle.Manifest, memberPath string) error {
	if condition == nil {
		return nil
	}
	if member, exists := manifest.FindMember(memberPath); exists {
		return condition.CheckCurrent(new(describeMember(owner, member)))
	}
	return condition.CheckCurrent(nil)
}

// checkMember returns an error unless the member at a location exists and satisfies expected.
func checkMember(manifest bundle.Manifest, at *location, expected namespace.Precondition) error {
	member, err := requireMember(manifest, at)
	if err != nil {
		return err
	}
	return expected.CheckEntry(describeMember(at.bundle, member))
}

func moveMembers(manifest bundle.Manifest, draft bundle.Draft, from, to *location) error {
	moved, err := requireMember(manifest, from)
	if err != nil {
		return err
	}
	if slashpath.Contains(from.memberPath, to.memberPath) {
		return errcode.Invalid.Errorf("destination %.200q is the source %.200q or inside it", to.getPath(), from.getPath())
	}
	if _, exists := draft[to.memberPath]; exists && moved.IsDirectory {
		return errcode.Conflict.Errorf("destination %.200q already exists", to.getPath())
	}
	draft.RemoveSubtree(from.memberPath)
	for _, member := range append(bundle.Manifest{moved}, manifest.ListDescendants(from.memberPath)...) {
		member.Path = to.memberPath + member.Path[len(from.memberPath):]
		if err := draft.PutMember(member); err != nil {
			return err
		}
	}
	return nil
}
