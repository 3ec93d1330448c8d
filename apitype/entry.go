package apitype

import "time"

// EntryType is the kind of a directory entry.
type EntryType string

// The entry types.
const (
	TypeFile      EntryType = "file"
	TypeDirectory EntryType = "directory"
	TypeSymlink   EntryType = "symlink"
)

// The headers of a file response, besides ETag, which is the quoted content ref.
const (
	// HeaderClaim names the claim of the version that the body holds.
	HeaderClaim = "Pmesh-Claim"
	// HeaderPrevious is "true" if the body is an older version because the current one is incomplete.
	HeaderPrevious = "Pmesh-Previous"
	// HeaderAnsweredBy is Entry.AnsweredBy. A listing has it too, and so has the error not_found.
	HeaderAnsweredBy = "Pmesh-Answered-By"
	// HeaderImage is "true" if the body is a SQLite database with its stored log or journal applied.
	HeaderImage = "Pmesh-Image"
	// HeaderModTime is the version's mtime in RFC 3339 format.
	HeaderModTime = "Pmesh-Mtime"
	// HeaderExecutable is "true" for an executable file.
	HeaderExecutable = "Pmesh-Executable"
	// HeaderSymlink is "true" if the body is the target of a symlink.
	HeaderSymlink = "Pmesh-Symlink"
)

// Entry is a file, directory or symlink. All fields but Complete, Availability and Pinned are equal on peers with equal claims.
type Entry struct {
	Name       string            `json:"name"`
	Type       EntryType         `json:"type"`
	Permanode  string            `json:"permanode"`
	Tags       []string          `json:"tags"`
	Attributes map[string]string `json:"attributes"`
	// AttributeConflicts has, for each attribute that was set concurrently, the values that lost.
	AttributeConflicts map[string][]AttributeValue `json:"attribute_conflicts,omitempty"`

	// Ref, ModTime, Claim and Author are absent for a directory.
	Ref        string    `json:"ref,omitempty"`
	Size       int64     `json:"size"`
	ModTime    time.Time `json:"mtime,omitzero"`
	Claim      string    `json:"claim,omitempty"`
	Author     string    `json:"author,omitempty"`
	Executable bool      `json:"executable,omitempty"`
	// Version identifies this version of this file, as a base and in reads. Other files may share Claim.
	Version string `json:"version,omitempty"`
	// Depth is the number of node levels in the tree Ref.
	Depth uint8 `json:"depth,omitempty"`
	// Conflict marks a conflict copy, whose name is derived.
	Conflict bool `json:"conflict"`
	// Merged marks the result of a text merge. Author is then the device that computed or last repeated it.
	Merged bool `json:"merged,omitempty"`
	// Complete reports that all of the content is on this peer. It is true for a directory.
	Complete bool `json:"complete"`
	// Availability is set for a file that is not complete.
	Availability Availability `json:"availability,omitempty"`
	// Pinned reports that the entry is at or below a pinned path.
	Pinned bool `json:"pinned,omitempty"`
	// Lock is set if the entry is, or is in, a locked file or bundle.
	Lock *Lock `json:"lock,omitempty"`
	// Deleted is set in a listing of deleted entries.
	Deleted bool `json:"deleted,omitempty"`
	// Bundle marks a directory that is saved as one version. It has Ref, Size, ModTime, Claim and Author, like a file.
	Bundle bool `json:"bundle,omitempty"`
	// BundlePath is the path, within the project, of the bundle that contains the entry. Claim is then that bundle's.
	BundlePath string `json:"bundle_path,omitempty"`
	// Path is the remote path. It is set in results that span directories.
	Path string `json:"path,omitempty"`

	// AnsweredBy is the id of the device that has supplied the entry, because this one is still catching up with the project.
	AnsweredBy string `json:"answered_by,omitempty"`

	// Entries is one page of the children of the requested directory.
	Entries []Entry `json:"entries,omitzero"`
	// NextCursor is set if more pages follow.
	NextCursor string `json:"next_cursor,omitempty"`
}

// Mutation is the response to a saved change.
type Mutation struct {
	// Claim is the last claim written. It is empty if there was nothing to change.
	Claim string `json:"claim"`
	// Entry is what the target of a delete, move, resolution or metadata update lists afterwards, with its
	// Path. After a delete it is set only if something stays, such as a version that is newer than the base.
	Entry *Entry `json:"entry,omitempty"`
}

// Precondition names what the caller saw at the path of a request. If something else is listed there, the
// request fails with the code conflict and changes nothing. An empty field accepts everything.
type Precondition struct {
	// Base is the Claim of a file.
	Base      string `json:"base,omitempty"`
	Permanode string `json:"permanode,omitempty"`
}

// AttributeValue is one assignment of an attribute.
type AttributeValue struct {
	Name string `json:"name"`
	// Value is nil if the attribute was unset.
	Value  *string `json:"value"`
	Claim  string  `json:"claim"`
	Author string  `json:"author"`
	// AuthorName is set in a History and in Conflict.OtherValues.
	AuthorName string    `json:"author_name,omitempty"`
	Timestamp  time.Time `json:"timestamp"`
	// Conflict marks a value that lost to a concurrent one, until the attribute is set again.
	Conflict bool `json:"conflict,omitempty"`
}

// MetadataUpdate is the body of PATCH /v1/entries.
type MetadataUpdate struct {
	AddTags    []string `json:"add_tags,omitempty"`
	RemoveTags []string `json:"remove_tags,omitempty"`
	// Attributes maps a name to its new value. A nil value unsets the attribute.
	Attributes map[string]*string `json:"attributes,omitempty"`
	Precondition
}

// MoveRequest is the body of POST /v1/move. Source and Destination are remote paths.
type MoveRequest struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
	// Exclusive refuses to replace a file at Destination.
	Exclusive bool `json:"exclusive,omitempty"`
	// Precondition applies to Source.
	Precondition
}

// Version is one saved state of a file.
type Version struct {
	// Claim selects the version in a read or a restore. If one claim wrote several files that have had
	// this path, it is the Entry.Version instead.
	Claim string `json:"claim"`
	// Ref is empty if Deleted is set.
	Ref        string    `json:"ref"`
	Author     string    `json:"author"`
	AuthorName string    `json:"author_name,omitempty"`
	Timestamp  time.Time `json:"timestamp"`
	Size       int64     `json:"size"`
	Deleted    bool      `json:"deleted,omitempty"`
	Bundle     bool      `json:"bundle,omitempty"`
	// Merged marks the result of a text merge, and Inputs has the claims of the versions that it combines.
	Merged bool     `json:"merged,omitempty"`
	Inputs []string `json:"inputs,omitempty"`
}

// History is the response of GET /v1/history.
type History struct {
	// Versions is ordered newest first.
	Versions []Version `json:"versions"`
	// Attributes has the assignments of the listed entry's attributes, newest first.
	Attributes []AttributeValue `json:"attributes,omitempty"`
}

// IsSameDirectory reports whether two pages are of one directory or, for a bundle, of one version of it.
func (e Entry) IsSameDirectory(other Entry) bool {
	return e.Type == other.Type && e.Permanode == other.Permanode && e.Ref == other.Ref
}

// SidecarMode says how a request for one file treats a SQLite database that is stored with a log or a journal. Without
// it, a request that would separate them fails with CodeConflict.
type SidecarMode string

// The sidecar modes.
const (
	// SidecarsApply reads a member of a bundle as SQLite would recover it.
	SidecarsApply SidecarMode = "apply"
	// SidecarsIgnore reads or deletes just the stored file.
	SidecarsIgnore SidecarMode = "ignore"
	// SidecarsOutdated is SidecarsIgnore for the sidecar file of a database that was replaced.
	SidecarsOutdated SidecarMode = "outdated"
)
