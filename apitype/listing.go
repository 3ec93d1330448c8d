package apitype

// Listing is the response of GET /v1/listing/REMOTE: one page of a sorted directory, and the totals of all pages.
type Listing struct {
	// Entries has the directories first. It is the entry itself if the path is a file.
	Entries []Entry `json:"entries"`
	// Offset is the index of the first of Entries.
	Offset         int `json:"offset"`
	DirectoryCount int `json:"directory_count"`
	// FileCount and ByteCount omit the files in subdirectories.
	FileCount int   `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
}
