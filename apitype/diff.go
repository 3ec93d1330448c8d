package apitype

import "time"

// Diff is the response to GET /v1/diff. Line endings and encodings are not compared.
type Diff struct {
	// Old is nil if New is the first version of the file.
	Old *DiffVersion `json:"old"`
	New DiffVersion  `json:"new"`
	// Identical reports that both versions have the same bytes.
	Identical bool `json:"identical"`
	// NotCompared is set if the versions differ and one is no text of at most 16 MiB. It has the reason.
	NotCompared  string `json:"not_compared,omitempty"`
	RemovedCount int    `json:"removed_count"`
	AddedCount   int    `json:"added_count"`
	Hunks        []Hunk `json:"hunks"`
	// Truncated reports that Hunks lacks changed lines because of the request's limit.
	Truncated bool `json:"truncated,omitempty"`
}

// DiffVersion is one side of a Diff.
type DiffVersion struct {
	Path      string    `json:"path"`
	Claim     string    `json:"claim"`
	Size      int64     `json:"size"`
	Timestamp time.Time `json:"timestamp"`
	Merged    bool      `json:"merged,omitempty"`
	Authorship
}

// Hunk is a group of nearby changed lines, with up to three unchanged ones on each side.
type Hunk struct {
	// OldStart and NewStart are the numbers of its first line in each version, from 1.
	OldStart int `json:"old_start"`
	NewStart int `json:"new_start"`
	// Lines each start with a space if unchanged, "-" if removed or "+" if added.
	Lines []string `json:"lines"`
}
