package apitype

// Mount is the state of the writable drive.
type Mount struct {
	// MountPoint is mount_point of the configuration, on which the peer keeps the drive mounted. It may be empty.
	MountPoint string `json:"mount_point"`
	// Mounted is also set for a drive that "pmesh mount --write" has mounted elsewhere.
	Mounted bool `json:"mounted"`
	// Error says why the last mount on MountPoint has failed.
	Error string `json:"error,omitempty"`
}

// MountRequest mounts the drive on MountPoint, or unmounts it if that is empty.
type MountRequest struct {
	MountPoint string `json:"mount_point"`
}
