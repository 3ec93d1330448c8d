package apitype

// ReleaseRequest is the body of POST /v1/release.
type ReleaseRequest struct {
	Project string `json:"project"`
	// Versions has at most MaxRequestVersions elements.
	Versions []SavedVersion `json:"versions"`
	// CopyCount, if greater than what evict needs, is the number of other devices that must confirm each version.
	CopyCount int `json:"copy_count,omitempty"`
}

// ReleaseState says what a release has done with one version.
type ReleaseState string

// The states.
const (
	// ReleaseFreed means that enough other devices have the version, and this one no longer holds it.
	ReleaseFreed ReleaseState = "freed"
	// ReleaseKept means that enough other devices have the version, and that it is pinned, in a folder, in the pool or being read here.
	ReleaseKept ReleaseState = "kept"
	// ReleaseUnconfirmed means that too few other devices have confirmed the version, so nothing has changed.
	ReleaseUnconfirmed ReleaseState = "unconfirmed"
)

// Release is the response of POST /v1/release.
type Release struct {
	// States has an element for each version of the request.
	States     []ReleaseState `json:"states"`
	FreedBytes int64          `json:"freed_bytes"`
	// RequiredCount is the greatest number of confirmations that a version needs.
	RequiredCount int `json:"required_count"`
	// CanConfirm is false if a version is unconfirmed and fewer than RequiredCount other devices keep or host the project.
	CanConfirm bool `json:"can_confirm"`
	// Reason says why devices have not confirmed.
	Reason string `json:"reason,omitempty"`
}

// MaxCheckedContents bounds CheckRequest.Contents.
const MaxCheckedContents = 1 << 17

// CheckRequest is the body of POST /v1/check.
type CheckRequest struct {
	// Contents has the refs that files have in listings.
	Contents []string `json:"contents"`
	// Minimum, if positive, ends the count for a content at that many copies.
	Minimum int `json:"minimum,omitempty"`
}

// ContentCopies is the result of a check for one content.
type ContentCopies struct {
	CopyCount int `json:"copy_count"`
	// RemotePath is the last path of a file that has the bytes in one of its versions. It is empty if there is none.
	RemotePath string `json:"remote_path,omitempty"`
}

// CheckResult is the response of POST /v1/check.
type CheckResult struct {
	// Contents has an element for each one of the request.
	Contents []ContentCopies `json:"contents"`
}

// LocalCheck is the output of "pmesh check --json".
type LocalCheck struct {
	Minimum   int   `json:"minimum"`
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
	// BelowMinimum has every file with fewer than Minimum copies.
	BelowMinimum []LocalFileCopies `json:"below_minimum"`
}

// LocalFileCopies is the result of a check for one local file.
type LocalFileCopies struct {
	Path string `json:"path"`
	ContentCopies
}
