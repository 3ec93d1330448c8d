package apitype

import "time"

// Holder is a device that has claimed a lock.
type Holder struct {
	DeviceID string `json:"device_id"`
	Device   string `json:"device"`
	Member   string `json:"member"`
}

// Lock is the lock of a file or a bundle.
type Lock struct {
	Holder
	// Own reports that the answering device is the holder.
	Own bool `json:"own"`
	// Time is by the holder's clock.
	Time time.Time `json:"time"`
	// Confirmed reports that other devices agreed to the lock. An unconfirmed one loses to a confirmed one.
	Confirmed bool `json:"confirmed"`
	// Losers are the devices that claimed the lock concurrently, and do not hold it.
	Losers []Holder `json:"losers,omitempty"`
}

// FileLock is a lock with the remote path of its file or bundle.
type FileLock struct {
	Path string `json:"path"`
	Lock
}
