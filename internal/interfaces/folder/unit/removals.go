package unit

import (
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Edit is a local change of a bundle.
type Edit struct {
	// Path is relative to the folder, and Inode is that of the bundle's directory.
	Path              string
	Inode             uint64
	Previous, Current claim.Content
}

// removal describes the members that an edit has removed.
type removal struct {
	// members has those whose path is gone, except for the files whose bytes have moved to a new one.
	members bundle.Manifest
	// previous and current are the manifests.
	previous, current bundle.Manifest
	// addedCount is the number of files at new paths that have not moved there.
	addedCount int
}

// findRemoval returns the zero value if a manifest is unavailable. The edit is then published as a concurrent version.
func (h *Handler) findRemoval(edit Edit) (found removal) {
	previous, _, previousErr := h.loadBaseline(h.getCachePath(edit.Path, edit.Inode), "", edit.Previous)
	current, err := h.options.Bundles.ReadManifest(h.options.Project, edit.Current.Bundle)
	if previousErr != nil || err != nil {
		return found
	}
	found.previous, found.current = previous.manifest, current
	addedCounts := map[tree.Root]int{}
	for _, member := range current {
		if _, isKnown := found.previous.FindMember(member.Path); !isKnown && !member.IsDirectory {
			addedCounts[member.Content.Root]++
			found.addedCount++
		}
	}
	for _, member := range found.previous {
		switch _, isKept := current.FindMember(member.Path); {
		case isKept:
		case addedCounts[member.Content.Root] > 0:
			addedCounts[member.Content.Root]--
			found.addedCount--
		default:
			found.members = append(found.members, member)
		}
	}
	return found
}

// CountRemovedFiles returns by how many files edit has made the bundle smaller, and how many of its former files stay.
// What a command such as "git gc" removes from a repository does not count.
func (h *Handler) CountRemovedFiles(edit Edit) (removedCount, keptCount int) {
	if !edit.Previous.IsBundle() || !edit.Current.IsBundle() || edit.Current.Bundle.Manifest.Size >= edit.Previous.Bundle.Manifest.Size {
		return 0, 0
	}
	found, bundleName := h.findRemoval(edit), getBundleName(edit.Path)
	hasPack := slices.ContainsFunc(found.current, func(member bundle.Member) bool { return strings.HasSuffix(member.Path, ".pack") })
	hasGitRun := slices.ContainsFunc(found.current, func(member bundle.Member) bool {
		known, _ := found.previous.FindMember(member.Path)
		return known != member && bundle.IsInGitDirectory(bundleName, member.Path) && !bundle.MayBeGitIndex(bundleName, member.Path)
	}) || (hasPack && !slices.ContainsFunc(found.members, func(member bundle.Member) bool {
		return !member.IsDirectory && !strings.Contains("/"+member.Path, "/objects/")
	}))
	for _, member := range found.members {
		if !member.IsDirectory && (!hasGitRun || !bundle.IsInGitDirectory(bundleName, member.Path)) {
			removedCount++
		}
	}
	return max(removedCount-found.addedCount, 0), countFiles(found.previous) - countFiles(found.members)
}

// RestoreRemovedMembers makes the members that edit has removed outdated ones. The next version has them, whatever
// else has changed, and the bundle is then written again.
func (h *Handler) RestoreRemovedMembers(edit Edit) error {
	skippedPath, members := h.getSkippedPath(edit.Path, edit.Inode), cache{}
	maps.Copy(members, readCache(skippedPath))
	members.addSkipped(h.findRemoval(edit).members, nil)
	return writeSkipped(skippedPath, members)
}

// FindIgnoredFile returns the path of a file that the recorded version of the bundle at path has, and that this folder
// ignores, or "".
func (h *Handler) FindIgnoredFile(path string, record *state.Record) string {
	if !record.Content.IsBundle() {
		return ""
	}
	cachePath, f := h.getCachePath(path, record.StatSignature.Inode), h.newFilter(leaf.Location{Path: path})
	known, _, _ := h.loadBaseline(cachePath, "", record.Content) // Without it, the list of skipped members has to suffice.
	_, ignored := f.splitManifest(known.manifest)
	members := cache{}
	if members.addSkipped(ignored, nil); known.manifest == nil {
		members = readCache(cachePath + skippedSuffix)
	}
	for _, memberPath := range slices.Sorted(maps.Keys(members)) {
		if !members[memberPath].signature.IsDirectory() && f.classifyPath(memberPath, false) != roleDisposable {
			return memberPath
		}
	}
	return ""
}
