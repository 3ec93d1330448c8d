package history

import "time"

// PurgeDelay is the purge_delay of all peers of a schedule with the feature purges.
const PurgeDelay = 2 * time.Second

// PurgedDirectory is the only directory of the feature purges in which files are purged, moved or deleted.
const PurgedDirectory = "shared"

// The requests of the feature purges. Its ActionEdit saves the bytes with SHA256, and maps its claim to their ref in Files.
const (
	// ActionPurge and ActionPrune have the id in Ref, and the claims and remote paths of the selected versions as the keys of Files.
	ActionPurge ActionKind = "purge"
	ActionPrune ActionKind = "prune"
	// ActionCancelPurge cancels the purge Ref. Devices has the peers that report the cancel and all of its versions.
	ActionCancelPurge ActionKind = "cancel_purge"
)

// The prefixes of the keys of Files in the ActionListVersions of the feature purges.
const (
	// AuditedPurge is followed by an id, and maps to its state.
	AuditedPurge = "purge/"
	// AuditedVersion is followed by a claim in any history. It maps to the SHA-256 of its bytes, or to "" if they were not read.
	AuditedVersion = "version/"
	// AuditedRef is followed by the content ref of such a version, and maps to the same value.
	AuditedRef = "ref/"
	// AuditedBytes is followed by the SHA-256 of a content of which a pack file has some bytes.
	AuditedBytes = "bytes/"
	// AuditedGap is a whole key. It is present if the peer reports that any of its projects has a gap or is catching up.
	AuditedGap = "gap"
)
