package namespace

import (
	"iter"
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const initialHeadLimit = 128

// version is one content of a path and the permanodes that hold it.
type version struct {
	// head is the greatest head with that content. Its Value is nil in the item of a directory.
	head fold.Head
	// members is ordered by permanode.
	members []fold.Child
	// siblings has all listed files of the real name, if it has several permanodes.
	siblings []fold.Child
	// deleter is set for the stale base of a delete, which has not seen the later repeats of other devices.
	deleter *claim.DeviceID
	// sharedInputs has the inputs of a merge that are also heads of other members, which an edit of one entry wrote.
	sharedInputs []blob.Ref
}

// item is one listed name: every directory, or every file with one content, at a path.
type item struct {
	version
	path, realName            string
	isConflict, isProvisional bool
	// primaryTimestamp is the timestamp in the rank of the primary version of realName.
	primaryTimestamp int64
}

func (i *item) isDirectory() bool { return i.head.Value == nil }

// getRealPath returns the path of the item under its real name.
func (i *item) getRealPath() string { return slashpath.Join(slashpath.GetParent(i.path), i.realName) }

// listParents returns the members of a directory that have listed children.
func (i *item) listParents() []blob.Ref {
	parents := make([]blob.Ref, 0, len(i.members))
	for index := range i.members {
		if member := &i.members[index]; member.HasChildren() {
			parents = append(parents, member.Permanode)
		}
	}
	return parents
}

func (i *item) newChild(name string, v version) *item {
	isOrphan := slices.ContainsFunc(v.members, func(member fold.Child) bool { return member.IsOrphan() })
	return &item{
		version: v, path: slashpath.Join(i.path, name), realName: v.members[0].Name,
		isProvisional: i.isProvisional || isOrphan, primaryTimestamp: v.head.Rank.Timestamp,
	}
}

// contentID is the part of a content whose difference is a conflict.
type contentID struct {
	root                tree.Root
	isSymlink, isBundle bool
}

func getContentID(head *fold.Head) contentID {
	value := head.Content()
	return contentID{root: value.Root, isSymlink: value.IsSymlink, isBundle: value.IsBundle()}
}

// partitionChildren may return children itself.
func partitionChildren(children []fold.Child) (directories, files []fold.Child) {
	switch {
	case len(children) == 0:
		return nil, nil
	case !slices.ContainsFunc(children, func(child fold.Child) bool { return child.IsFile() }):
		return slices.Clip(children), nil
	case !slices.ContainsFunc(children, func(child fold.Child) bool { return !child.IsFile() }):
		return nil, slices.Clip(children)
	}
	for _, child := range children {
		if child.IsFile() {
			files = append(files, child)
		} else {
			directories = append(directories, child)
		}
	}
	return directories, files
}

func listPermanodes(children []fold.Child) []blob.Ref {
	permanodes := make([]blob.Ref, len(children))
	for index := range children {
		permanodes[index] = children[index].Permanode
	}
	return permanodes
}

// mergeVersions returns the distinct contents of listed files that share a name, primary first.
// Of a single file it reads only headLimit heads, which give a prefix of the result.
func (r *resolver) mergeVersions(files []fold.Child, headLimit int) (_ []version, isTruncated bool) {
	if len(files) > 1 {
		headLimit = math.MaxInt
	}
	versions := make([]version, 0, len(files))
	for index, file := range slices.Backward(files) {
		heads := []fold.Head{file.Primary}
		if file.HasOtherVersions() {
			heads = append(heads, r.view.ListGreatestVersions(file.Permanode, headLimit)...)
			isTruncated = len(heads) > headLimit
		}
		versions = slices.Grow(versions, len(heads))
		for _, head := range heads {
			versions = append(versions, version{head: head, members: files[index : index+1 : index+1]})
		}
	}
	if len(files) > 1 {
		r.applySiblingMerges(versions)
		// One claim can give equal heads to several permanodes. The greatest of those stays first.
		slices.SortStableFunc(versions, func(a, b version) int { return b.head.Compare(&a.head) })
	}
	merged, indexes := versions[:0], make(map[contentID]int, len(versions))
	for _, next := range versions {
		id := getContentID(&next.head)
		if index, ok := indexes[id]; ok {
			merged[index].addMember(next.members[0])
			merged[index].sharedInputs = append(merged[index].sharedInputs, next.sharedInputs...)
		} else {
			if len(files) > 1 {
				next.siblings = files
			}
			indexes[id], merged = len(merged), append(merged, next)
		}
	}
	return merged, isTruncated
}

// applySiblingMerges replaces each of the versions of one name that is an input of another file's listed merge by that merge.
func (r *resolver) applySiblingMerges(versions []version) {
	for _, merge := range slices.DeleteFunc(slices.Clone(versions), func(next version) bool { return !next.head.IsMerge() }) {
		for index := range versions {
			next := &versions[index]
			if _, isInput := slices.BinarySearchFunc(merge.head.Inputs, next.head.Claim, blob.Ref.Compare); !isInput {
				continue
			}
			if input, _ := r.view.GetVersion(merge.members[0].Permanode, next.head.Claim); getContentID(&input) == getContentID(&next.head) {
				next.sharedInputs, next.head = []blob.Ref{input.Claim}, merge.head
			}
		}
	}
}

func (r *resolver) hasListedMerge(file fold.Child) bool {
	return file.Primary.IsMerge() || (file.HasOtherVersions() && slices.ContainsFunc(r.view.ListVersions(file.Permanode), func(head fold.Head) bool { return head.IsMerge() }))
}

func (v *version) findMember(permanode blob.Ref) (index int, isMember bool) {
	return slices.BinarySearchFunc(v.members, permanode, func(member fold.Child, ref blob.Ref) int { return member.Permanode.Compare(ref) })
}

func (v *version) addMember(member fold.Child) {
	if index, isMember := v.findMember(member.Permanode); !isMember {
		v.members = slices.Insert(v.members, index, member)
	}
}

// getRealItem returns the item that has the real name of a non-empty group of listed children.
func (r *resolver) getRealItem(parent *item, group []fold.Child) *item {
	directories, files := partitionChildren(group)
	switch {
	case len(directories) > 0 && !hasBundle(files):
		return parent.newChild(group[0].Name, version{members: directories, siblings: files})
	case len(files) == 1:
		return parent.newChild(group[0].Name, version{head: files[0].Primary, members: files})
	}
	return parent.newChild(group[0].Name, r.findPrimaryVersion(files))
}

// findPrimaryVersion returns the first result of mergeVersions without sorting or grouping the others.
func (r *resolver) findPrimaryVersion(files []fold.Child) version {
	if slices.ContainsFunc(files, r.hasListedMerge) {
		versions, _ := r.mergeVersions(files, math.MaxInt)
		return versions[0]
	}
	primary := version{head: files[0].Primary, siblings: files}
	for index := range files {
		if files[index].Primary.Compare(&primary.head) >= 0 {
			primary.head = files[index].Primary
		}
	}
	id := getContentID(&primary.head)
	hasContent := func(head fold.Head) bool { return getContentID(&head) == id }
	for _, file := range files {
		if hasContent(file.Primary) || (file.HasOtherVersions() && slices.ContainsFunc(r.view.ListVersions(file.Permanode), hasContent)) {
			primary.members = append(primary.members, file)
		}
	}
	return primary
}

// conflictCopies is the versions of one real name that are listed under derived names.
type conflictCopies struct {
	parent   *item
	versions []version
	// isTruncated reports that more versions may follow.
	isTruncated bool
	// mayClash reports that a real name starts like the derived names, so each needs a lookup.
	mayClash bool
	// markers is parallel to versions.
	markers          []conflictMarker
	primaryTimestamp int64
}

// conflictMarker determines the derived name of a version.
type conflictMarker struct {
	ref blob.Ref
	// ordinal counts the earlier versions with an equal ref prefix: a file and a symlink with equal bytes.
	ordinal int
}

// maxMarkerUseCount bounds the ordinals, and so the length of derived names. Only forged content values
// exceed it, and those get markers from a hash of the whole value.
const maxMarkerUseCount = 2

func (r *resolver) listConflictCopies(parent *item, group []fold.Child, headLimit int) conflictCopies {
	directories, files := partitionChildren(group)
	if len(files) == 0 || (len(group) == 1 && !group[0].HasOtherVersions()) {
		return conflictCopies{}
	}
	copies := conflictCopies{parent: parent}
	copies.versions, copies.isTruncated = r.mergeVersions(files, headLimit)
	copies.primaryTimestamp = copies.versions[0].head.Rank.Timestamp
	if len(directories) == 0 || hasBundle(files) {
		if copies.versions = copies.versions[1:]; len(directories) > 0 && !copies.isTruncated {
			copies.versions = append(copies.versions, version{members: directories})
		}
	}
	copies.mayClash = len(copies.versions) > 0 && r.view.HasChildWithPrefix(parent.listParents(), fold.FormatConflictPrefix(group[0].Name))
	counts := make(map[[fold.ConflictRefSize]byte]int, len(copies.versions))
	for index := range copies.versions {
		ref := copies.versions[index].getNameRef()
		for counts[[fold.ConflictRefSize]byte(ref[:])] == maxMarkerUseCount {
			ref = blob.ComputeRef(append(ref[:], copies.versions[index].head.Value...))
		}
		prefix := [fold.ConflictRefSize]byte(ref[:])
		copies.markers = append(copies.markers, conflictMarker{ref: ref, ordinal: counts[prefix]})
		counts[prefix]++
	}
	return copies
}

// getConflictItem derives the name of one conflict copy. It derives again for as long as the result
// is a real name, or belongs to a copy of that name or to an earlier copy.
func (r *resolver) getConflictItem(copies conflictCopies, index int) *item {
	v := copies.versions[index]
	name, ref := v.members[0].Name, copies.markers[index].ref
	for freeCount := 0; freeCount <= copies.markers[index].ordinal; {
		var group []fold.Child
		if name = fold.FormatConflictName(name, ref); copies.mayClash {
			group = r.view.LookUpChildren(copies.parent.listParents(), fold.Listed, name)
		}
		if len(group) == 0 {
			freeCount++
		}
		for _, marker := range r.listConflictCopies(copies.parent, group, math.MaxInt).markers {
			if [fold.ConflictRefSize]byte(marker.ref[:]) == [fold.ConflictRefSize]byte(ref[:]) {
				freeCount--
			}
		}
	}
	conflictCopy := copies.parent.newChild(name, v)
	conflictCopy.isConflict, conflictCopy.primaryTimestamp = true, copies.primaryTimestamp
	return conflictCopy
}

// scanGroup yields the items of a group of listed children with their indexes, from firstIndex on:
// the real name, then its conflict copies in descending rank.
func (r *resolver) scanGroup(parent *item, group []fold.Child, firstIndex int) iter.Seq2[int, *item] {
	return func(yield func(int, *item) bool) {
		if len(group) == 0 || (firstIndex == 0 && !yield(0, r.getRealItem(parent, group))) {
			return
		}
		// Shuffled delivery gives a file thousands of transient heads, of which a page needs few.
		for index, headLimit := max(firstIndex, 1), firstIndex+initialHeadLimit; ; headLimit *= 4 {
			copies := r.listConflictCopies(parent, group, headLimit)
			for ; index <= len(copies.versions); index++ {
				if !yield(index, r.getConflictItem(copies, index-1)) {
					return
				}
			}
			if !copies.isTruncated {
				return
			}
		}
	}
}
