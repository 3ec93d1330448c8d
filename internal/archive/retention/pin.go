package retention

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
)

// maxPinCount bounds the pins of one project, because each classification resolves them all.
const maxPinCount = 1000

// pin holds the current files at or below a path. It follows its permanode while that is listed.
type pin struct {
	// owner identifies a folder. It is empty for a pin of the user.
	owner string
	// path is where the entry was when it was pinned.
	path      string
	permanode blob.Ref
	// substitute, unless it is zero, is the entry that the pin follows while permanode is deleted.
	substitute blob.Ref
}

func (p pin) encodeKey(project claim.ProjectID) []byte {
	return append(append(codec.AppendBytes(encodeSettingKey(project, settingPin), p.owner), p.permanode[:]...), p.path...)
}

func (p pin) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendBytes(codec.AppendBytes(buffer, p.owner), p.path), p.permanode[:]...)
	if p.substitute.IsZero() {
		return buffer
	}
	return append(buffer, p.substitute[:]...)
}

func readPin(decoder *codec.Decoder) pin {
	decoded := pin{owner: string(decoder.ReadBytes()), path: string(decoder.ReadBytes()), permanode: decoder.ReadRef()}
	if decoder.Len() > 0 {
		if decoded.substitute = decoder.ReadRef(); decoded.substitute.IsZero() {
			decoder.Fail("the substitute of a pin is zero")
		}
	}
	return decoded
}

// PinnedPaths holds the paths that the pins of a project have now.
type PinnedPaths []string

// Contains reports whether path is at or below a pinned path.
func (p PinnedPaths) Contains(path string) bool {
	return slices.ContainsFunc(p, func(pinned string) bool { return slashpath.Contains(pinned, path) })
}

// ListPinnedPaths returns the pinned paths of a project.
func (p *Policy) ListPinnedPaths(project claim.ProjectID) (PinnedPaths, error) {
	return p.resolvePins(project, p.getSettings(project).pins)
}

// resolvePins returns the current path of each of pins.
func (p *Policy) resolvePins(project claim.ProjectID, pins []pin) (paths PinnedPaths, err error) {
	if len(pins) == 0 {
		return nil, nil
	}
	err = p.options.Fold.Read(project, func(view *fold.View) error {
		for _, pinned := range pins {
			path, _ := pinned.resolveEntry(view)
			paths = append(paths, path)
		}
		return nil
	})
	return paths, err
}

func (p *Policy) listUserPinnedPaths(project claim.ProjectID) (PinnedPaths, error) {
	return p.resolvePins(project, slices.DeleteFunc(slices.Clone(p.getSettings(project).pins), func(pinned pin) bool { return pinned.owner != "" }))
}

// isFileBelow reports whether the last path of permanode is at or below one of paths.
func (p *Policy) isFileBelow(project claim.ProjectID, permanode blob.Ref, paths PinnedPaths) (bool, error) {
	if len(paths) == 0 {
		return false, nil
	}
	path, _, err := p.options.Fold.GetPath(project, permanode)
	return err == nil && paths.Contains(path), err
}

// ListPins returns the pins of all subscribed projects, ordered by path.
func (s *Service) ListPins() (apitype.PinList, error) {
	list := apitype.PinList{Pins: []apitype.Pin{}}
	for _, project := range s.options.Catalog.ListSubscribedProjects() {
		pins := s.getSettings(project.ID).pins
		paths, err := s.resolvePins(project.ID, pins)
		if err != nil {
			return list, err
		}
		for index, path := range paths {
			list.Pins = append(list.Pins, apitype.Pin{Path: slashpath.Join(project.Name, path), Folder: pins[index].owner != ""})
		}
	}
	slices.SortStableFunc(list.Pins, func(left, right apitype.Pin) int { return cmp.Compare(left.Path, right.Path) })
	return list, nil
}

// PinPath makes the device hold the current files at or below path, later ones included, and ends their
// evictions. It returns once that is durable. The files are fetched in the background.
func (s *Service) PinPath(ctx context.Context, project claim.ProjectID, path string) (result apitype.PinResult, err error) {
	if err := s.options.Syncer.WaitUntilReady(ctx, project); err != nil {
		return result, err
	}
	entry, err := s.options.Namespace.GetEntry(ctx, project, path)
	if err != nil {
		return result, err
	}
	err = s.holdVersions(ctx, project, actionRetain, func(hold func(fileVersion) error) error {
		if err := s.addPinLocked(ctx, project, pin{path: entry.Path, permanode: entry.Permanode}); err != nil {
			return err
		}
		if hasEvictions, err := s.HasEvictions(project); !hasEvictions {
			return err
		}
		return s.walkVersions(ctx, project, entry.Path, false, hold)
	})
	if s.RefetchPinned(project); err != nil {
		return result, err
	}
	return s.measurePath(ctx, project, entry.Path)
}

// addPinLocked replaces a pin that the owner has at the same path.
func (s *Service) addPinLocked(ctx context.Context, project claim.ProjectID, added pin) error {
	pins := s.getSettings(project).pins
	paths, err := s.resolvePins(project, pins)
	for index, path := range paths {
		if pins[index].owner == added.owner && path == added.path && err == nil {
			return s.replacePinLocked(ctx, project, pins[index], added)
		}
	}
	if len(pins) >= maxPinCount {
		return errcode.TooLarge.Errorf("project %q has %d pins, which is the limit; pin a common directory instead", s.getProjectName(project), len(pins))
	}
	if err != nil {
		return err
	}
	return s.writeRecord(ctx, record{action: actionAddPin, project: project, pin: added})
}

// UnpinPath ends the user's pins at or below path, and those of FetchPath. The files become cached unless
// something else holds them. The error is errcode.Conflict if only a pin of a parent directory covers path.
// hasChanged is false if there was nothing to end.
func (s *Service) UnpinPath(ctx context.Context, project claim.ProjectID, path string) (hasChanged bool, err error) {
	if path, err = namespace.NormalizePath(path); err != nil {
		return false, err
	}
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	pins := s.getSettings(project).pins
	paths, err := s.resolvePins(project, pins)
	if err != nil {
		return false, err
	}
	pinnedPath := path
	if entry, err := s.options.Namespace.GetEntry(ctx, project, path); err == nil {
		// The pin of a conflict copy is at the real name of its file.
		if index := slices.IndexFunc(pins, func(pinned pin) bool {
			return pinned.owner == "" && cmp.Or(pinned.substitute, pinned.permanode) == entry.Permanode
		}); index >= 0 {
			pinnedPath = paths[index]
		}
	}
	isRemoved := func(pinned pin, heldPath string) bool {
		// A pin inside a directory that became a bundle holds the whole bundle.
		isWidened := !pinned.substitute.IsZero() && slashpath.Contains(heldPath, path) && slashpath.Contains(path, pinned.path)
		return pinned.owner == "" && (isWidened || slashpath.Contains(pinnedPath, heldPath))
	}
	for index, pinned := range pins {
		hasChanged = hasChanged || isRemoved(pinned, paths[index])
	}
	hasPin := hasChanged || slices.ContainsFunc(paths, func(pinned string) bool { return slashpath.Contains(pinnedPath, pinned) })
	for index, pinned := range paths {
		if !hasPin && pins[index].owner == "" && slashpath.Contains(pinned, path) {
			return false, errcode.Conflict.Errorf("%q is pinned as part of %q; unpin that instead", path, slashpath.Join(s.getProjectName(project), pinned))
		}
	}
	hasReleased, err := s.releaseFetchedLocked(ctx, project, path)
	if err != nil && (!hasPin || !errors.Is(err, errcode.NotFound)) {
		return false, err
	}
	return hasReleased || hasChanged, s.removePinsLocked(ctx, project, isRemoved)
}

func (s *Service) releaseFetchedLocked(ctx context.Context, project claim.ProjectID, path string) (hasReleased bool, err error) {
	if hasHolds, err := indexrow.Exists(s.index, encodePrefix(tableHolds, project)); !hasHolds {
		_, entryErr := s.options.Namespace.GetEntry(ctx, project, path)
		return false, cmp.Or(err, entryErr)
	}
	c, err := s.newClassifier(project)
	if err != nil {
		return false, err
	}
	released := s.newRecordWriter(project, actionUnpinVersions)
	err = s.walkVersions(ctx, project, path, false, func(item fileVersion) error {
		if result, err := c.classifyVersion(item.Version, item.isMove); result.reasons&reasonFetched == 0 || err != nil {
			return err
		}
		hasReleased = true
		return released.addVersion(ctx, item.Version)
	})
	return hasReleased, errors.Join(err, released.flushVersions(ctx))
}

func (s *Service) removeUserPinsLocked(ctx context.Context, project claim.ProjectID, path string) error {
	return s.removePinsLocked(ctx, project, func(pinned pin, pinnedPath string) bool {
		return pinned.owner == "" && slashpath.Contains(path, pinnedPath)
	})
}

func (s *Service) removePinsLocked(ctx context.Context, project claim.ProjectID, isRemoved func(pinned pin, path string) bool) error {
	defer s.RefetchPinned(project)
	pins := s.getSettings(project).pins
	paths, err := s.resolvePins(project, pins)
	for index := 0; index < len(paths) && err == nil; index++ {
		if isRemoved(pins[index], paths[index]) {
			err = s.writeRecord(ctx, record{action: actionRemovePin, project: project, pin: pins[index]})
		}
	}
	return err
}

// SetFolderPin makes path the only pin of the folder owner, which is not empty. Unlike PinPath it ends no eviction,
// accepts a path that is not listed yet, and leaves out the files that isIgnored, unless it is nil, accepts.
func (s *Service) SetFolderPin(ctx context.Context, project claim.ProjectID, owner, path string, isIgnored FolderFilter) error {
	state, err := s.loadProject(project)
	if err != nil {
		return err
	}
	state.folderFilters.Store(owner, isIgnored)
	defer s.RefetchPinned(project)
	if path, err = namespace.NormalizePath(path); err != nil {
		return err
	}
	entry, _ := s.options.Namespace.GetEntry(ctx, project, path) // Without a permanode, the pin stays at its path.
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	if err := s.addPinLocked(ctx, project, pin{owner: owner, path: path, permanode: entry.Permanode}); err != nil {
		return err
	}
	return s.removePinsLocked(ctx, project, func(pinned pin, pinnedPath string) bool { return pinned.owner == owner && pinnedPath != path })
}

// RemoveFolderPin undoes SetFolderPin.
func (s *Service) RemoveFolderPin(ctx context.Context, project claim.ProjectID, owner string) error {
	s.decisionMutex.Lock()
	defer s.decisionMutex.Unlock()
	return s.removePinsLocked(ctx, project, func(pinned pin, _ string) bool { return pinned.owner == owner })
}

func (s *Service) measurePath(ctx context.Context, project claim.ProjectID, path string) (result apitype.PinResult, err error) {
	err = walkFiles(ctx, s.options.Namespace, project, path, func(entry namespace.Entry) error {
		if result.FileCount, result.ByteCount = result.FileCount+1, result.ByteCount+entry.Content.Root.Size; !entry.IsComplete {
			result.MissingBytes += entry.Content.Root.Size
		}
		return nil
	})
	return result, err
}

// FolderPlan compares the two ways to hold the files of a new folder with the free space.
type FolderPlan struct {
	// ProjectBytes and DirectoryBytes are the sizes of the current files of the project and of the folder's directory.
	ProjectBytes, DirectoryBytes int64
	// MissingProjectBytes is what keeping the project would fetch, earlier versions included, and MissingDirectoryBytes what
	// pinning the directory would. Neither allows for shared chunks.
	MissingProjectBytes, MissingDirectoryBytes int64
	// FreeBytes is the free space above the reserve.
	FreeBytes int64
	// FitsProject reports that the project fits, together with the folder's own copy of the directory.
	FitsProject bool
}

// PlanFolder measures a subscribed project and its directory path, which need not exist.
func (s *Service) PlanFolder(ctx context.Context, project claim.ProjectID, path string) (FolderPlan, error) {
	whole, err := s.measurePath(ctx, project, "")
	if err != nil {
		return FolderPlan{}, err
	}
	directory, err := s.measurePath(ctx, project, path)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return FolderPlan{}, err
	}
	plan := FolderPlan{
		ProjectBytes: whole.ByteCount, DirectoryBytes: directory.ByteCount, MissingDirectoryBytes: directory.MissingBytes,
		FreeBytes: max(0, s.store.FreeBytes()-s.store.ReserveBytes()),
	}
	err = s.tracker.ScanMissing(project, blob.Ref{}, func(missing completeness.MissingTree) bool {
		plan.MissingProjectBytes += missing.Root.Size
		return true
	})
	plan.FitsProject = plan.MissingProjectBytes+plan.DirectoryBytes <= plan.FreeBytes
	return plan, err
}
