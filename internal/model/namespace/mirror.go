package namespace

import (
	"context"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Mirror is a snapshot of a project for a caller that mirrors a directory on a local disk. It is for one
// goroutine. After an index error every query reports absence, so the caller checks Err before it acts.
type Mirror struct{ resolver *resolver }

// MirrorEntry is an entry whose completeness is unknown, because that costs more than the listing.
type MirrorEntry struct {
	Entry
	// Members are the merged permanodes in ascending order. The first is Entry.Permanode.
	Members []blob.Ref
	// HasOtherVersions reports that a member has several listed versions.
	HasOtherVersions bool
	// Seen is empty for a directory.
	Seen Seen
}

// ReadMirror calls read with a snapshot once the project is ready.
func (n *Namespace) ReadMirror(ctx context.Context, project claim.ProjectID, read func(*Mirror) error) error {
	return n.runQuery(ctx, project, "", func(r *resolver, _ string) error { return read(&Mirror{resolver: r}) })
}

// Err returns the first index error.
func (m *Mirror) Err() error { return m.resolver.view.Err() }

// View returns the snapshot.
func (m *Mirror) View() *fold.View { return m.resolver.view }

// Locator looks entries up in the snapshot.
func (m *Mirror) Locator() Locator { return Locator{m.resolver} }

// FindDirectory returns the members of the directory that is listed at path, or nil.
func (m *Mirror) FindDirectory(path string) []blob.Ref {
	if found := m.resolver.findAncestor(path); found != nil && found.isDirectory() {
		return listPermanodes(found.members)
	}
	return nil
}

// ListChildren returns the children of the directory at path that have one of realNames, with their
// conflict copies. If realNames is nil, it returns all children.
func (m *Mirror) ListChildren(path string, realNames []string) (entries []MirrorEntry) {
	r := m.resolver
	directory := r.findAncestor(path)
	if directory == nil || !directory.isDirectory() {
		return nil
	}
	appendItem := func(_ int, child *item) bool {
		hasOtherVersions := slices.ContainsFunc(child.members, func(member fold.Child) bool { return member.HasOtherVersions() })
		entry := MirrorEntry{Entry: r.describeItem(child), Members: listPermanodes(child.members), HasOtherVersions: hasOtherVersions}
		if !child.isDirectory() {
			entry.Seen = r.computeSeen(child)
		}
		entries = append(entries, entry)
		return true
	}
	if realNames == nil {
		r.scanDirectory(directory, position{})(appendItem)
	}
	for _, name := range realNames {
		r.scanGroup(directory, r.view.LookUpChildren(directory.listParents(), fold.Listed, name), 0)(appendItem)
	}
	return entries
}

// HasChildWithPrefix reports whether the directory at path may list a real name that starts with prefix.
func (m *Mirror) HasChildWithPrefix(path, prefix string) bool {
	directory := m.resolver.findAncestor(path)
	return directory != nil && m.resolver.view.HasChildWithPrefix(directory.listParents(), prefix)
}

// Locate returns the real path at which permanode is, or was last, listed.
func (m *Mirror) Locate(permanode blob.Ref) (path string, isListed bool) {
	return m.resolver.view.GetPath(permanode)
}

// IsListedElsewhere reports whether permanode is listed, and neither at path nor as the source of its conflict name.
func (m *Mirror) IsListedElsewhere(permanode blob.Ref, path string) bool {
	realPath, isListed := m.Locate(permanode)
	return isListed && !isRealPathOf(realPath, path)
}

// IsProvisional reports whether the entry at path is at or below a directory whose location has not arrived.
func (m *Mirror) IsProvisional(path string) bool {
	found := m.resolver.findItem(path)
	return found != nil && found.isProvisional
}

// ListUnappliedPredecessors returns the claims that a version of permanode supersedes and that gave it no version.
func (m *Mirror) ListUnappliedPredecessors(permanode blob.Ref) []blob.Ref {
	return m.resolver.view.ListUnappliedPredecessors(permanode, claim.KeyContent)
}

// ListVersions returns the present and past contents of the files among permanodes, newest first.
func (m *Mirror) ListVersions(permanodes []blob.Ref) (versions []Version) {
	var owners []fold.Child
	for _, permanode := range permanodes {
		if child := m.resolver.view.GetChild(permanode); child.IsFile() {
			owners = append(owners, child)
		}
	}
	for _, next := range m.resolver.listRevisions(owners) {
		if next.Value != nil {
			versions = append(versions, Version{
				Claim: next.Claim, Permanode: next.owner.Permanode, Author: next.Author, Timestamp: next.Timestamp, WriteTime: next.WriteTime, Content: next.Content(),
				MergeInputs: next.Inputs,
			})
		}
	}
	return versions
}

// ListPurgedContents returns the purged and pruned versions of permanodes, which ListVersions omits.
func (m *Mirror) ListPurgedContents(permanodes []blob.Ref) (contents []claim.Content) {
	view := m.resolver.view
	for _, permanode := range permanodes {
		for _, key := range []claim.Key{claim.KeyContent, claim.KeyMerge} {
			for _, head := range slices.Collect(view.ScanHistory(permanode, key)) {
				if view.IsPurged(permanode, key, &head) {
					contents = append(contents, head.Content())
				}
			}
		}
	}
	return contents
}

// IsCurrent reports whether version is still listed, also as a conflict copy.
func (m *Mirror) IsCurrent(version Version) bool {
	return slices.ContainsFunc(m.resolver.view.ListVersions(version.Permanode), func(head fold.Head) bool { return head.Content().Root == version.Content.Root })
}

// GetMetadata returns an entry with the tags and attributes of permanode, which may be deleted.
func (m *Mirror) GetMetadata(permanode blob.Ref) (entry Entry) {
	m.resolver.mergeMetadata(&entry, []fold.Child{m.resolver.view.GetChild(permanode)})
	return entry
}

// IsFile reports whether permanode is, or before its deletion was, a file.
func (m *Mirror) IsFile(permanode blob.Ref) bool {
	child := m.resolver.view.GetChild(permanode)
	return child.IsFile()
}

// ListLocations returns every location that a claim has given to permanode.
func (m *Mirror) ListLocations(permanode blob.Ref) []claim.Location {
	return m.resolver.listLocations(permanode)
}

// MoveIndex maps each former location to the permanodes that have left it.
type MoveIndex map[claim.Location][]blob.Ref

// IndexMoves reads the location history of all listed and deleted entries, because no table finds a former location.
func (m *Mirror) IndexMoves() MoveIndex {
	index := MoveIndex{}
	for parents := []blob.Ref{{}}; len(parents) > 0; parents = parents[1:] {
		for group := range m.resolver.view.ScanChildren(parents[:1:1], fold.Listed|fold.Deleted, "") {
			for _, child := range group {
				for _, location := range m.ListLocations(child.Permanode) {
					if location != (claim.Location{Parent: parents[0], Name: child.Name}) {
						index[location] = append(index[location], child.Permanode)
					}
				}
				if !child.IsFile() {
					parents = append(parents, child.Permanode)
				}
			}
		}
	}
	return index
}

// UpdateMoves adds to index the locations of a permanode that has changed since it was built.
func (m *Mirror) UpdateMoves(index MoveIndex, permanode blob.Ref) {
	for _, location := range m.ListLocations(permanode) {
		if !slices.Contains(index[location], permanode) {
			index[location] = append(index[location], permanode)
		}
	}
}

// ListOccupants returns the listed and deleted permanodes at path, and those that moves says have left it or an ancestor. moves may be nil.
func (m *Mirror) ListOccupants(path string, moves MoveIndex) []blob.Ref {
	if path == "" {
		return []blob.Ref{{}}
	}
	parentPath, name := slashpath.Split(path)
	return m.ListChildOccupants(m.ListOccupants(parentPath, moves), name, moves)
}

// ListChildOccupants is ListOccupants for name in any of parents. A derived name also stands for the names that it is derived from.
func (m *Mirror) ListChildOccupants(parents []blob.Ref, name string, moves MoveIndex) (occupants []blob.Ref) {
	for _, source := range append([]string{name}, listSourceNames(name)...) {
		occupants = append(occupants, listPermanodes(m.resolver.view.LookUpChildren(parents, fold.Listed|fold.Deleted, source))...)
		for _, parent := range parents {
			occupants = append(occupants, moves[claim.Location{Parent: parent, Name: source}]...)
		}
	}
	if slices.Contains(parents, blob.Ref{}) && strings.Contains(name, fold.ConflictMarker) {
		occupants = append(occupants, findDisplaced(name, moves)...)
	}
	slices.SortFunc(occupants, blob.Ref.Compare)
	return slices.Compact(occupants)
}

// ListChildNames returns the names that the children of parents have or have had, and the names of their versions as conflict copies.
func (m *Mirror) ListChildNames(parents []blob.Ref, moves MoveIndex) (names []string) {
	appendNames := func(name string, permanodes []blob.Ref) {
		names = append(names, name)
		for _, version := range m.ListVersions(permanodes) {
			names = append(names, fold.FormatConflictName(name, version.Content.Root.Ref))
		}
	}
	for group := range m.resolver.view.ScanChildren(parents, fold.Listed|fold.Deleted, "") {
		appendNames(group[0].Name, listPermanodes(group))
	}
	for location, permanodes := range moves {
		if slices.Contains(parents, location.Parent) {
			appendNames(location.Name, permanodes)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findDisplaced returns the directories that the root may have listed as name, as an orphan or as the root of a cycle.
func findDisplaced(name string, moves MoveIndex) (directories []blob.Ref) {
	for location, permanodes := range moves {
		for _, permanode := range append(slices.Clip(permanodes), location.Parent) {
			if name == fold.FormatOrphanName(permanode) || name == fold.FormatConflictName(location.Name, permanode) {
				directories = append(directories, permanode)
			}
		}
	}
	return directories
}
