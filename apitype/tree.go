package apitype

// HeaderTreeSize is the total size of the files in a response of GET /v1/trees when it started.
const HeaderTreeSize = "Pmesh-Tree-Size"

// HeaderBundle is "true" in a response of GET /v1/trees that holds all members of one bundle.
const HeaderBundle = "Pmesh-Bundle"

// HeaderUnavailableCount is the number of files and bundles that a response of GET /v1/trees with partial=true is known to lack.
const HeaderUnavailableCount = "Pmesh-Unavailable-Count"

// ImportResult is the response of PUT /v1/trees.
type ImportResult struct {
	// SkippedCount is set by "pmesh put --evict". FileCount and ByteCount include those files.
	SkippedCount int64 `json:"skipped_count,omitempty"`
	Mutation
	// FileCount includes symlinks, and DirectoryCount the destination.
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	ByteCount      int64 `json:"byte_count"`
	// SkippedBundles has the remote paths of the bundles that were not saved, because the stream reported an error in them.
	SkippedBundles []string `json:"skipped_bundles,omitempty"`
	// Refusals lists the entries that were not saved, if the request has partial=true. It omits those below a refused directory.
	Refusals []Refusal `json:"refusals,omitempty"`
	// Versions lists the saved files if the request has versions=true.
	Versions []SavedVersion `json:"versions,omitempty"`
}

// Refusal is an entry of a tar stream that the peer did not save.
type Refusal struct {
	// Name is the entry's path in the stream.
	Name    string    `json:"name"`
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
}
