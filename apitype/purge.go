package apitype

import (
	"time"
)

// MaxListedPurgeItems bounds each list of files or versions in the types of this file.
const MaxListedPurgeItems = 1000

// PurgeRequest is the body of POST /v1/purge.
type PurgeRequest struct {
	Path string `json:"path"`
	// Confirm writes the purge. Without it the request only lists the versions.
	Confirm bool `json:"confirm,omitempty"`
}

// PruneRequest is the body of POST /v1/prune. A version stays if any of the rules keeps it, and at least one is required.
type PruneRequest struct {
	PurgeRequest
	// KeepWithin is a duration. It keeps the versions that were replaced or deleted less than that long ago.
	KeepWithin string `json:"keep_within,omitempty"`
	// KeepLast keeps that many of each file's newest versions, the current one included.
	KeepLast int `json:"keep_last,omitempty"`
	// Each of these keeps a file's newest version of that many days, weeks or months in which it has any.
	KeepDaily   int `json:"keep_daily,omitempty"`
	KeepWeekly  int `json:"keep_weekly,omitempty"`
	KeepMonthly int `json:"keep_monthly,omitempty"`
}

// PurgeCancelRequest is the body of POST /v1/purges/cancel.
type PurgeCancelRequest struct {
	// ID is at least the first 8 digits of the id of a purge.
	ID string `json:"id"`
}

// PurgePlan is what a purge or a prune removes.
type PurgePlan struct {
	// ID names the purge. It is absent without Confirm, and if no version is selected.
	ID           string `json:"id,omitempty"`
	FileCount    int64  `json:"file_count"`
	VersionCount int64  `json:"version_count"`
	// ByteCount is the sum of the versions' sizes.
	ByteCount int64 `json:"byte_count"`
	// FreedBytes is the space on this device that no other version uses.
	FreedBytes int64           `json:"freed_bytes"`
	Versions   []PurgedVersion `json:"versions"`
	// SameBytes has versions in the subscribed projects that stay, and that equal a selected version of another file.
	SameBytes      []PurgedVersion `json:"same_bytes"`
	SameBytesCount int64           `json:"same_bytes_count"`
	// SparedCount counts the versions that the policy selects but that stay, because a merge or a database needs them, their age is in doubt, or no later version has enough copies.
	SparedCount int64 `json:"spared_count"`
	// UnsearchedProjects names the projects whose claims no reachable device has in full, and to which spared versions may have been moved.
	UnsearchedProjects []string `json:"unsearched_projects,omitempty"`
	// DelaySeconds is this device's purge_delay.
	DelaySeconds float64 `json:"delay_seconds"`
}

// PurgedVersion is one version in a PurgePlan.
type PurgedVersion struct {
	Path      string    `json:"path"`
	Claim     string    `json:"claim"`
	Timestamp time.Time `json:"timestamp"`
	Size      int64     `json:"size"`
	Current   bool      `json:"current"`
}

// PurgeState is the progress of a purge on one device.
type PurgeState string

// The states of a purge.
const (
	// PurgePending means that the device's delay has not ended.
	PurgePending PurgeState = "pending"
	// PurgeWaiting means that the delay has ended, and the device has not deleted the bytes yet.
	PurgeWaiting       PurgeState = "waiting"
	PurgeDeleted       PurgeState = "deleted"
	PurgeCanceled      PurgeState = "canceled"
	PurgeNotSubscribed PurgeState = "not_subscribed"
	// PurgeUnconfirmed describes another device that does not answer or lacks the purge.
	PurgeUnconfirmed PurgeState = "unconfirmed"
)

// IsUnfinished reports whether the device has yet to delete the bytes.
func (s PurgeState) IsUnfinished() bool { return s == PurgePending || s == PurgeWaiting }

// PurgeProgress is the state of a purge on one device.
type PurgeProgress struct {
	State PurgeState `json:"state"`
	// RemainingSeconds is the running time until the delay of a pending purge ends.
	RemainingSeconds float64 `json:"remaining_seconds,omitempty"`
	// Reason says what the device waits for.
	Reason string `json:"reason,omitempty"`
}

// Purge is a purge or a prune, with its state on this device. Path, Time and the counts are its author's statements.
type Purge struct {
	ID string `json:"id"`
	// Kind is "purge" or "prune".
	Kind string `json:"kind"`
	// Path is only the project's name if PathUnknown is set, because this device lacks the purge's lists.
	Path         string    `json:"path"`
	PathUnknown  bool      `json:"path_unknown,omitempty"`
	DeviceID     string    `json:"device_id"`
	Device       string    `json:"device"`
	Member       string    `json:"member"`
	Time         time.Time `json:"time"`
	VersionCount int64     `json:"version_count"`
	ByteCount    int64     `json:"byte_count"`
	PurgeProgress
	// CanceledBy names the device that wrote a cancel. It is absent if the purge has only lost its authority.
	CanceledBy string `json:"canceled_by,omitempty"`
	// Devices has the project's subscribers, this one included. The status omits it.
	Devices []PurgeDevice `json:"devices,omitempty"`
	// Survivors has the listed files that a purge did not cover, because they were saved concurrently or later. The status omits it.
	Survivors []string `json:"survivors,omitempty"`
}

// PurgeDevice is the state of a purge on one subscriber.
type PurgeDevice struct {
	DeviceID string `json:"device_id"`
	Name     string `json:"name"`
	Member   string `json:"member"`
	PurgeProgress
	// HeldCount is, in the answer to a cancel, the number of the versions that the device has whole.
	HeldCount int64 `json:"held_count,omitempty"`
}

// PurgeList is the response of GET /v1/purges, newest first.
type PurgeList struct {
	Purges []Purge `json:"purges"`
}

// SpaceUsage is the sizes at or below one path.
type SpaceUsage struct {
	Path string `json:"path"`
	// FileCount and CurrentBytes cover the listed versions.
	FileCount    int64 `json:"file_count"`
	CurrentBytes int64 `json:"current_bytes"`
	// OldVersionCount and OldBytes cover the replaced and deleted versions.
	OldVersionCount int64 `json:"old_version_count"`
	OldBytes        int64 `json:"old_bytes"`
	// PurgedBytes covers the purged and pruned versions that this device has not deleted yet.
	PurgedBytes int64 `json:"purged_bytes"`
	// StoredBytes is the space that all of them take here. A chunk that several entries share counts for the first.
	StoredBytes int64 `json:"stored_bytes"`
}

// DiskUsage is the response of GET /v1/du: the total, and its entries or projects.
type DiskUsage struct {
	SpaceUsage
	// Entries has the MaxListedPurgeItems largest of EntryCount entries, largest first.
	Entries    []SpaceUsage `json:"entries"`
	EntryCount int64        `json:"entry_count"`
	// SkippedProjects are catching up or need an upgrade, and are not counted.
	SkippedProjects []string `json:"skipped_projects,omitempty"`
}
