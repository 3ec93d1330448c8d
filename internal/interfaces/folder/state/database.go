package state

import (
	"errors"
	"os"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
)

// openDatabase opens or creates the bbolt file at path. On macOS, bbolt syncs with F_FULLFSYNC, which some drivers, such
// as that of exFAT, refuse with ENOTTY. Each write is then synchronous instead, which keeps the order of a commit's pages.
func openDatabase(path string, options Options) (*bbolt.DB, error) {
	boltOptions := &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType, NoSync: options.SkipsSync, NoGrowSync: options.SkipsSync}
	database, err := bbolt.Open(path, 0o600, boltOptions)
	if err == nil && !options.SkipsSync {
		if err = database.Sync(); err != nil {
			database, err = nil, errors.Join(err, database.Close())
		}
	}
	if !errors.Is(err, syscall.ENOTTY) {
		return database, err
	}
	// The first attempt has written the initial pages of a new file, whose sync no option omits.
	boltOptions.NoSync, boltOptions.NoGrowSync = true, true
	boltOptions.OpenFile = func(name string, flags int, mode os.FileMode) (*os.File, error) {
		return os.OpenFile(name, flags|os.O_SYNC, mode)
	}
	return bbolt.Open(path, 0o600, boltOptions)
}
