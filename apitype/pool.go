package apitype

import "time"

// PoolJoinRequest is the body of POST /v1/pool/join.
type PoolJoinRequest struct {
	CapacityBytes int64 `json:"capacity_bytes"`
	// Projects is empty for all projects, future ones included.
	Projects []string `json:"projects,omitempty"`
}

// PoolLeaveRequest is the body of POST /v1/pool/leave.
type PoolLeaveRequest struct {
	// Timeout is a duration such as "10m". After it the error is "incomplete", and the device goes on leaving.
	Timeout string `json:"timeout,omitempty"`
}

// PoolStatus is the response of GET /v1/pool, POST /v1/pool/join and POST /v1/pool/leave.
type PoolStatus struct {
	Hosts []PoolHost `json:"hosts"`
	// CapacityBytes and UsedBytes are sums over the hosts that are neither absent nor leaving.
	CapacityBytes int64 `json:"capacity_bytes"`
	UsedBytes     int64 `json:"used_bytes"`
	// Notices say what the answer or the command could not cover.
	Notices []string `json:"notices,omitempty"`
}

// HostState is the condition of a host, as the answering host sees it.
type HostState string

// The host states.
const (
	HostOnline HostState = "online"
	// HostUnreachable means that its copies still count, and that new ones go to other hosts.
	HostUnreachable HostState = "unreachable"
	// HostAbsent means that it was silent for repair_after, so its copies are replaced.
	HostAbsent HostState = "absent"
	// HostUnknown means that no host answered.
	HostUnknown HostState = "unknown"
)

// PoolHost describes one host.
type PoolHost struct {
	DeviceID string    `json:"device_id"`
	Name     string    `json:"name"`
	Member   string    `json:"member"`
	Self     bool      `json:"self"`
	State    HostState `json:"state"`
	Leaving  bool      `json:"leaving"`
	// Projects is empty for all projects.
	Projects []string `json:"projects"`
	// PreviousProjects is, for a leaving host, its Projects before it began to leave.
	PreviousProjects []string `json:"previous_projects,omitempty"`
	CapacityBytes    int64    `json:"capacity_bytes"`
	// UsedBytes and VersionCount cover its complete copies, and ReservedBytes those that it is fetching.
	UsedBytes     int64 `json:"used_bytes"`
	ReservedBytes int64 `json:"reserved_bytes"`
	VersionCount  int64 `json:"version_count"`
	// LastSeen is by this device's clock. It is absent if there was no news of the host.
	LastSeen time.Time `json:"last_seen,omitzero"`
}

// ProjectSettingsRequest is the body of PATCH /v1/projects/PROJECT.
type ProjectSettingsRequest struct {
	// Copies is the number of copies on hosts. 0 takes the project out of the pool.
	Copies *int `json:"copies"`
}

// HealthState summarizes the copies of a project or of several.
type HealthState string

// The health states.
const (
	HealthHealthy HealthState = "healthy"
	HealthShort   HealthState = "short"
	// HealthUnknown means that no device that has the project's claims answered, or no host of some version did.
	HealthUnknown HealthState = "unknown"
)

// HealthCause says why a project is short of copies, or why that is unknown.
type HealthCause string

// The causes.
const (
	// HealthRepairing means that hosts are fetching the missing copies.
	HealthRepairing HealthCause = "repairing"
	HealthPoolFull  HealthCause = "pool_full"
	// HealthTooFewHosts means that the project has fewer present hosts than copies.
	HealthTooFewHosts HealthCause = "too_few_hosts"
	// HealthTooFewMembers means that some copies share a member.
	HealthTooFewMembers HealthCause = "too_few_members"
	// HealthUnavailable means that no reachable device has some files.
	HealthUnavailable HealthCause = "unavailable"
	// HealthTooFewKeepers applies to a project outside the pool.
	HealthTooFewKeepers HealthCause = "too_few_keepers"
	HealthNoAnswer      HealthCause = "no_answer"
)

// HealthRequest holds the query parameters of GET /v1/health.
type HealthRequest struct {
	// Projects is empty for all projects.
	Projects []string
	// Without names devices whose copies are not counted.
	Without []string
}

// Health is the response of GET /v1/health.
type Health struct {
	HealthSummary
	// Projects is ordered worst first.
	Projects []ProjectHealth `json:"projects"`
	// FailedDisks has the added disks of all devices that are offline or failing.
	FailedDisks []FailedDisk `json:"failed_disks,omitempty"`
}

// HealthSummary adds up the health of projects. Its state is short if any project is, and otherwise unknown if any is.
type HealthSummary struct {
	State               HealthState `json:"state"`
	ProjectCount        int         `json:"project_count"`
	ShortProjectCount   int         `json:"short_project_count"`
	UnknownProjectCount int         `json:"unknown_project_count"`
	ShortCount          int64       `json:"short_count"`
	// NoCopyCount is the sum of the projects' NoCopyCount.
	NoCopyCount int64 `json:"no_copy_count"`
	// MissingBytes is what remains to be copied.
	MissingBytes int64 `json:"missing_bytes"`
}

// ProjectHealth counts the copies of one project. In the pool it covers all versions with distinct content, and counts
// the copies on present hosts by their records. Outside it, it covers the listed files, and asks the devices.
type ProjectHealth struct {
	Project string      `json:"project"`
	State   HealthState `json:"state"`
	Pooled  bool        `json:"pooled"`
	// Copies is the project's number of copies in the pool, and otherwise min_copies.
	Copies int `json:"copies"`
	// LeastCopyCount is the number of copies of the least copied version.
	LeastCopyCount int   `json:"least_copy_count"`
	VersionCount   int64 `json:"version_count"`
	ByteCount      int64 `json:"byte_count"`
	// ShortCount versions have fewer than Copies copies, and NoCopyCount of them have none.
	ShortCount  int64 `json:"short_count"`
	NoCopyCount int64 `json:"no_copy_count"`
	// MissingBytes is the size of the copies that the pool lacks.
	MissingBytes int64 `json:"missing_bytes"`
	// SharedMemberCount further versions have enough copies, but on hosts of too few members.
	SharedMemberCount int64 `json:"shared_member_count"`
	// UnavailableOldCount replaced or deleted versions are on no reachable device. They are in no other count.
	UnavailableOldCount int64 `json:"unavailable_old_count"`
	HostCount           int   `json:"host_count"`
	MemberCount         int   `json:"member_count"`
	KeeperCount         int   `json:"keeper_count"`
	// A healthy project has no cause but too_few_members. Reasons has a sentence for each cause, and for each unreachable host.
	Causes  []HealthCause `json:"causes"`
	Reasons []string      `json:"reasons"`
	// Short lists up to 100 of the short files, those with the fewest copies first.
	Short []FileCopies `json:"short"`
	// AnsweredBy is the name of the device that counted.
	AnsweredBy string `json:"answered_by,omitempty"`
}

// MemberRemovalRequest is the body of POST /v1/members/remove.
type MemberRemovalRequest struct {
	Member string `json:"member"`
	DryRun bool   `json:"dry_run,omitempty"`
	// Force removes the member although files are at risk. Without it the error is "conflict".
	Force bool `json:"force,omitempty"`
}

// MemberRemoval is the response of POST /v1/members/remove.
type MemberRemoval struct {
	// Devices are the member's devices, which are now revoked unless the request was a dry run.
	Devices []Device `json:"devices"`
	// AtRisk lists the projects that have files of which no other reachable device confirms a copy, or that could not be checked.
	AtRisk []ProjectHealth `json:"at_risk"`
	// Warnings name each open invite of the answering device that the removal cancels.
	Warnings []string `json:"warnings,omitempty"`
}
