package apitype

// PendingList is the response of GET /v1/pending.
type PendingList struct {
	Pending []PendingProject `json:"pending"`
	// Fetching has the projects that are synced, but of which a read is fetching files.
	Fetching []PendingProject `json:"fetching,omitempty"`
}

// PendingProject says what a project that is not synced waits for.
type PendingProject struct {
	Project string `json:"project"`
	State   State  `json:"state"`
	// Reason is a phrase for users, such as "waiting for the content of 2 versions".
	Reason string `json:"reason"`
	// Devices are some of those that claims are awaited from.
	Devices []AwaitedDevice `json:"devices,omitempty"`
	// MissingCount and MissingBytes count the incomplete versions that the peer is fetching, up to 100,000 of them.
	MissingCount int64 `json:"missing_count,omitempty"`
	MissingBytes int64 `json:"missing_bytes,omitempty"`
	// ArrivedBytes is the size of the versions that have become complete during this transfer, as far as this process has seen it.
	ArrivedBytes int64 `json:"arrived_bytes,omitempty"`
	// Files are the first few of them, starting with those that are being received.
	Files []PendingFile `json:"files,omitempty"`
}

// PendingFile is a version whose content is not complete on this peer.
type PendingFile struct {
	// Path is a remote path.
	Path string `json:"path"`
	Ref  string `json:"ref"`
	// Current is false for a version that has been replaced or deleted.
	Current bool  `json:"current"`
	Size    int64 `json:"size"`
	// ReceivedBytes counts the bytes that are stored, whenever they arrived.
	ReceivedBytes int64 `json:"received_bytes"`
	// Active reports that a connected device has some of the content.
	Active bool `json:"active,omitempty"`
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
