package apitype

// Copies is the response of GET /v1/copies/PROJECT/PATH. It covers the listed version of every file
// at or below the path.
type Copies struct {
	// CopyCount is the lowest number of devices, this one included, that hold any one of the files.
	// Devices that share a physical disk count once. It is 0 if there are no files.
	CopyCount int `json:"copy_count"`
	// Minimum is the request's minimum, or else the peer's min_copies.
	Minimum int `json:"minimum"`
	// MaxCopyCount is the number of devices that can hold a copy: this one, the other keepers, as many hosts as
	// the project has copies, and the followers that confirmed one. Those that are known to share a disk count once.
	MaxCopyCount int `json:"max_copy_count"`
	// Verified reports that every counted copy was read and hashed for this request.
	Verified  bool  `json:"verified"`
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
	// Fingerprint changes whenever the content of the counted files does. It is empty if there are no files.
	Fingerprint string `json:"fingerprint"`
	// Devices are this device, first, the keepers that answered or failed to, and the followers that hold a file.
	Devices []DeviceCopies `json:"devices"`
	// BelowMinimumCount files have fewer than Minimum copies. BelowMinimum lists the first 100.
	BelowMinimumCount int64        `json:"below_minimum_count"`
	BelowMinimum      []FileCopies `json:"below_minimum"`
	// NoCopyCount of them have no copy at all.
	NoCopyCount int64 `json:"no_copy_count,omitempty"`
	// Versions is set by POST /v1/copies, and is parallel to the request's versions.
	Versions []VersionCopies `json:"versions,omitempty"`
}

const (
	// MaxRequestVersions is the maximum length of VersionCopiesRequest.Versions in one HTTP request.
	MaxRequestVersions = 1000
	// MaxListedCopies is the maximum length of Copies.BelowMinimum.
	MaxListedCopies = 100
)

// SavedVersion names the bytes that one write saved, whatever has happened to its path since.
type SavedVersion struct {
	// Path is optional, and only labels the version in Copies.BelowMinimum.
	Path  string `json:"path,omitempty"`
	Claim string `json:"claim"`
	Ref   string `json:"ref"`
}

// VersionCopiesRequest is the body of POST /v1/copies.
type VersionCopiesRequest struct {
	Project  string         `json:"project"`
	Versions []SavedVersion `json:"versions"`
	// Minimum, if positive, stops asking further devices about a version once it has that many copies.
	Minimum int `json:"minimum,omitempty"`
	// Verify makes every counted device read and hash its copy.
	Verify bool `json:"verify,omitempty"`
	// Devices are the ids of the devices to ask first.
	Devices []string `json:"devices,omitempty"`
}

// VersionCopies names the devices, this one included, that confirmed one version. They can be more than
// CopyCount, which counts each disk once.
type VersionCopies struct {
	CopyCount int      `json:"copy_count"`
	DeviceIDs []string `json:"device_ids"`
}

// DeviceCopies is what one device confirmed.
type DeviceCopies struct {
	DeviceID string `json:"device_id"`
	Name     string `json:"name"`
	Member   string `json:"member"`
	// Host reports that the device is a host of the project.
	Host      bool  `json:"host,omitempty"`
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
	// Reason says why the device did not confirm a file. It is empty if it confirmed all that it was asked about.
	Reason string `json:"reason,omitempty"`
	// Cause is the class of Reason.
	Cause CopyCause `json:"cause,omitempty"`
	// Incarnation changes when the device's store is wiped or may have lost claims. Only the peer that asked has it.
	Incarnation [16]byte `json:"-"`
}

// CopyCause says why a device did not confirm a copy.
type CopyCause string

// The causes.
const (
	CauseMissing CopyCause = "missing"
	// CauseEvicted includes an eviction that is under way.
	CauseEvicted CopyCause = "evicted"
	// CauseNotHeld means that a follower has neither pinned nor written the version.
	CauseNotHeld       CopyCause = "not_held"
	CauseDiskFull      CopyCause = "disk_full"
	CauseCatchingUp    CopyCause = "catching_up"
	CauseNotSubscribed CopyCause = "not_subscribed"
	// CauseSameDisk means that the device is on a physical disk whose copy is counted already.
	CauseSameDisk    CopyCause = "same_disk"
	CauseUnreachable CopyCause = "unreachable"
)

// FileCopies is the number of devices that hold the file at the remote path Path.
type FileCopies struct {
	Path      string `json:"path"`
	CopyCount int    `json:"copy_count"`
	// Old marks a replaced or deleted version, which only the health of the pool lists.
	Old bool `json:"old,omitempty"`
}

// CopiesSummary is the response of GET /v1/copies.
type CopiesSummary struct {
	MinCopies int `json:"min_copies"`
	// BelowMinCopies lists the projects that no device keeps, and the subscribed ones that are catching up
	// or have a listed file of which fewer than MinCopies devices confirm a copy.
	BelowMinCopies []ProjectCopies `json:"below_min_copies"`
	// Unchecked names the projects with too few full copies whose files could not all be counted in time.
	Unchecked []string `json:"unchecked,omitempty"`
}

// ProjectCopies counts a project's keepers, and the copies of its least copied file.
type ProjectCopies struct {
	Project     string `json:"project"`
	CopyCount   int    `json:"copy_count"`
	KeeperCount int    `json:"keeper_count"`
	// IsCatchingUp reports that this device lacks the claims for a count. CopyCount is then 0.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// Reason names the keepers that did not answer, if any.
	Reason string `json:"reason,omitempty"`
}

// PathRequest is the body of POST /v1/evict, /v1/fetch, /v1/pin and /v1/unpin.
type PathRequest struct {
	// Path is the remote path of a file or directory.
	Path string `json:"path"`
}

// Eviction is the response of POST /v1/evict, POST /v1/drop/PROJECT and POST /v1/reclaim.
type Eviction struct {
	// VersionCount counts the distinct file versions that the device gave up.
	VersionCount int   `json:"version_count"`
	FreedBytes   int64 `json:"freed_bytes"`
	// ReclaimError is set if the versions were given up but their space could not be freed yet.
	ReclaimError string `json:"reclaim_error,omitempty"`
	// Notices say what reclaim has kept, and why.
	Notices []string `json:"notices,omitempty"`
}

// FetchResult is the response of POST /v1/fetch. It counts all files at or below the path.
type FetchResult struct {
	FileCount int64 `json:"file_count"`
	ByteCount int64 `json:"byte_count"`
}
