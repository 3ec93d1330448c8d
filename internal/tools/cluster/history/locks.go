package history

// The actions of the feature locks.
const (
	// ActionLock sets IsConfirmed. ActionUnlock ends the peer's own claim, also one that has lost.
	ActionLock   ActionKind = "lock"
	ActionUnlock ActionKind = "unlock"
	// ActionSaveLocked saves the bytes with SHA256 after the peer was given the lock of Path.
	ActionSaveLocked ActionKind = "save_locked"
	// ActionListLocks has the project's locks in Locks.
	ActionListLocks ActionKind = "list_locks"
	// ActionListNotices has in Devices the authors of the saves that the log marks as possibly stale.
	ActionListNotices ActionKind = "list_notices"
	// ActionLoadLocal reads a file of a synced folder into an editor's buffer.
	ActionLoadLocal ActionKind = "load_local"
	// ActionSaveByRename and ActionSaveInPlace write the buffer, to which they add the unique edit Ref. Edits has all edits of the buffer.
	ActionSaveByRename ActionKind = "save_by_rename"
	ActionSaveInPlace  ActionKind = "save_in_place"
)

// Lock is the lock of one file as a peer lists it.
type Lock struct {
	Holder int   `json:"holder"`
	Losers []int `json:"losers,omitempty"`
}
