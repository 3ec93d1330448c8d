package apitype

// Mode is a device's subscription to a project.
type Mode string

// The subscription modes.
const (
	// ModeKeep holds all claims and all content.
	ModeKeep Mode = "keep"
	// ModeFollow holds all claims and fetches content on demand.
	ModeFollow Mode = "follow"
	// ModeNone is reported for a project that the device does not subscribe to.
	ModeNone Mode = "none"
)

// State is the replication state of a project on one peer.
type State string

// The replication states. A project without other subscribers is never offline.
const (
	StateCatchingUp State = "catching_up"
	// StateUpgradeRequired means that the project needs a feature that this release lacks.
	StateUpgradeRequired State = "upgrade_required"
	StateOffline         State = "offline"
	StateSyncing         State = "syncing"
	StateSynced          State = "synced"
)

// Project is the response of GET /v1/projects/PROJECT.
type Project struct {
	Name    string `json:"name"`
	Mode    Mode   `json:"mode"`
	Private bool   `json:"private,omitempty"`
	// Role is the access of this peer's member. It is absent for the catalog.
	Role Role `json:"role,omitempty"`
	// State is empty if Mode is ModeNone.
	State              State  `json:"state"`
	ClaimCount         int64  `json:"claim_count"`
	ClaimFingerprint   string `json:"claim_fingerprint"`
	ContentCount       int64  `json:"content_count"`
	ContentFingerprint string `json:"content_fingerprint"`
	// IncompleteCount is the number of referenced trees that are not complete on this peer.
	IncompleteCount int64 `json:"incomplete_count"`
	// MissingClaimCount counts claims that this peer is known to have had and lacks. Unless State is
	// StateCatchingUp, a positive count is a gap: the peer answers, but possibly with older files than before.
	MissingClaimCount int `json:"missing_claim_count,omitempty"`
	// Reopening is set after the acceptance of a lost claim. The API is then unavailable until the peer has rebuilt its index.
	Reopening bool `json:"reopening,omitempty"`
	// UnsupportedFeature names a feature that the project needs and this release lacks, if there is one.
	UnsupportedFeature string `json:"unsupported_feature,omitempty"`
	// KeeperCount and FollowerCount count the subscribers in this peer's catalog, including itself.
	KeeperCount   int `json:"keeper_count"`
	FollowerCount int `json:"follower_count"`
	// HostCount counts the project's hosts. One that subscribes only as a host is not in FollowerCount.
	HostCount int `json:"host_count,omitempty"`
	// Copies is the project's number of copies in the pool. It is absent for 0, and for the catalog.
	Copies int `json:"copies,omitempty"`
	// Hosted reports that this peer is a host of the project, and therefore at least follows it.
	Hosted bool `json:"hosted,omitempty"`
}

// ProjectList is the response of GET /v1/projects.
type ProjectList struct {
	Projects []Project `json:"projects"`
}

// CreateProjectsRequest is the body of POST /v1/projects.
type CreateProjectsRequest struct {
	Names []string `json:"names"`
	// Exclusive fails with the code "conflict" if a name is in use, instead of keeping that project.
	Exclusive bool `json:"exclusive,omitempty"`
	// Private gives only the creator's member access. It needs an administrator.
	Private bool `json:"private,omitempty"`
}

// SubscriptionRequest is the body of POST /v1/subscriptions.
type SubscriptionRequest struct {
	Projects []string `json:"projects,omitempty"`
	Mode     Mode     `json:"mode"`
	// All keeps every project, including future ones. It needs ModeKeep and no Projects.
	All bool `json:"all,omitempty"`
}

// InviteRequest is the body of POST /v1/invites. Zero values select the defaults.
type InviteRequest struct {
	// Member is the member that the new device belongs to. The default is the issuer's member.
	Member string `json:"member,omitempty"`
	Admin  bool   `json:"admin,omitempty"`
	// Guest gives the member access only by grants.
	Guest bool `json:"guest,omitempty"`
	// Uses is the number of devices that can join. The default is 1.
	Uses int `json:"uses,omitempty"`
	// Expires is a duration such as "90m" or "7d". The default is 24 hours.
	Expires string `json:"expires,omitempty"`
}

// Invite is the response of POST /v1/invites.
type Invite struct {
	Invite string `json:"invite"`
}
