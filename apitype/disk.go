package apitype

import "time"

// DiskState is the state of an added disk.
type DiskState string

// The states of a disk.
const (
	// DiskOnline is that of a disk that is read and written.
	DiskOnline DiskState = "online"
	// DiskFailing is that of a disk that refuses writes or is slow to respond. Its content still counts.
	DiskFailing DiskState = "failing"
	// DiskOffline is that of a disk that is absent, hung or unreadable. Its content does not count.
	DiskOffline DiskState = "offline"
	// DiskRemoving is that of an online disk whose packs are moving to the others.
	DiskRemoving DiskState = "removing"
	// DiskRemoved is only in the response to a removal that has finished.
	DiskRemoved DiskState = "removed"
)

// Disk is a disk that was added to a peer, for its bulk packs.
type Disk struct {
	ID    string    `json:"id"`
	Path  string    `json:"path"`
	State DiskState `json:"state"`
	// Problem says why the disk is failing or offline, or why its removal has stopped.
	Problem     string `json:"problem,omitempty"`
	PackCount   int64  `json:"pack_count"`
	StoredBytes int64  `json:"stored_bytes"`
	// FreeBytes includes the reserve. It and TotalBytes are 0 for an offline disk.
	FreeBytes  int64 `json:"free_bytes"`
	TotalBytes int64 `json:"total_bytes"`
	// Rotational reports that the disk is read and written through one sequential queue.
	Rotational bool `json:"rotational"`
	// OfflineTime is when the disk went offline, and RepairTime when its content is fetched again.
	OfflineTime time.Time `json:"offline_time,omitzero"`
	RepairTime  time.Time `json:"repair_time,omitzero"`
}

// DiskList is the response of GET /v1/disks.
type DiskList struct {
	Disks []Disk `json:"disks"`
}

// AddDiskRequest is the request of POST /v1/disks.
type AddDiskRequest struct {
	// Path is an absolute path on the peer's machine.
	Path string `json:"path"`
}

// RemoveDiskRequest is the request of POST /v1/disks/remove.
type RemoveDiskRequest struct {
	// Path is the Path or the ID of a Disk.
	Path string `json:"path"`
	// Lost gives the packs up instead of moving them.
	Lost bool `json:"lost,omitempty"`
}

// FailedDisk is an added disk of any device that is offline or failing.
type FailedDisk struct {
	Device string `json:"device"`
	Path   string `json:"path"`
}
