package history

import (
	"errors"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// ActionKind is the kind of an Action.
type ActionKind string

// The requests.
const (
	ActionKeep   ActionKind = "keep"
	ActionFollow ActionKind = "follow"
	// ActionKeepAgain subscribes again after a drop.
	ActionKeepAgain ActionKind = "keep_again"
	// ActionAccept ends the catching-up state.
	ActionAccept ActionKind = "accept"
	// ActionPut saves the bytes with SHA256 under a new Path.
	ActionPut ActionKind = "put"
	// ActionList lists the project's root into Files.
	ActionList ActionKind = "list"
	// ActionRead reads Path, which fetches it into the cache if it was evicted.
	ActionRead ActionKind = "read"
	// ActionEvict gives up VersionCount versions of Path.
	ActionEvict   ActionKind = "evict"
	ActionFetch   ActionKind = "fetch"
	ActionDrop    ActionKind = "drop"
	ActionReclaim ActionKind = "reclaim"
	// ActionCountCopies has the holders of Path in Devices.
	ActionCountCopies ActionKind = "count_copies"
	// ActionRevoke and ActionListRevoked have the revoked devices in Devices.
	ActionRevoke      ActionKind = "revoke"
	ActionListRevoked ActionKind = "list_revoked"
)

// The requests on the versions of one path. Each lists the path first, which gives ReplacedRef.
const (
	// ActionEdit saves the version Ref.
	ActionEdit ActionKind = "edit"
	// ActionRemoveVersion deletes the primary version, and ActionDiscard a conflict copy. Each listed another version too.
	ActionRemoveVersion ActionKind = "remove_version"
	ActionDiscard       ActionKind = "discard"
	// ActionKeepCopy makes the conflict copy Ref primary, and ActionRestore the version Ref from the history.
	ActionKeepCopy ActionKind = "keep_copy"
	ActionRestore  ActionKind = "restore"
	// ActionReadRestored reads the version that the preceding ActionRestore saved.
	ActionReadRestored ActionKind = "read_restored"
	// ActionSetAttribute gives the root's attribute Path the unique value Ref. Files has the values that it listed before.
	ActionSetAttribute ActionKind = "set_attribute"
	// ActionListVersions maps the path of every file in the project to its ref, and each reported value of the root's
	// attributes to itself, in Files.
	ActionListVersions ActionKind = "list_versions"
)

// The commands that confirm copies, and the requests that compete with them.
const (
	// ActionPutCopies and ActionOffload save Files and confirm CopyCount copies. Devices has the peers
	// that were not seen to lack one of the files directly afterwards.
	ActionPutCopies ActionKind = "put_copies"
	ActionOffload   ActionKind = "offload"
	// ActionOverwrite saves the bytes with SHA256 under an existing Path, and ActionDelete deletes Path recursively.
	ActionOverwrite ActionKind = "overwrite"
	ActionDelete    ActionKind = "delete"
)

// The actions of a theft and of the recovery from it.
const (
	// ActionTheftStep is a step of the thief or of the administrator that must succeed. Path names it.
	ActionTheftStep ActionKind = "theft_step"
	// ActionDamage is a change of Path by the stolen device or an accomplice.
	ActionDamage ActionKind = "damage"
	// ActionInspect lists the project into Files and Tags, and its conflicts into ConflictPaths, between the two reverts.
	ActionInspect ActionKind = "inspect"
	// ActionListMembers has the devices that are not revoked in Devices.
	ActionListMembers ActionKind = "list_members"
)

// The requests of a host.
const (
	// ActionJoinPool lends the capacity ByteCount to the project.
	ActionJoinPool  ActionKind = "join_pool"
	ActionLeavePool ActionKind = "leave_pool"
	// ActionRelease notes that a host no longer returns the file with SHA256. Devices are the peers that may still have it.
	ActionRelease ActionKind = "release"
)

// The file operations in a synced folder.
const (
	// ActionCreateLocal adds a file with SHA256, and ActionRemoveLocal removes the one that had SHA256.
	ActionCreateLocal ActionKind = "create_local"
	ActionRemoveLocal ActionKind = "remove_local"
	// ActionRenameLocal has the files at or below Path, before or after the rename, in Files.
	ActionRenameLocal ActionKind = "rename_local"
	// ActionScanLocal reads the whole folder into Files.
	ActionScanLocal ActionKind = "scan_local"
	// ActionConfirmLocal is a scan, after which the peer scanned too and called the folder synced.
	ActionConfirmLocal ActionKind = "confirm_local"
)

// Action is a request or file operation that exercises one of the schedule's Features. Its project is
// not in the header, and a Peer beyond the header's peers is an additional device that gets revoked.
type Action struct {
	Feature schedule.Feature `json:"feature"`
	Kind    ActionKind       `json:"kind"`
	Peer    int              `json:"peer"`
	Project string           `json:"project,omitempty"`
	Path    string           `json:"path,omitempty"`
	Start   Time             `json:"start_us"`
	End     Time             `json:"end_us"`

	Outcome      Outcome           `json:"outcome"`
	Code         apitype.ErrorCode `json:"code,omitempty"`
	Message      string            `json:"message,omitempty"`
	SHA256       string            `json:"sha256,omitempty"`
	VersionCount int               `json:"version_count,omitempty"`
	Devices      []int             `json:"devices,omitempty"`
	CopyCount    int               `json:"copy_count,omitempty"`
	ByteCount    int64             `json:"byte_count,omitempty"`
	// IsFreed reports that Path was complete before an eviction and incomplete after it.
	IsFreed bool `json:"freed,omitempty"`
	// Ref is the version that the action made primary, and ReplacedRef the listed one that it was to supersede.
	Ref         string `json:"ref,omitempty"`
	ReplacedRef string `json:"replaced_ref,omitempty"`
	// IsMerged reports that the version which was read is marked as a merge.
	IsMerged bool `json:"merged,omitempty"`
	// IsLocal reports that a document was read or edited in a synced folder, where a merge has no mark.
	IsLocal bool `json:"local,omitempty"`
	// IsForwarded reports that another subscriber has answered one of the action's requests.
	IsForwarded bool `json:"forwarded,omitempty"`
	// IsGapReported reports that the peer counted missing claims of the project directly before a drop.
	IsGapReported bool `json:"gap_reported,omitempty"`
	// IsExact reports that no other claim arrived from the listing until the end of the action.
	IsExact bool `json:"exact,omitempty"`
	// IsConfirmed reports that other devices agreed to a lock. Locks is keyed by path.
	IsConfirmed bool            `json:"confirmed,omitempty"`
	Locks       map[string]Lock `json:"locks,omitempty"`
	Notices     []Notice        `json:"notices,omitempty"`
	// Edits are those of an editor's buffer, or of all files of a scanned folder.
	Edits []string `json:"edits,omitempty"`
	// Files maps each path to the SHA-256 of the bytes that were read, or to "" if the file is incomplete.
	Files map[string]string `json:"files,omitempty"`
	// Tags maps each file and directory of a theft's project to its tags.
	Tags map[string][]string `json:"tags,omitempty"`
	// ConflictPaths are relative to the project.
	ConflictPaths []string `json:"conflict_paths,omitempty"`
	// StoredPaths are the paths of Problems whose listed version is whole in the peer's store.
	StoredPaths []string `json:"stored_paths,omitempty"`
	// Problems are the entries of a scanned folder that the peer reports as not synced.
	Problems []apitype.FolderProblem `json:"problems,omitempty"`
}

// ClassifyError returns the outcome of a request that ended with err.
func ClassifyError(err error) (Outcome, apitype.ErrorCode) {
	if apiError, ok := errors.AsType[*apitype.Error](err); ok {
		return OutcomeRefused, apiError.Code
	}
	if err != nil {
		return OutcomeIndeterminate, ""
	}
	return OutcomeOK, ""
}
