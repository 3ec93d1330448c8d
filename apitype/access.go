package apitype

import "time"

// Role is a member's access to a project.
type Role string

// The roles.
const (
	RoleNone  Role = "none"
	RoleRead  Role = "read"
	RoleWrite Role = "write"
)

// ProjectAccess is the response of GET /v1/access/PROJECT.
type ProjectAccess struct {
	Project string `json:"project"`
	Private bool   `json:"private"`
	// Members holds, in order of name, those that have access, and those whose access has ended or who still subscribe.
	Members []MemberAccess `json:"members"`
}

// MemberAccess is one member's access to a project.
type MemberAccess struct {
	Member string `json:"member"`
	Role   Role   `json:"role"`
	Guest  bool   `json:"guest,omitempty"`
	// Until is when the grant expires or has expired.
	Until time.Time `json:"until,omitzero"`
	// Devices holds the member's subscribers. Without access they get nothing new, but keep what they have.
	Devices []SubscribedDevice `json:"devices"`
}

// SubscribedDevice is a subscriber of a project.
type SubscribedDevice struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Mode Mode   `json:"mode"`
	Host bool   `json:"host,omitempty"`
}

// AccessRequest is the body of POST /v1/access/PROJECT. It has either Private, or Member and Role.
type AccessRequest struct {
	Private *bool  `json:"private,omitempty"`
	Member  string `json:"member,omitempty"`
	Role    Role   `json:"role,omitempty"`
	// Until is a time, or a duration from now such as "30d".
	Until string `json:"until,omitempty"`
	// Force makes the change although only the devices that lose access may hold some files.
	Force bool `json:"force,omitempty"`
	// DryRun only returns the effect.
	DryRun bool `json:"dry_run,omitempty"`
}

// AccessChange is the response of POST /v1/access/PROJECT.
type AccessChange struct {
	Mutation
	// Excluded holds the subscribers that lose their access.
	Excluded []Device `json:"excluded"`
	// AtRisk is set by a dry run if only those devices may hold some files of the project.
	AtRisk []ProjectHealth `json:"at_risk,omitempty"`
}
