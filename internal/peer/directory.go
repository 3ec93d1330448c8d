package peer

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// The files of a peer directory that this package owns. docs/configuration.md lists all of them.
const (
	deviceKeyFileName   = "device.key"
	pendingKeyFileName  = "pending.key"
	RecoveryKeyFileName = "recovery.key"
	credentialsFileName = "credentials"
	revocationsFileName = "revocations"
	invitesFileName     = "invites.json"
	lockFileName        = "peer.lock"
)

// lockDirectory takes the exclusive lock of a peer directory. The system releases it if the process dies.
func lockDirectory(directory string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(directory, lockFileName))
	isLocked, err := lock.TryLock()
	if platform.IsReadOnlyDisk(err) { // The lock file is absent, so no process that can write has the directory open.
		lock = flock.New(filepath.Join(directory, config.FileName), flock.SetFlag(os.O_RDONLY))
		isLocked, err = lock.TryLock()
	}
	if err != nil {
		return nil, fmt.Errorf("lock peer directory %s: %w", directory, err)
	}
	if !isLocked {
		return nil, errcode.Conflict.Errorf(`peer directory %s is in use by another process, such as a running "pmesh serve"`, directory)
	}
	return lock, nil
}

// identity is a locked peer directory with its device key and the catalog that its credentials hold.
type identity struct {
	lock    *flock.Flock
	key     ed25519.PrivateKey
	catalog *catalog.Catalog
	// formatVersion is the version that the directory had when it was locked.
	formatVersion int
}

func openIdentity(directory string) (opened identity, err error) {
	if err := checkOwner(directory); err != nil {
		return identity{}, err
	}
	if opened.lock, err = lockDirectory(directory); err != nil {
		return identity{}, err
	}
	if opened.formatVersion, err = readFormatVersion(directory); err == nil {
		opened.key, err = ReadKey(filepath.Join(directory, deviceKeyFileName))
	}
	if err == nil {
		opened.catalog, err = loadCatalog(directory, claim.GetDeviceID(opened.key))
	}
	if err != nil {
		_ = opened.lock.Close()
	}
	return opened, err
}

func (i identity) describeDevice() catalog.Device {
	device, _ := i.catalog.GetDevice(claim.GetDeviceID(i.key))
	return device
}

func loadCatalog(directory string, self claim.DeviceID) (*catalog.Catalog, error) {
	path := filepath.Join(directory, credentialsFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	credentials, err := catalog.DecodeCredentials(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return catalog.New(self, credentials)
}
