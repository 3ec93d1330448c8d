package apitype

// RestoreRequest is the body of POST /v1/restore. With neither Version nor At it undoes the
// delete of an entry, or else the last change of a file.
type RestoreRequest struct {
	// Path is a remote path.
	Path string `json:"path"`
	// Version is a claim from the history.
	Version string `json:"version,omitempty"`
	// At is the time whose state is restored.
	At string `json:"at,omitempty"`
	// DeleteNewer also deletes the descendants of a directory that did not exist in the restored state.
	DeleteNewer bool `json:"delete_newer,omitempty"`
	// Deleted selects the entry that was deleted last, and refuses to change one that has its name since.
	Deleted bool `json:"deleted,omitempty"`
	// Wait is the maximum duration of the fetch of the restored content. The default is 30 seconds.
	Wait string `json:"wait,omitempty"`
	// Precondition may also have just the Permanode of a deleted entry, which selects that one like Deleted.
	Precondition
}

// ChangeSummary is the response to a command that may change many entries.
type ChangeSummary struct {
	// DerivedPaths are the files and bundles that a revert left, because another device has edited the reverted version.
	DerivedPaths []string `json:"derived_paths,omitempty"`
	// Claim is the last claim written. It is empty if there was nothing to change.
	Claim        string `json:"claim"`
	ChangedCount int    `json:"changed_count"`
	// Entry is the restored entry, with its Path.
	Entry *Entry `json:"entry,omitempty"`
	// PurgedCount counts the files that a restore or revert left unchanged, because their version of that time is purged or pruned.
	PurgedCount int `json:"purged_count,omitempty"`
	// OmittedCount counts the entries of an undeleted directory that stay deleted, because other commands deleted them.
	OmittedCount int `json:"omitted_count,omitempty"`
	// CanceledPurgeCount counts the purges and prunes that a revert canceled.
	CanceledPurgeCount int `json:"canceled_purge_count,omitempty"`
}

// ConflictKind is the cause of a Conflict.
type ConflictKind string

// The conflict kinds.
const (
	// ConflictCopy is a concurrent version that is listed under a derived name.
	ConflictCopy ConflictKind = "copy"
	// ConflictCycle is a directory that is listed in the root because concurrent moves form a cycle.
	ConflictCycle ConflictKind = "cycle"
	// ConflictOrphan is an entry that is listed in the root because its location has not arrived.
	ConflictOrphan ConflictKind = "orphan"
	// ConflictDeleted is a directory that was deleted concurrently with its move, or a file in it.
	ConflictDeleted ConflictKind = "deleted"
	// ConflictAttribute is an attribute that was given different values concurrently.
	ConflictAttribute ConflictKind = "attribute"
	// ConflictLocation is an entry that was moved to different paths concurrently.
	ConflictLocation ConflictKind = "location"
	// ConflictMoved is an edit, an add, a tag or an attribute that a move to another project did not see.
	ConflictMoved ConflictKind = "moved"
	// ConflictReverted is a change by a reverted device that arrived after the revert.
	ConflictReverted ConflictKind = "reverted"
	// ConflictLostDelete is a file that stayed because it was edited or moved concurrently with its delete.
	ConflictLostDelete ConflictKind = "lost_delete"
	// ConflictLostUntag is a tag that stayed because it was set again concurrently with its removal.
	ConflictLostUntag ConflictKind = "lost_untag"
	// ConflictLostUnset is an attribute that stayed because it was set again concurrently with its removal.
	ConflictLostUnset ConflictKind = "lost_unset"
	// ConflictLostMetadata is a deleted entry with a tag or an attribute that its delete did not see.
	ConflictLostMetadata ConflictKind = "lost_metadata"
	// ConflictPartialCopy is a bundle that a synced folder has renamed, because it may be a partial copy of the library at OtherPath.
	ConflictPartialCopy ConflictKind = "partial_copy"
	// ConflictDepth is a directory whose children concurrent moves have put below the limit on path components.
	ConflictDepth ConflictKind = "depth"
)

// Conflict is one item of GET /v1/conflicts.
type Conflict struct {
	Entry
	Kind ConflictKind `json:"kind"`
	// RealPath is the remote path of the file that a conflict copy is a version of.
	RealPath string `json:"real_path"`
	// AuthorName is the device whose change lost, if that is known.
	AuthorName string `json:"author_name,omitempty"`
	// Resolutions has those that apply. It is empty if only a move resolves the conflict.
	Resolutions []Resolution `json:"resolutions"`
	// Attribute and OtherValues are the name and the losing values of a ConflictAttribute.
	Attribute   string           `json:"attribute,omitempty"`
	OtherValues []AttributeValue `json:"other_values,omitempty"`
	// Tag is that of a ConflictLostUntag. A ConflictLostMetadata has either Tag or Attribute.
	Tag string `json:"tag,omitempty"`
	// OtherPath is the remote path at which ResolutionKeep applies a ConflictLocation or a ConflictMoved. It is
	// only the project's name if this device does not subscribe to that. For a ConflictLostDelete it is the first
	// deleted member, if only members of a bundle were deleted.
	OtherPath string `json:"other_path,omitempty"`
	// Change is set for a ConflictMoved whose losing change is a delete, or a second move to another project.
	Change ChangeKind `json:"change,omitempty"`
}

// SkippedProject is a project that a search of all projects could not read.
type SkippedProject struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// Resolution is a decision on a Conflict.
type Resolution string

// The resolutions.
const (
	// ResolutionKeep applies the change that lost. It gives a conflict copy its real name, or restores a deleted entry.
	ResolutionKeep Resolution = "keep"
	// ResolutionDiscard drops the change that lost. It deletes a conflict copy, or accepts a delete.
	ResolutionDiscard Resolution = "discard"
)

// ResolveRequest is the body of POST /v1/resolve.
type ResolveRequest struct {
	// Path is the Path of a Conflict.
	Path       string     `json:"path"`
	Resolution Resolution `json:"resolution"`
	// Kind is required if Path has conflicts of several kinds and is no conflict copy.
	Kind ConflictKind `json:"kind,omitempty"`
	// Attribute selects one attribute of a ConflictAttribute. The default is all.
	Attribute string `json:"attribute,omitempty"`
	// Tag selects one ConflictLostUntag. The default is all of the path.
	Tag string `json:"tag,omitempty"`
	// PrimaryBase is the Claim that the caller saw under the real name of a conflict copy.
	PrimaryBase string `json:"primary_base,omitempty"`
	// Wait is as in RestoreRequest.
	Wait string `json:"wait,omitempty"`
	Precondition
}

// RevertRequest is the body of POST /v1/revert.
type RevertRequest struct {
	// Device is a device's name or id.
	Device string `json:"device"`
	// Since is the time of the first change to revert. A time before 1970 selects all changes.
	Since string `json:"since"`
	// Projects defaults to every project. The request then fails, after it has reverted the others, if this
	// device does not subscribe to one.
	Projects []string `json:"projects,omitempty"`
}

// SortField is the order of the results of a search.
type SortField string

// The values of SortField.
const (
	// SortRelevance puts first the entries whose own names have the most words of the query.
	SortRelevance SortField = "relevance"
	SortName      SortField = "name"
	SortSize      SortField = "size"
	SortModTime   SortField = "mtime"
)
