package apitype

import "time"

// DefaultUploadCopyCount is the default of UploadDeclaration.CopyCount.
const DefaultUploadCopyCount = 3

// UploadDeclaration is the body of POST /v1/uploads. It lists everything that an upload is to contain.
type UploadDeclaration struct {
	// Path is the remote path of the destination directory.
	Path string `json:"path"`
	// Source names the original for users, such as the card's directory.
	Source string `json:"source"`
	// CopyCount is the number of devices, this one included, that must verify each file.
	CopyCount int            `json:"copy_count,omitempty"`
	Files     []DeclaredFile `json:"files"`
	// Directories are relative to Path. The parents of Files need not be listed.
	Directories []string `json:"directories,omitempty"`
	// Replace sets each file's Replaces to the content that is listed at its path now.
	Replace bool `json:"replace,omitempty"`
	// DryRun returns the collisions and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	// Placeholder records an original whose files are not declared yet, and creates no directory. No verdict at, above
	// or below Path is safe until the record is deleted.
	Placeholder bool `json:"placeholder,omitempty"`
	// Listing identifies the original of a placeholder. That replaces a placeholder with the same Path and Source whose
	// listing was empty or equal, or lacked only files with later mtimes.
	Listing []OriginalFile `json:"listing,omitempty"`
	// PlaceholderID is the placeholder of this upload's original. A later upload that supersedes this one deletes both.
	PlaceholderID string `json:"placeholder_id,omitempty"`
}

// OriginalFile is a file in the listing of a placeholder. Its path need not be valid in a project.
type OriginalFile struct {
	Path    string    `json:"path"`
	Size    int64     `json:"size"`
	ModTime time.Time `json:"mtime,omitzero"`
}

// DeclaredFile is a file or symlink of an upload.
type DeclaredFile struct {
	// Path is relative to the upload's destination.
	Path string `json:"path"`
	// Size is the exact length of the content, or of a symlink's target.
	Size int64 `json:"size"`
	// ModTime, with Path and Size, identifies a repeated declaration. The saved mtime is the tar member's.
	ModTime time.Time `json:"mtime,omitzero"`
	// Replaces is the ref of the only other content that the file may replace.
	Replaces string `json:"replaces,omitempty"`
	// Ref states that the content listed at Path has this ref and equals the original, so it need not be sent.
	// The peer confirms it, which makes it survive a concurrent delete, unless Claim is the listed version's.
	Ref string `json:"ref,omitempty"`
	// Claim is the claim of the client's own put of Ref.
	Claim string `json:"claim,omitempty"`
	// Generated marks a file that the client made, such as a manifest. A later upload supersedes this one without it.
	Generated bool `json:"generated,omitempty"`
}

// DeclarationResult is the response of POST /v1/uploads.
type DeclarationResult struct {
	// ID is empty after a dry run.
	ID         string            `json:"id"`
	Collisions []UploadCollision `json:"collisions"`
	// UnfinishedID is an unfinished upload with the same destination paths, sizes and mtimes, if there is one.
	UnfinishedID string `json:"unfinished_id,omitempty"`
}

// UploadCollision is a declared file whose path is in use or is awaited by another upload, or one of its
// directories whose path a file or a bundle has.
type UploadCollision struct {
	// Path is relative to the upload's destination.
	Path string `json:"path"`
	// Type is empty if nothing is listed at Path yet.
	Type EntryType `json:"type,omitempty"`
	Ref  string    `json:"ref,omitempty"`
}

// UploadResult is the response of PUT /v1/uploads/ID.
type UploadResult struct {
	SavedCount int             `json:"saved_count"`
	Failures   []UploadFailure `json:"failures"`
}

// UploadFailure is a file that was refused.
type UploadFailure struct {
	// Path is the declared path.
	Path  string `json:"path"`
	Error Error  `json:"error"`
	// Ref is the different content at the file's path, if that is the cause.
	Ref string `json:"ref,omitempty"`
}

// VerdictState is the first condition of "safe to erase" that an upload does not meet.
type VerdictState string

// The verdict states, in the order of the conditions.
const (
	// VerdictExpired means that only a tombstone is left of the record, because newer ones displaced it or it is unreadable.
	VerdictExpired VerdictState = "expired"
	// VerdictPlaceholder means that the record is a placeholder, whose upload is running or has not succeeded.
	VerdictPlaceholder VerdictState = "placeholder"
	// VerdictEmpty means that no file was declared, as for a card that could not be read.
	VerdictEmpty VerdictState = "empty"
	// VerdictUnsaved means that a declared file has not been saved.
	VerdictUnsaved VerdictState = "unsaved"
	// VerdictUnknown means that the project is catching up or, if all other conditions are met, that there are PlaceholderIDs.
	VerdictUnknown VerdictState = "unknown"
	// VerdictChanged means that a saved file has been replaced or deleted, or has lost a conflict.
	VerdictChanged      VerdictState = "changed"
	VerdictTooFewCopies VerdictState = "too_few_copies"
	// VerdictVerifying means that another request is verifying the copies.
	VerdictVerifying VerdictState = "verifying"
	// VerdictUnverified means that there is no recent verification by the devices that confirm the files now.
	VerdictUnverified         VerdictState = "unverified"
	VerdictVerificationFailed VerdictState = "verification_failed"
	VerdictSafe               VerdictState = "safe"
)

// Verdict is the response of GET /v1/uploads/ID. It says whether the original of an upload can be erased.
type Verdict struct {
	SafeToErase bool         `json:"safe_to_erase"`
	State       VerdictState `json:"state"`
	// Reason explains State in a phrase for users.
	Reason string `json:"reason"`

	ID     string `json:"id"`
	Source string `json:"source"`
	// Path is the current remote path of the destination directory.
	Path       string    `json:"path"`
	DeclaredAt time.Time `json:"declared_at"`
	// RequiredCopyCount is the declaration's CopyCount.
	RequiredCopyCount int   `json:"required_copy_count"`
	FileCount         int   `json:"file_count"`
	ByteCount         int64 `json:"byte_count"`
	SavedCount        int   `json:"saved_count"`
	SavedBytes        int64 `json:"saved_bytes"`
	// BlockingFiles has the declared paths of the first 20 files that are unsaved or changed.
	BlockingFiles []string `json:"blocking_files,omitempty"`
	// Copies counts the copies of the saved versions. It is absent until all are saved and listed.
	Copies Copies `json:"copies,omitzero"`
	// VerifiedAt is the end of the verification that a safe verdict rests on.
	VerifiedAt time.Time `json:"verified_at,omitzero"`
	// PlaceholderIDs has the placeholders at or above the upload's files, if only they keep the verdict from being safe.
	PlaceholderIDs []string `json:"placeholder_ids,omitempty"`
}

// VerdictList is the response of GET /v1/verdicts/REMOTE.
type VerdictList struct {
	// SafeToErase reports that there is an upload, that all of them are safe, and that there are no UncoveredFiles.
	SafeToErase bool `json:"safe_to_erase"`
	// Reason says, in a phrase for users, why a path with Uploads is not safe.
	Reason string `json:"reason,omitempty"`
	// UncoveredFiles has, if there are Uploads, the remote paths of the first 20 files that none of them saved.
	UncoveredFiles []string `json:"uncovered_files,omitempty"`
	// Uploads are this device's uploads with a file at or below the path, newest first.
	Uploads []Verdict `json:"uploads"`
}
