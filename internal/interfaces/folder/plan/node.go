package plan

import (
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localname"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Location is the position of a node in one of the trees. Name is spelled as in the project.
type Location struct {
	Parent *Node
	Name   string
}

// Local is a node's entry on the disk.
type Local struct {
	Location
	LocalName string
	localfs.Info
	IsMountPoint bool
	// Volume is the marker of a mount point.
	Volume string
	// Content is the value of a leaf with this stat signature, or nil if it has to be read.
	Content *claim.Content
}

// Remote is a node's entry in the project.
type Remote struct {
	Location
	state.Version
	// Members are the permanodes that the entry merges. It is nil if there is only Permanode.
	Members []blob.Ref
	// IsProvisional marks an entry that a claim which has not arrived may remove or move.
	IsProvisional bool
	// IsMergePending marks a version that may be about to merge with the file's other versions.
	IsMergePending bool
}

// HasMember reports whether the entry is, or merges, permanode.
func (r *Remote) HasMember(permanode blob.Ref) bool {
	return r.Permanode == permanode || slices.Contains(r.Members, permanode)
}

// Equal compares all fields.
func (r *Remote) Equal(other *Remote) bool {
	return r.Location == other.Location && r.Version == other.Version && slices.Equal(r.Members, other.Members) &&
		r.IsProvisional == other.IsProvisional && r.IsMergePending == other.IsMergePending
}

// Absence is the reason why a recorded node is not in the remote tree.
type Absence uint8

const (
	// AbsenceRemoved means that it was deleted or replaced, or moved to where the folder does not show it.
	AbsenceRemoved Absence = iota
	// AbsenceRenamed means that its file has become a conflict copy. The reverse counts as removed.
	AbsenceRenamed
	// AbsenceOrphaned means that it was moved to a directory whose location has not arrived, outside the folder.
	AbsenceOrphaned
	// AbsenceUnknown means that the store has no claim of its permanode.
	AbsenceUnknown
)

// Node is one file or directory, with its position and value in each of the three trees. A nil side does
// not have it. The sides change only through the methods of Trees.
type Node struct {
	ID           state.ID
	IsDirectory  bool
	Synced       *state.Record
	SyncedParent *Node
	Local        *Local
	Remote       *Remote
	Facts

	// children has the nodes in memory that are in this directory on some side, by group.
	children map[string][]*Node
	indexed  indexEntries
}

// Facts is what the observers and executors have learned about a node besides its three sides.
type Facts struct {
	// ChangeTime is when a side last got its present location, or lost it.
	ChangeTime time.Time
	// GrowthTime is when the local file was first seen to be longer than its record, or zero.
	GrowthTime time.Time
	// IsRewritten reports that the local file has been seen in several states since its record was made.
	IsRewritten bool
	// ContentTime is when the remote side got its present content, or lost it.
	ContentTime time.Time
	Absence     Absence
	// Obstacle is the reason why the local entry cannot be observed. It also holds back all descendants.
	Obstacle *Wait
	// Failure is the outcome of the last operation, until it is retried.
	Failure *Wait
	// IsListed reports that the children of a directory are known on both sides.
	IsListed bool
	// HasDeferredChildren reports that the remote side of a directory's children may be outdated, because a large change is being applied.
	HasDeferredChildren bool
	// IsLive marks a local change that raised an event, and IsOffline one that the first scan found.
	IsLive, IsOffline bool
	// IsSuspect marks an offline change whose bytes have yet to show whether it comes from a restored backup.
	IsSuspect bool
	// IsStored reports that Local.Content was just read, and is pinned in the store.
	IsStored bool
	// StoredRoot is the root that was read, while IsStored holds. For the image of a database and its stored
	// sidecar file it differs from that of Local.Content, which is the root of the database alone.
	StoredRoot tree.Root
	// IsAbsenceFinal reports that no move or save explains the absence of the local entry.
	IsAbsenceFinal bool
	// IsIdentified reports that the project's history has no version that the unrecorded entry is a copy of.
	IsIdentified bool
	// IsPurgedCopy reports, together with IsIdentified, that it is a copy of a version that has left the history.
	IsPurgedCopy bool
	// HasNoRenameSource reports that no record had the size and the mtime of the unrecorded file when a recovery found it.
	// The folder may have written the same version elsewhere since.
	HasNoRenameSource bool
	// IsNameTaken reports that the disk has refused the real name of an entry with a substitute.
	IsNameTaken bool
	// IsDisowned reports that the directory at the recorded name is another one, because it contains this one.
	IsDisowned bool
	// IsConfirmed reports that the user wants a file published whose recorded version is lost, or a bundle without most of its members.
	IsConfirmed bool
	// IsOverwritten reports that another recorded file was renamed over this one, which is a save even if their bytes are equal.
	IsOverwritten bool
	// NeedsInstall reports that the mtime and the mode of the local file cannot be set, or are shared with a hard link.
	NeedsInstall bool
	// UnreachableLocation is a remote location to which the disk cannot rename the entry, because it is on another volume.
	UnreachableLocation Location
	// HiddenName is an ignored entry of the project that has prevented the delete of a directory.
	HiddenName string
	// KeptName is an ignored entry that prevents the removal of a directory.
	KeptName string
}

// IsRoot reports whether the node is the folder's root directory.
func (n *Node) IsRoot() bool { return n.ID == state.RootID }

// IsIgnored reports whether the node is only a record whose path an ignore rule covers.
func (n *Node) IsIgnored() bool { return n.Synced != nil && n.Synced.IsIgnored }

// IsMissing reports whether a recorded node has left the disk.
func (n *Node) IsMissing() bool { return n.Synced != nil && n.Local == nil && !n.IsIgnored() }

// GetSyncedLocation returns the zero Location for a node without a record.
func (n *Node) GetSyncedLocation() Location {
	if n.Synced == nil {
		return Location{}
	}
	return Location{Parent: n.SyncedParent, Name: n.Synced.Name}
}

// GetLocation returns the location on the first side that has the node: local, remote or synced.
func (n *Node) GetLocation() Location {
	switch {
	case n.Local != nil:
		return n.Local.Location
	case n.Remote != nil:
		return n.Remote.Location
	}
	return n.GetSyncedLocation()
}

// GetPath returns the path, relative to the folder, by which users and ignore rules know the node.
func (n *Node) GetPath() string {
	// The sides can disagree about which of two directories contains the other.
	const maxDepth = 1024
	path := ""
	for depth := 0; n != nil && !n.IsRoot() && depth < maxDepth; depth++ {
		location := n.GetLocation()
		if n = location.Parent; path == "" {
			path = location.Name
		} else {
			path = location.Name + "/" + path
		}
	}
	return path
}

// GetRecovery returns the recovery of header if it covers the node.
func (n *Node) GetRecovery(header state.Header) state.Recovery {
	if header.RecoveryPaths == "" {
		return header.Recovery
	}
	path := n.GetPath()
	for coveredPath := range strings.SplitSeq(header.RecoveryPaths, "\x00") {
		if slashpath.Contains(coveredPath, path) {
			return header.Recovery
		}
	}
	return state.RecoveryNone
}

// GetLocalPath returns the path with the names on the disk. It requires IsOnDisk.
func (n *Node) GetLocalPath() string {
	if n.IsRoot() {
		return ""
	}
	return slashpath.Join(n.Local.Parent.GetLocalPath(), n.Local.LocalName)
}

// GetRemotePath returns the path in the remote tree, relative to the folder.
func (n *Node) GetRemotePath() (path string, isListed bool) {
	if n.IsRoot() || n.Remote == nil {
		return "", n.IsRoot()
	}
	parentPath, isListed := n.Remote.Parent.GetRemotePath()
	return slashpath.Join(parentPath, n.Remote.Name), isListed
}

// IsOnDisk reports whether the local tree has the node and all its ancestors.
func (n *Node) IsOnDisk() bool {
	return n.IsRoot() || (n.Local != nil && n.Local.Parent.IsOnDisk())
}

// IsAbsenceDoubted reports whether the folder itself may have caused the absence of a missing node.
func (n *Node) IsAbsenceDoubted() bool {
	return n.IsMissing() && (n.Synced.Doubt >= state.DoubtPresence || n.SyncedParent.IsAbsenceDoubted())
}

// HasLocalChange reports whether the disk differs from the record.
func (n *Node) HasLocalChange() bool {
	if n.Synced == nil || n.Local == nil {
		return n.Local != nil || n.IsMissing()
	}
	return n.Local.Location != n.GetSyncedLocation() || (!n.IsDirectory && (n.Local.StatSignature != n.Synced.StatSignature || n.Local.Content == nil))
}

// GetKnownContent returns the synced value, or else the remote one.
func (n *Node) GetKnownContent() claim.Content {
	switch {
	case n.Synced != nil:
		return n.Synced.Content
	case n.Remote != nil:
		return n.Remote.Content
	}
	return claim.Content{}
}

// BuildRecord returns the record which states that the local entry is version.
func (n *Node) BuildRecord(version state.Version) *state.Record {
	local := n.Local
	record := &state.Record{
		ID: n.ID, Parent: local.Parent.ID, Name: local.Name, LocalName: local.LocalName, Version: version,
		StatSignature: local.StatSignature, IsMountPoint: local.IsMountPoint, Volume: local.Volume,
	}
	if n.Synced != nil && n.Synced.Claim == version.Claim {
		record.Ancestry = n.Synced.Ancestry
	}
	if n.Synced != nil && HasEqualBytes(n.Synced.Content, version.Content) {
		// A program that has written the same bytes as a new file has them in memory.
		if local.Inode == n.Synced.StatSignature.Inode {
			record.Loaded = n.Synced.Loaded
		}
	}
	return record
}

// BuildMovedRecord returns the node's record with another location.
func (n *Node) BuildMovedRecord(location Location, localName string) *state.Record {
	record := *n.Synced
	record.Parent, record.Name, record.LocalName = location.Parent.ID, location.Name, localName
	if n.IsDirectory {
		record.StatSignature = n.Local.StatSignature
	}
	return &record
}

// getParent is the parent link of one tree. It returns nil for the root and for a node that the tree lacks.
type getParent func(*Node) *Node

func getLocalParent(n *Node) *Node {
	if n.Local == nil {
		return nil
	}
	return n.Local.Parent
}

func getRemoteParent(n *Node) *Node {
	if n.Remote == nil {
		return nil
	}
	return n.Remote.Parent
}

func getSyncedParent(n *Node) *Node { return n.SyncedParent }

func (n *Node) contains(descendant *Node, getParent getParent) bool {
	for descendant != nil && descendant != n {
		descendant = getParent(descendant)
	}
	return descendant == n
}

// ContainsLocally reports whether descendant is the node or below it in the local tree.
func (n *Node) ContainsLocally(descendant *Node) bool { return n.contains(descendant, getLocalParent) }

// ContainsRemotely reports whether descendant is the node or below it in the remote tree.
func (n *Node) ContainsRemotely(descendant *Node) bool {
	return n.contains(descendant, getRemoteParent)
}

// HasEqualBytes reports whether two values differ at most in their mtime and executable bit.
func HasEqualBytes(a, b claim.Content) bool {
	return a.Root == b.Root && a.IsSymlink == b.IsSymlink && a.Bundle == b.Bundle
}

// IsSpecial reports whether the entry is a socket, a pipe or a device, or could not be described.
func (l *Local) IsSpecial() bool { return l.Kind == localfs.KindSpecial }

// HasSubstitute reports whether the entry has a substitute of its name on the disk.
func (l *Local) HasSubstitute() bool { return localname.IsSubstitute(l.LocalName, l.Name) }
