package apitype

// Subtree is the response of GET /v1/subtrees/REMOTE. It describes the listed entries at and below a path.
type Subtree struct {
	// Fingerprint changes if one of the entries is added, moved, deleted or gets other content.
	Fingerprint string `json:"fingerprint"`
	// IncompleteCount is the number of files and bundles that are not complete on this peer.
	IncompleteCount int64 `json:"incomplete_count"`
}
