package namespace

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
)

// Entry is one listed name. All fields but IsComplete are equal on peers with equal claims.
type Entry struct {
	// Path is relative to the project root, whose path is empty. Name is its last component.
	Path, Name string
	// RealName is the name that a conflict copy's Name is derived from. Otherwise it equals Name.
	RealName string
	Type     apitype.EntryType
	// Permanode is the lowest of the merged permanodes. It is zero for the root.
	Permanode blob.Ref
	// Tags is sorted. Tags and Attributes are nil if empty.
	Tags       []string
	Attributes map[string]string
	// AttributeConflicts has, for each attribute with concurrent values, those that lost, greatest first.
	AttributeConflicts map[string][]AttributeValue

	// Content, Claim, Author and Timestamp describe the version. They are zero for a directory.
	Content   claim.Content
	Claim     blob.Ref
	Author    claim.DeviceID
	Timestamp int64
	// VersionOwner is the permanode to which Claim gave the version. For a member of a bundle it is that of the bundle.
	VersionOwner blob.Ref

	// Lock is nil unless the entry is, or is in, a locked file or bundle. A conflict copy has none.
	Lock *Lock

	// IsMerged reports that the version is the result of a text merge. Claim is then the merge record, or a repeat of its value.
	IsMerged   bool
	IsConflict bool
	// IsComplete reports that the whole tree is on this peer. It is true for a directory.
	IsComplete bool
	// IsDeleted is set in a listing of deleted entries, which describes a file's last version.
	IsDeleted bool
	// IsProvisional reports that the entry is listed at Path only because the claim that gives it,
	// or one of its ancestors, a location has not arrived.
	IsProvisional bool
	// BundlePath is the path of the bundle that contains the entry. Only package bundleview lists such entries.
	BundlePath string
}

// Base names the version that a change was made from. The zero value selects the version that is
// listed at the path when the request starts.
type Base struct {
	// Claim is the version's Entry.Claim or its version id.
	Claim blob.Ref
	// Permanode is the version's Entry.Permanode, and is optional. With it, a put follows a file that
	// has moved, and an unknown version counts as IsNone. Without it, a Claim that is not in the
	// history of the path, or that is ambiguous there, is an errcode.Conflict.
	Permanode blob.Ref
	// IsNone makes a put an independent add: it supersedes nothing.
	IsNone bool
}

// PutOptions describes a file to save.
type PutOptions struct {
	Base Base
	// ModTime defaults to the current time.
	ModTime      time.Time
	IsExecutable bool
	// IsSymlink means that the bytes are the target of a symlink.
	IsSymlink bool
	// Bundle is set if the tree is that of a bundle.
	Bundle claim.BundleInfo
	// IsExclusive makes the put fail with errcode.Conflict if, when it commits, the path has other content.
	IsExclusive bool
	// Condition, unless it is nil, is checked when the put commits, which needs a project that is caught up.
	Condition Condition
}

// DeleteOptions modifies Delete.
type DeleteOptions struct {
	Base Base
	// IsRecursive allows deleting a directory that has children.
	IsRecursive bool
	Expected    Precondition
	// Fingerprint, unless it is zero, must equal that of SummarizeSubtree for the path.
	Fingerprint blob.Ref
}

// MoveOptions modifies Move.
type MoveOptions struct {
	// Expected applies to the source.
	Expected Precondition
	// IsExclusive refuses to replace a file at the destination.
	IsExclusive bool
}

// OpenOptions selects the version that OpenFile reads.
type OpenOptions struct {
	// Wait is how long to wait for an incomplete tree.
	Wait time.Duration
	// WaitOnDemand, if set, replaces Wait for a tree that only a read fetches. It returns when the tree is complete or
	// the caller gives up. hasFallback reports that AllowPrevious would then find a version.
	WaitOnDemand func(ctx context.Context, entry Entry, hasFallback bool)
	// AllowPrevious returns the newest complete version if the current one is incomplete.
	AllowPrevious bool
	// AllowPartial opens an incomplete tree that only a read would fetch, and fetches none of it. The caller
	// sees that from Entry.IsComplete, and fetches each range before it reads it.
	AllowPartial bool
	// Version, if not zero, is a Version.ID in the history of the path.
	Version blob.Ref
}

// File is an open version of a file.
type File struct {
	*content.Reader
	// Entry describes the version that Reader returns.
	Entry Entry
	// IsPrevious reports that this is an older version because the current one is incomplete.
	IsPrevious bool
}

// ListOptions selects one page of a directory.
type ListOptions struct {
	// Limit is the maximum number of entries. Zero selects DefaultPageSize.
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
	// Prefix limits the listing to the children whose real name starts with it, and their conflict copies.
	Prefix string
	// IsDeleted lists the deleted children instead. The directory itself may then be deleted.
	IsDeleted bool
}

// Page is an entry and, for a directory, one page of its children, from one snapshot.
type Page struct {
	Entry   Entry
	Entries []Entry
	// NextCursor is empty on the last page. It is safe in a URL.
	NextCursor string
}

// MetadataUpdate changes the tags and attributes of an entry.
type MetadataUpdate struct {
	AddTags, RemoveTags []string
	// Attributes maps a name to its new value. A nil value unsets the attribute.
	Attributes map[string]*string
	Expected   Precondition
}

// Version is one item of a path's history.
type Version struct {
	// ID selects the version in OpenOptions and RestoreOptions. It is Claim or, if that is ambiguous at this path, the version id.
	ID        blob.Ref
	Claim     blob.Ref
	Permanode blob.Ref
	Author    claim.DeviceID
	// Timestamp orders the versions. WriteTime is what the author's clock said.
	Timestamp, WriteTime int64
	// Content is zero if IsDeleted is set, and for a directory.
	Content   claim.Content
	IsDeleted bool
	// IsMerged is Entry.IsMerged. MergeInputs then has the claims of the merged versions, once the record has arrived.
	IsMerged    bool
	MergeInputs []blob.Ref
}

// BatchOptions configures a Batch.
type BatchOptions struct {
	// OnResult, if set, gets the result of each item, in order, once it is saved or refused. A refused
	// item then does not fail the batch. Without it, the first refusal is the batch's error.
	OnResult func(ItemResult)
	// OnSaved, if set, gets the entry of each item that produced one, once it is saved. It does not affect refusals.
	// For a file that ConfirmUnchanged protects, its Claim is the one that does so.
	OnSaved func(Entry)
	// WriteUnchanged writes a new version even of a file whose bytes, type, executable bit and, if
	// one is given, mtime equal those of the listed version.
	WriteUnchanged bool
	// ConfirmUnchanged makes an unchanged file or an existing directory survive a concurrent delete. It gets
	// no new version, and still counts as unchanged.
	ConfirmUnchanged bool
	// Start supplies the default bases. Nil selects the state before the batch's first item.
	Start *Snapshot
}

// ItemResult is the outcome of one item of a Batch.
type ItemResult struct {
	// Index counts the successful Add calls from 0. Path is the path that was passed.
	Index int
	Path  string
	// Entry is the entry that a put, move or mkdir produced. It is zero for a delete.
	Entry Entry
	// IsUnchanged reports that the item needed no operation.
	IsUnchanged bool
	Err         error
}

// Summary describes a command that may change many entries.
type Summary struct {
	// PurgedCount counts the files that a restore or revert left unchanged, because their version of that time is purged.
	PurgedCount int
	// DerivedPaths are the files that a revert left, because another device has edited the reverted version.
	DerivedPaths []string
	// OmittedCount counts the entries of an undeleted directory that stay deleted, because other commands deleted them.
	OmittedCount int
	// Claim is the last claim written. It is zero if there was nothing to change.
	Claim                        blob.Ref
	ChangedCount, UnchangedCount int
}

// Query selects entries. An entry matches if it satisfies every field that is not zero.
type Query struct {
	// Path restricts the search to the descendants of a directory. The root itself matches by its tags and attributes.
	Path string
	// Name is a substring of the real name or, if it has one of *?[, a pattern for the whole name.
	// A name that contains the pattern itself also matches. Letter case and accents are ignored.
	Name string
	// Text is words, each of which is a substring of the real name, a tag or an attribute value of the entry or of a
	// directory above it, apart from letter case and accents.
	Text string
	Tags []string
	// Attributes maps a name to the required value. A nil value accepts every value.
	Attributes map[string]*string
	Type       apitype.EntryType
	// MinSize and MaxSize are inclusive. The size, time and author fields match no directory.
	MinSize, MaxSize *int64
	// ModifiedAfter is inclusive and ModifiedBefore exclusive. Both apply to the mtime.
	ModifiedAfter, ModifiedBefore time.Time
	Author                        claim.DeviceID
}

// RestoreOptions selects the state to restore. With neither Version nor At, a deleted entry is
// restored to its state before the delete, and a listed file to its previous version. If a path has
// both, Expected or IsDeleted must select one.
type RestoreOptions struct {
	Version blob.Ref
	At      time.Time
	// DeleteNewer also deletes a directory's descendants that did not exist in the selected state.
	DeleteNewer bool
	// IsDeleted selects the entry that was deleted last, and refuses to change one that has its name since.
	IsDeleted bool
	// Expected may also have just the Permanode of a deleted entry, which selects that one like IsDeleted.
	Expected Precondition
	// Wait is how long to wait for content. Zero selects 30 seconds.
	Wait time.Duration
}

// Conflict is an outcome of concurrent changes that a user may need to review.
type Conflict struct {
	Kind  apitype.ConflictKind
	Entry Entry
	// Resolutions is empty if only a move resolves the conflict.
	Resolutions []apitype.Resolution
	// Author wrote the losing change. It is zero if that is not known.
	Author claim.DeviceID
	// Attribute is set for apitype.ConflictAttribute and ConflictLostUnset, Tag for ConflictLostUntag, and one of them for ConflictLostMetadata.
	Attribute, Tag string
	// Change is apitype.Conflict.Change.
	Change apitype.ChangeKind
	// OtherProject and OtherPath are the destination for apitype.ConflictLocation and ConflictMoved.
	// OtherPath is empty if this peer does not have the claims of that project.
	OtherProject claim.ProjectID
	OtherPath    string
}

// ResolveOptions selects a conflict at a path, and its resolution.
type ResolveOptions struct {
	Resolution apitype.Resolution
	// Kind may be empty for a conflict copy, and if the path has conflicts of one kind.
	Kind apitype.ConflictKind
	// Attribute selects one contested attribute, and Tag one lost untag. The default is all.
	Attribute, Tag string
	// Expected applies to the entry at the path, and ExpectedPrimary to the real name of a conflict copy.
	Expected, ExpectedPrimary Precondition
	// Wait is RestoreOptions.Wait.
	Wait time.Duration
}
