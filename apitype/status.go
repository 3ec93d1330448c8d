package apitype

// Status is the response of GET /v1/status. Its cost does not depend on the size of the store.
type Status struct {
	DeviceID    string `json:"device_id"`
	DeviceName  string `json:"device_name"`
	LinkCount   int    `json:"link_count"`
	BlobCount   int64  `json:"blob_count"`
	StoredBytes int64  `json:"stored_bytes"`
	// ChunkSize is the mesh's mean chunk size in bytes, from which a client can compute the ref of a local file.
	ChunkSize int `json:"chunk_size"`
	// DiskFull reports that fetching has stopped at the free-space reserve.
	DiskFull bool `json:"disk_full"`
	// ReadOnly reports that the peer cannot write to its disk, and only serves what it holds.
	ReadOnly bool `json:"read_only,omitempty"`
	// Revoked reports that this device knows that it is revoked, so its changes are not sent.
	Revoked bool `json:"revoked"`
	// Warnings describe revocations, a pause, cloned identities and wrong clocks.
	Warnings []string `json:"warnings"`
	// Catalog describes the built-in project of members, devices, projects and subscriptions.
	Catalog Project `json:"catalog"`
	// Health is the recent health of the projects in the pool. It is absent if there are none.
	Health *HealthSummary `json:"health,omitempty"`
	// Disks has the added disks.
	Disks []Disk `json:"disks,omitempty"`
	// Purges has the purges and prunes whose bytes this device has yet to delete.
	Purges []Purge `json:"purges,omitempty"`

	// The remaining counters start at zero with the process.
	SentBytes      int64 `json:"sent_bytes"`
	ReceivedBytes  int64 `json:"received_bytes"`
	ReconcileBytes int64 `json:"reconcile_bytes"`
	// The content counters cover chunks and tree nodes, including any that arrived twice.
	ReceivedBlobCount    int64 `json:"received_blob_count"`
	ReceivedContentBytes int64 `json:"received_content_bytes"`
	SentContentBytes     int64 `json:"sent_content_bytes"`
}

// BuildInfo is the output of "pmesh version --json".
type BuildInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
	// Faults reports that the binary has the fault injection hooks of the build tag "faults".
	Faults bool `json:"faults"`
}
