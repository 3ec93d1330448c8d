package apitype

import "time"

// ChangeKind says what a Change did.
type ChangeKind string

// The kinds of changes.
const (
	ChangeAdd ChangeKind = "add"
	// ChangeEdit is a new version of a file. Restoring an earlier version is one too.
	ChangeEdit   ChangeKind = "edit"
	ChangeDelete ChangeKind = "delete"
	// ChangeRestore brings back a deleted entry.
	ChangeRestore ChangeKind = "restore"
	ChangeMove    ChangeKind = "move"
	// ChangeMerge is an automatic text merge. Its author is the device that computed it.
	ChangeMerge ChangeKind = "merge"
	// ChangeKeep chooses an existing version or location, to resolve a conflict or to revert a device.
	ChangeKeep  ChangeKind = "keep"
	ChangeTag   ChangeKind = "tag"
	ChangeUntag ChangeKind = "untag"
	// ChangeSet and ChangeUnset change an attribute.
	ChangeSet    ChangeKind = "set"
	ChangeUnset  ChangeKind = "unset"
	ChangeLock   ChangeKind = "lock"
	ChangeUnlock ChangeKind = "unlock"
	// ChangeRevert is the revert of a device. Its effects are changes of their own.
	ChangeRevert ChangeKind = "revert"
	// ChangePurge and ChangePrune precede all other changes until this device has carried them out, whatever their time.
	ChangePurge ChangeKind = "purge"
	ChangePrune ChangeKind = "prune"
)

// Change is one change of one entry.
type Change struct {
	Kind ChangeKind `json:"kind"`
	// Path is the remote path that the entry has now, or had when it was deleted.
	Path  string `json:"path"`
	Claim string `json:"claim"`
	// Timestamp is by the author's clock.
	Timestamp time.Time `json:"timestamp"`
	Authorship
	// Directory marks the add, delete or restore of a directory, and a version of a bundle.
	Directory bool `json:"directory,omitempty"`
	// Size is set if the change gave a file or a bundle a version.
	Size *int64 `json:"size,omitempty"`
	// From and To are the remote paths of a move. For a move to another project, To is the name of that project.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`

	Tag       string  `json:"tag,omitempty"`
	Attribute string  `json:"attribute,omitempty"`
	Value     *string `json:"value,omitempty"`
	// StaleSave is set for a ChangeEdit that probably came from an editor with older text open.
	StaleSave *StaleSave `json:"stale_save,omitempty"`
	// Device is the name of the device of a ChangeRevert, of one whose change a ChangeKeep discards, or of the
	// holder whose lock a forced ChangeUnlock ends.
	Device string `json:"device,omitempty"`
	// Purge has the state of a ChangePurge or a ChangePrune on this device.
	Purge *Purge `json:"purge,omitempty"`
}

// Authorship names the device that wrote a claim, and its member.
type Authorship struct {
	Author     string `json:"author"`
	AuthorName string `json:"author_name"`
	Member     string `json:"member"`
}

// LogPage is the response to GET /v1/log.
type LogPage struct {
	// Changes is ordered newest first.
	Changes []Change `json:"changes"`
	// NextCursor is empty on the last page.
	NextCursor      string           `json:"next_cursor,omitempty"`
	SkippedProjects []SkippedProject `json:"skipped_projects,omitempty"`
}
