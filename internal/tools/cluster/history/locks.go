package history

// The actions of the feature locks.
const (
	// ActionLock sets IsConfirmed. ActionUnlock ends the peer's own claim, also one that has lost.
	ActionLock   ActionKind = "lock"
	ActionUnlock ActionKind = "unlock"
	// ActionSaveLocked saves the bytes with SHA256 after the peer was given the lock of Path. It sets Ref and ReplacedRef.
	ActionSaveLocked ActionKind = "save_locked"
	// ActionListLocks has the project's locks in Locks.
	ActionListLocks ActionKind = "list_locks"
	// ActionListNotices has in Notices the saves that the log marks as possibly stale.
	ActionListNotices ActionKind = "list_notices"
	// ActionLoadLocal reads a file of a synced folder into an editor's buffer.
	ActionLoadLocal ActionKind = "load_local"
	// ActionSaveByRename and ActionSaveInPlace write the buffer, to which they add the unique edit Ref. Edits has all edits of the buffer.
	ActionSaveByRename ActionKind = "save_by_rename"
	ActionSaveInPlace  ActionKind = "save_in_place"
)

// Notice is a save that the log marks as possibly stale.
type Notice struct {
	Author int `json:"author"`
	// ReplacedEdits are those of the version that the notice names as replaced.
	ReplacedEdits []string `json:"replaced_edits"`
}

// Lock is the lock of one file as a peer lists it.
type Lock struct {
	Holder int   `json:"holder"`
	Losers []int `json:"losers,omitempty"`
}
