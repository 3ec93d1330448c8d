package apitype

// PendingList is the response of GET /v1/pending.
type PendingList struct {
	Pending []PendingProject `json:"pending"`
}

// PendingProject says what a project that is not synced waits for.
type PendingProject struct {
	Project string `json:"project"`
	State   State  `json:"state"`
	// Reason is a phrase for users, such as "waiting for the content of 2 versions".
	Reason string `json:"reason"`
	// Devices are some of those that claims are awaited from.
	Devices []AwaitedDevice `json:"devices,omitempty"`
	// Files are the first few incomplete versions.
	Files []PendingFile `json:"files,omitempty"`
}

// PendingFile is a version whose content is not complete on this peer.
type PendingFile struct {
	// Path is a remote path.
	Path string `json:"path"`
	Ref  string `json:"ref"`
	// Current is false for a version that has been replaced or deleted.
	Current       bool  `json:"current"`
	Size          int64 `json:"size"`
	ReceivedBytes int64 `json:"received_bytes"`
	// Availability is "arriving" or "unavailable".
	Availability Availability `json:"availability,omitempty"`
	// Devices are the sources of the running transfer, or else the version's author.
	Devices []AwaitedDevice `json:"devices"`
}

// AwaitedDevice is a device that something is expected from.
type AwaitedDevice struct {
	ID        string `json:"id"`
	Name      string `json:"name"`
	Connected bool   `json:"connected"`
}

// WaitRequest is the body of POST /v1/wait.
type WaitRequest struct {
	// Projects defaults to every subscribed project.
	Projects []string `json:"projects,omitempty"`
	// Timeout is a duration. The default is no limit.
	Timeout string `json:"timeout,omitempty"`
}
