package apitype

import "time"

// Device describes a device that was admitted to the mesh.
type Device struct {
	ID      string `json:"id"`
	Name    string `json:"name"`
	Member  string `json:"member"`
	Admin   bool   `json:"admin"`
	Guest   bool   `json:"guest,omitempty"`
	Revoked bool   `json:"revoked"`
	// Self marks the device that answers.
	Self bool `json:"self"`
	// AdmittedBy is the issuer's id, and AdmittedAt is by the issuer's clock. The founder has neither.
	AdmittedBy string    `json:"admitted_by,omitempty"`
	AdmittedAt time.Time `json:"admitted_at,omitzero"`
	// The remaining fields are set only by GET /v1/devices. LastSeen is by the answering device's clock. It, Release
	// and FreeBytes are absent while no status record of the device has arrived.
	LastSeen  time.Time `json:"last_seen,omitzero"`
	Release   string    `json:"release,omitempty"`
	FreeBytes *int64    `json:"free_bytes,omitempty"`
	Host      bool      `json:"host,omitempty"`
}

// DeviceList is the response of GET /v1/devices.
type DeviceList struct {
	Devices []Device `json:"devices"`
}

// RevokeRequest is the body of POST /v1/revoke.
type RevokeRequest struct {
	// Device is a name, an id, or at least 8 leading digits of an id.
	Device string `json:"device"`
	// Since also revokes the devices that Device admitted from that time on.
	Since string `json:"since,omitempty"`
	// Recursive also revokes all devices that Device admitted.
	Recursive bool `json:"recursive,omitempty"`
	// DryRun returns the effect and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// RecoverRequest is the body of POST /v1/recover.
type RecoverRequest struct {
	// Key is the contents of the recovery key file.
	Key string `json:"key"`
	// Device is the stolen device. Without it the request only makes the answering device an administrator.
	Device string `json:"device,omitempty"`
	// Since is the time of the theft, and is required with Device.
	Since string `json:"since,omitempty"`
	// Trust and Distrust list devices that stay members or not, whatever the dates of Device's claims.
	Trust    []string `json:"trust,omitempty"`
	Distrust []string `json:"distrust,omitempty"`
	// VoidAllRevocations also voids the revocations by Device that are dated before Since.
	VoidAllRevocations bool `json:"void_all_revocations,omitempty"`
	// DryRun returns the effect and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
}

// MembershipChange is the response of POST /v1/revoke and POST /v1/recover.
type MembershipChange struct {
	Mutation
	// Target is the id of the named device.
	Target     string   `json:"target,omitempty"`
	Revoked    []Device `json:"revoked"`
	Reinstated []Device `json:"reinstated"`
	// Retained lists the devices that the named device admitted and that remain members.
	Retained []Device `json:"retained"`
	// StillRevoked lists the devices that were and remain revoked.
	StillRevoked []Device `json:"still_revoked"`
	// Warnings name each revoked administrator whose admissions of other members stay in force, and each purge,
	// number of copies and open invite of the answering device that the request changes.
	Warnings []string `json:"warnings,omitempty"`
}

// OpenInvite describes an invite without its secret. It is the response of DELETE /v1/invites/ID.
type OpenInvite struct {
	ID     string `json:"id"`
	Member string `json:"member"`
	Admin  bool   `json:"admin"`
	Guest  bool   `json:"guest,omitempty"`
	// Uses is the number of devices that can join, and Used the number that have.
	Uses      int       `json:"uses"`
	Used      int       `json:"used"`
	ExpiresAt time.Time `json:"expires_at"`
}

// InviteList is the response of GET /v1/invites.
type InviteList struct {
	Invites []OpenInvite `json:"invites"`
}

// Progress says whether a device is up to date in a project.
type Progress string

// The values of Progress.
const (
	ProgressCurrent Progress = "current"
	ProgressBehind  Progress = "behind"
	ProgressUnknown Progress = "unknown"
)

// DeviceProgress is the response of GET /v1/devices/DEVICE.
type DeviceProgress struct {
	// Online reports whether the device has answered just now.
	Online   bool              `json:"online"`
	Projects []ProjectProgress `json:"projects"`
}

// ProjectProgress describes one subscription of a device.
type ProjectProgress struct {
	Project string   `json:"project"`
	Mode    Mode     `json:"mode"`
	State   Progress `json:"state"`
	Reason  string   `json:"reason,omitempty"`
}
