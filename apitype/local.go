package apitype

// LocalDirectory is the response of GET /v1/local. It describes a directory of the peer's machine.
type LocalDirectory struct {
	Path string `json:"path"`
	// Parent is empty for the root of a file system.
	Parent string `json:"parent,omitempty"`
	// Directories holds the absolute paths of the first of the DirectoryCount subdirectories that are not hidden.
	Directories    []string `json:"directories"`
	DirectoryCount int      `json:"directory_count"`
	FreeBytes      int64    `json:"free_bytes"`
	// Separator is the character between the names of a path.
	Separator string `json:"separator"`
}
