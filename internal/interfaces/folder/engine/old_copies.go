package engine

import (
	"cmp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/plan"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// identifyCopy records the version in the project's history that an unrecorded local entry is a copy of, if there is one.
func (e *Engine) identifyCopy(node *plan.Node) error {
	isMoved := e.isMovedOutOfSync(node)
	if !e.needsIdentification(node) || (isMoved && node.IsDirectory) {
		node.IsIdentified, node.IsPurgedCopy = true, false
		e.scheduler.notifyChange(node)
		return nil
	}
	isReplay := e.state.Header.Recovery == state.RecoveryReplayed
	search := copySearch{
		acceptsClaim: func(version namespace.Version) bool {
			return !isMoved && (!isReplay || e.isLaterClaim(version.Author, version.Claim))
		},
		acceptsModTime: func(signature localfs.StatSignature, modTime int64) bool {
			return !plan.IsSavedAgain(e.state.Header, signature, modTime)
		},
	}
	version, isPurged := e.findCopiedVersion(node, e.listOccupants(node, nil), search)
	if version == nil {
		version, isPurged = e.findCopiedVersion(node, e.listOccupants(node, e.loadMoves()), search)
	}
	if node.IsIdentified = true; version == nil {
		if node.IsPurgedCopy = isPurged; isPurged {
			e.releaseWork(node)
		}
		e.scheduler.notifyChange(node)
		return nil
	}
	e.recordNode(node, plan.AdoptMode(node.BuildRecord(*version)))
	if node.IsDirectory {
		return nil
	}
	if !plan.HasEqualBytes(version.Content, *node.Local.Content) {
		e.invalidateContent(node) // A bundle that is read as a change of its version has that version's mtimes.
		return nil
	}
	return e.options.Project.OfferContent(version.Content.Root)
}

// entryKey is what a move keeps of a local entry.
type entryKey struct {
	// inode is set for a directory, and root for a file.
	inode uint64
	root  tree.Root
	fingerprint
}

func getEntryKey(signature localfs.StatSignature, value claim.Content) entryKey {
	switch {
	case signature.IsDirectory():
		return entryKey{inode: signature.Inode}
	case value.IsBundle():
		return entryKey{fingerprint: getFingerprint(signature)}
	}
	return entryKey{root: value.Root, fingerprint: getFingerprint(signature)}
}

// isMovedOutOfSync reports whether the folder has published the delete of an entry that only rules have hidden since.
// A user has then moved it to the ignored path, so it is no old copy, even if it has had that path before.
func (e *Engine) isMovedOutOfSync(node *plan.Node) bool {
	if e.state.Header.FormerRules == "" {
		return false
	}
	if e.publishedDeletes == nil {
		e.publishedDeletes = map[entryKey]bool{}
		for _, change := range e.state.ListPublished() {
			if change.IsDelete {
				e.publishedDeletes[getEntryKey(change.Record.StatSignature, change.Record.Content)] = true
			}
		}
	}
	key := getEntryKey(node.Local.StatSignature, *cmp.Or(node.Local.Content, new(claim.Content)))
	return key != entryKey{} && e.publishedDeletes[key]
}

// needsIdentification is false if only a change of the rules has caused the recovery, and the former ones did not ignore node.
func (e *Engine) needsIdentification(node *plan.Node) bool {
	if e.state.Header.FormerRules == "" || strings.Contains(node.Local.Name, fold.ConflictMarker) {
		return true
	}
	for text := range strings.SplitSeq(e.state.Header.FormerRules, "\x00") {
		if e.formerRules[text] == nil {
			e.formerRules[text] = ignore.Parse(text)
		}
		isDirectory := node.IsDirectory || node.Local.Kind == localfs.KindUnit
		for path := node.GetPath(); path != ""; path, isDirectory = slashpath.GetParent(path), true {
			if e.formerRules[text].IsIgnored(path, isDirectory) {
				return true
			}
		}
	}
	return false
}

func (e *Engine) loadMoves() namespace.MoveIndex {
	if e.moves == nil {
		e.moves = e.remote.mirror.IndexMoves()
	}
	return e.moves
}

// listOccupants returns the permanodes that the folder may have written at the local path of node. moves may be nil.
func (e *Engine) listOccupants(node *plan.Node, moves namespace.MoveIndex) []blob.Ref {
	if node.IsRoot() {
		return e.remote.mirror.ListOccupants(e.options.Binding.Path, moves)
	}
	return e.listLocalOccupants(node.Local, moves)
}

func (e *Engine) listLocalOccupants(local *plan.Local, moves namespace.MoveIndex) (occupants []blob.Ref) {
	mirror := e.remote.mirror
	parents, names := e.listOccupants(local.Parent, moves), []string{local.Name, norm.NFC.String(local.LocalName)}
	if record := local.Parent.Synced; record != nil {
		path, _ := mirror.Locate(record.Permanode)
		parents = append(append(parents, record.Permanode), mirror.FindDirectory(path)...)
	}
	slices.SortFunc(parents, blob.Ref.Compare)
	if parents = slices.Compact(parents); !localname.IsPlain(local.LocalName) && moves != nil {
		names = append(names, slices.DeleteFunc(mirror.ListChildNames(parents, moves), func(name string) bool {
			return !localname.IsSubstitute(local.LocalName, name) && !localname.IsSubstitute(name, local.LocalName)
		})...)
	}
	for _, name := range slices.Compact(names) {
		occupants = append(occupants, mirror.ListChildOccupants(parents, name, moves)...)
	}
	return occupants
}

// copySearch selects the versions that a local entry may be an old copy of.
type copySearch struct {
	acceptsClaim func(namespace.Version) bool
	// acceptsModTime reports whether the file with signature can be a copy, and not a new save, of a version with modTime.
	acceptsModTime func(signature localfs.StatSignature, modTime int64) bool
}

// findCopiedVersion returns the version of one of permanodes that the local entry of node is a copy of. If that has been
// purged or pruned, it returns only isPurged. A leaf must have been read.
func (e *Engine) findCopiedVersion(node *plan.Node, permanodes []blob.Ref, search copySearch) (_ *state.Version, isPurged bool) {
	mirror := e.remote.mirror
	directories := slices.DeleteFunc(slices.Clone(permanodes), mirror.IsFile)
	if node.IsDirectory {
		for _, permanode := range directories {
			if e.state.Header.Recovery != state.RecoveryReplayed || e.hasLaterWrite(state.Version{Permanode: permanode}) {
				return &state.Version{Permanode: permanode}, false
			}
		}
		return nil, false
	}
	local := node.Local
	versions := e.listAcceptedVersions(permanodes, local.StatSignature, search)
	index := slices.IndexFunc(versions, func(version namespace.Version) bool { return plan.HasEqualBytes(version.Content, *local.Content) })
	if index < 0 {
		index = e.findCopiedBundle(node, versions)
	}
	if index < 0 {
		index = slices.IndexFunc(versions, func(version namespace.Version) bool {
			return e.isImageOf(*local.Content, e.convertStoredVersion(version))
		})
	}
	if index >= 0 {
		version := e.convertStoredVersion(versions[index])
		version.IsConflict = strings.Contains(local.Name, fold.ConflictMarker)
		return &version, false
	}
	if e.isPurgedCopy(permanodes, *local.Content, local.StatSignature, search) {
		return nil, true
	}
	return e.findCopiedMembers(node, directories, search)
}

func (e *Engine) listAcceptedVersions(permanodes []blob.Ref, signature localfs.StatSignature, search copySearch) []namespace.Version {
	return slices.DeleteFunc(e.remote.mirror.ListVersions(permanodes), func(version namespace.Version) bool {
		return !search.acceptsModTime(signature, version.Content.ModTime) || !search.acceptsClaim(version)
	})
}

func (e *Engine) isPurgedCopy(permanodes []blob.Ref, value claim.Content, signature localfs.StatSignature, search copySearch) bool {
	return slices.ContainsFunc(e.remote.mirror.ListPurgedContents(permanodes), func(purged claim.Content) bool {
		// The manifest of a purged bundle is gone, and its ref depends on the precision of the members' mtimes.
		isSameBundle := value.IsBundle() && purged.IsBundle() && value.Bundle.Size == purged.Bundle.Size && plan.MayHaveCopiedModTime(signature, purged.ModTime)
		return isSameBundle || (plan.HasEqualBytes(purged, value) && search.acceptsModTime(signature, purged.ModTime))
	})
}

// findCopiedMembers is findCopiedVersion for a local bundle whose files the project has stored one by one, in directories.
func (e *Engine) findCopiedMembers(node *plan.Node, directories []blob.Ref, search copySearch) (_ *state.Version, isPurged bool) {
	value := *node.Local.Content
	if !value.IsBundle() || len(directories) == 0 {
		return nil, false
	}
	occupants := map[string][]blob.Ref{"": directories}
	var listMemberOccupants func(path string) []blob.Ref
	listMemberOccupants = func(path string) []blob.Ref {
		if _, isCached := occupants[path]; !isCached {
			parentPath, name := slashpath.Split(path)
			occupants[path] = e.remote.mirror.ListChildOccupants(listMemberOccupants(parentPath), name, e.loadMoves())
		}
		return occupants[path]
	}
	// The project has no such permanode, so an edit before the bundle is brought up to date supersedes nothing.
	copied, hasNewMember := state.Version{Permanode: value.Root.Ref, Content: value}, false
	for _, member := range e.options.Units.ListFiles(value) {
		permanodes, signature := listMemberOccupants(member.Path), node.Local.StatSignature
		signature.ModTime = member.Content.ModTime
		versions := e.listAcceptedVersions(permanodes, signature, search)
		switch index := slices.IndexFunc(versions, func(version namespace.Version) bool {
			return plan.HasEqualBytes(version.Content, member.Content) || e.isImageOf(member.Content, e.convertStoredVersion(version))
		}); {
		case index >= 0:
			copied.Claim, copied.Timestamp = versions[index].Claim, versions[index].Timestamp
		case e.isPurgedCopy(permanodes, member.Content, signature, search):
			return nil, true
		default:
			hasNewMember = true
		}
	}
	if hasNewMember || copied.Claim.IsZero() {
		return nil, false
	}
	return &copied, false
}

func (e *Engine) convertStoredVersion(version namespace.Version) state.Version {
	return e.convertVersion(&namespace.Entry{Permanode: version.Permanode, Claim: version.Claim, Author: version.Author, Timestamp: version.Timestamp, Content: version.Content})
}

// storedImage is the image of the database version in claim, with one of the sidecar files that were stored beside it.
type storedImage struct {
	claim           blob.Ref
	database, image tree.Root
}

// isImageOf reports whether value is what reading the database version gives while one of its stored sidecar files
// is beside it. Format 1 synced those as files of their own.
func (e *Engine) isImageOf(value claim.Content, version state.Version) bool {
	// maxComparisonCount bounds the reads of the database for a log with many versions.
	const maxComparisonCount = 4
	if e.options.Units == nil || value.IsBundle() || !sqlitefile.IsDatabaseSize(value.Root.Size) || !sqlitefile.IsDatabaseSize(version.Content.Root.Size) {
		return false
	}
	key, mirror := storedImage{claim: version.Claim, database: version.Content.Root, image: value.Root}, e.remote.mirror
	if e.images[key] {
		return true // A checkpoint has since changed the mtime.
	}
	var permanodes []blob.Ref
	for _, location := range mirror.ListLocations(version.Permanode) {
		for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} {
			permanodes = append(permanodes, mirror.ListChildOccupants([]blob.Ref{location.Parent}, location.Name+suffix, nil)...)
		}
	}
	// The image has the later mtime of the two files.
	sidecars := slices.DeleteFunc(mirror.ListVersions(permanodes), func(sidecar namespace.Version) bool {
		return sidecar.Content.Root.Size == 0 || sidecar.Content.ModTime > value.ModTime+int64(plan.CoarseTimeStep) ||
			(sidecar.Timestamp < version.Timestamp && sidecar.Content.ModTime < version.Content.ModTime)
	})
	if index := slices.IndexFunc(sidecars, func(sidecar namespace.Version) bool { return sidecar.Content.ModTime == value.ModTime }); index > 0 {
		sidecars = sidecars[index:]
	}
	for _, sidecar := range sidecars[:min(len(sidecars), maxComparisonCount)] {
		if e.options.Units.IsStoredImage(value, version.Content, sidecar.Content) {
			e.images[key] = true
			return true
		}
	}
	return false
}

// recognizeImage gives a local database its recorded value if the two differ only in that a stored sidecar file was applied.
func (e *Engine) recognizeImage(node *plan.Node) {
	if node.Synced == nil || node.Local == nil || node.Local.Content == nil || plan.HasEqualBytes(*node.Local.Content, node.Synced.Content) {
		return
	}
	if e.isImageOf(*node.Local.Content, node.Synced.Version) {
		local := *node.Local
		local.Content = new(node.Synced.Content)
		local.Content.IsExecutable = node.Local.Content.IsExecutable
		e.trees.SetLocal(node, &local)
	}
}
