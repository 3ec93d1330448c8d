package apitype

import (
	"time"
)

// FolderState summarizes a synced folder.
type FolderState string

// The folder states.
const (
	FolderSynced  FolderState = "synced"
	FolderSyncing FolderState = "syncing"
	// FolderBlocked means that some entries have a fault, or that a mass delete is held. The others sync.
	FolderBlocked FolderState = "blocked"
	// FolderPaused means that nothing syncs.
	FolderPaused FolderState = "paused"
)

// Folder is a local directory that is synced with a directory of a project.
type Folder struct {
	// Local is an absolute path on the peer's machine, and Remote is PROJECT/PATH.
	Local  string      `json:"local"`
	Remote string      `json:"remote"`
	State  FolderState `json:"state"`
	// Reason explains the states "blocked" and "paused".
	Reason string `json:"reason,omitempty"`
	// WatchWarning is set while changes are found by periodic scans.
	WatchWarning string `json:"watch_warning,omitempty"`
	// HeldDeleteCount is the number of deleted files that wait for confirmation.
	HeldDeleteCount int `json:"held_delete_count"`
	// Problems has the first 100 of the ProblemCount entries that are not synced or have a substitute name.
	Problems     []FolderProblem `json:"problems"`
	ProblemCount int             `json:"problem_count"`
	// StaleSaves has the saves of the last 24 hours, by or over this device's edits, that may have removed changes by accident.
	StaleSaves []StaleSave `json:"stale_saves,omitempty"`
	// Storage is set only in the response of POST /v1/folders, and only if the project has caught up.
	Storage *FolderStorage `json:"storage,omitempty"`
}

// StaleSave is a save that may have been made from an earlier version than the one that it replaced.
type StaleSave struct {
	// Path is the remote path, and Replaced the claim of the version that has the removed changes.
	Path     string `json:"path"`
	Replaced string `json:"replaced"`
	// Members are the names of the members whose changes the save removed.
	Members []string  `json:"members"`
	Time    time.Time `json:"time"`
}

// FolderStorage says how much a device will hold for a new folder.
type FolderStorage struct {
	// KeepsProject is false if the device follows the project and holds only the folder's directory.
	KeepsProject bool `json:"keeps_project"`
	// FitsProject reports whether FreeBytes suffice to keep the whole project.
	FitsProject bool `json:"fits_project"`
	// ProjectBytes and DirectoryBytes are the sizes of the current files of the project and of that directory.
	ProjectBytes   int64 `json:"project_bytes"`
	DirectoryBytes int64 `json:"directory_bytes"`
	// FreeBytes is the free space of the peer's store.
	FreeBytes int64 `json:"free_bytes"`
}

// FolderProblem says why the entry at Path, relative to its folder, is reported.
type FolderProblem struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

// FolderList is the response of GET /v1/folders.
type FolderList struct {
	Folders []Folder `json:"folders"`
}

// AddFolderRequest is the body of POST /v1/folders.
type AddFolderRequest struct {
	Remote string `json:"remote"`
	Local  string `json:"local"`
}

// FolderRequest is the body of POST /v1/folders/remove and /v1/folders/rescan.
type FolderRequest struct {
	Local string `json:"local"`
}

// ConfirmFolderRequest is the body of POST /v1/folders/confirm.
type ConfirmFolderRequest struct {
	Local string `json:"local"`
	// Restore writes the absent files again instead of deleting them from the project.
	Restore bool `json:"restore"`
}

// IgnoreFileName is the file in the root of a synced folder that has its ignore rules.
const IgnoreFileName = ".pmeshignore"
