package apitype

// Availability says why the content of a version is not complete on this peer. It is empty for complete content.
type Availability string

// The availabilities.
const (
	// AvailabilityArriving content is being fetched, or waits for its turn.
	AvailabilityArriving Availability = "arriving"
	// AvailabilityElsewhere content is neither kept nor pinned here. A read fetches it.
	AvailabilityElsewhere Availability = "elsewhere"
	// AvailabilityEvicted content was freed by evict. A read fetches it.
	AvailabilityEvicted Availability = "evicted"
	// AvailabilityUnavailable content was requested, and no reachable device has it.
	AvailabilityUnavailable Availability = "unavailable"
)

// Pin is a path whose current files this device holds.
type Pin struct {
	// Path is a remote path.
	Path string `json:"path"`
	// Folder is set for the pin of a synced folder, which ends with the folder.
	Folder bool `json:"folder,omitempty"`
}

// PinList is the response of GET /v1/pins and POST /v1/unpin.
type PinList struct {
	Pins []Pin `json:"pins"`
	// Unchanged is set by POST /v1/unpin if it ended no pin and no hold of a fetch.
	Unchanged bool `json:"unchanged,omitempty"`
}

// PinResult is the response of POST /v1/pin. It counts the current files at or below the path.
type PinResult struct {
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
	// MissingBytes is the size of those files that are not complete on this peer yet.
	MissingBytes int64 `json:"missing_bytes"`
}
