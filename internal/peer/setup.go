package peer

import (
	"crypto/ed25519"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

// setup is a peer directory under construction. The new device key is written first, under a pending
// name, and renaming it is the commit point. A directory therefore holds a whole peer or none, and a
// pending key with credentials, which are written next, marks the other files as remains of an interrupted attempt.
type setup struct {
	directory      string
	key            ed25519.PrivateKey
	lock           *flock.Flock
	isNewDirectory bool
	// isResumed means that key is that of an earlier attempt.
	isResumed bool
}

func beginSetup(directory string) (*setup, error) {
	s := &setup{directory: directory}
	s.isNewDirectory = !s.hasFile("")
	if err := s.checkNoPeer(); err != nil {
		return nil, err
	}
	err := os.MkdirAll(directory, 0o700)
	if err != nil {
		return nil, err
	}
	if s.lock, err = lockDirectory(directory); err != nil {
		return nil, err
	}
	// A concurrent setup may have committed between the first check and the lock.
	if err := s.checkNoPeer(); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	if s.isResumed = s.hasFile(pendingKeyFileName); s.isResumed {
		s.key, err = ReadKey(s.joinPath(pendingKeyFileName))
	} else {
		s.key = generateKey()
		err = writeKey(s.joinPath(pendingKeyFileName), s.key)
	}
	if err != nil {
		s.abort(false)
		return nil, err
	}
	return s, nil
}

func (s *setup) joinPath(name string) string { return filepath.Join(s.directory, name) }

func (s *setup) hasFile(name string) bool {
	_, err := os.Lstat(s.joinPath(name))
	return err == nil
}

func (s *setup) checkNoPeer() error {
	names := []string{deviceKeyFileName, "store", "index"}
	if !s.hasFile(pendingKeyFileName) {
		names = append(names, credentialsFileName, addressbook.CacheFileName)
	}
	if !s.hasFile(credentialsFileName) {
		names = append(names, config.FileName, config.TokenFileName)
	}
	if !s.hasUnusedRecoveryKey() {
		names = append(names, RecoveryKeyFileName)
	}
	for _, name := range names {
		_, err := os.Lstat(s.joinPath(name))
		if err == nil {
			return newHoldsPeerError(s.directory, name)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// hasUnusedRecoveryKey reports whether the recovery key is that of an unfinished init in this directory. Any other is irreplaceable.
func (s *setup) hasUnusedRecoveryKey() bool {
	pendingKey, pendingErr := ReadKey(s.joinPath(pendingKeyFileName))
	recoveryKey, recoveryErr := ReadKey(s.joinPath(RecoveryKeyFileName))
	if pendingErr != nil || recoveryErr != nil {
		return false
	}
	pending, err := loadCatalog(s.directory, claim.GetDeviceID(pendingKey))
	return err == nil && pending.Mesh().Founder == claim.GetDeviceID(pendingKey) && pending.Mesh().RecoveryKey == claim.GetDeviceID(recoveryKey)
}

func (s *setup) removeUnusedRecoveryKey() error {
	if !s.hasUnusedRecoveryKey() {
		return nil
	}
	return atomicfile.Remove(s.joinPath(RecoveryKeyFileName))
}

func newHoldsPeerError(directory, evidence string) error {
	return errcode.Conflict.Errorf("directory %s already holds a peer (found %s): select another with --dir or, "+
		"if that peer was created by mistake, stop it and move the directory away", directory, evidence)
}

// commit writes the remaining files and releases the directory. recoveryKey may be nil. After an error the caller calls abort.
func (s *setup) commit(credentials catalog.Credentials, settings config.Config, recoveryKey ed25519.PrivateKey) error {
	if err := s.removeUnusedRecoveryKey(); err != nil {
		return err
	}
	if err := atomicfile.Write(s.joinPath(credentialsFileName), credentials.Encode()); err != nil {
		return err
	}
	err := errors.Join(config.Save(s.directory, settings), config.CreateToken(s.directory))
	if err == nil && recoveryKey != nil {
		err = writeKey(s.joinPath(RecoveryKeyFileName), recoveryKey)
	}
	if err == nil && s.isNewDirectory {
		err = atomicfile.SyncDirectory(filepath.Dir(filepath.Clean(s.directory)))
	}
	if err != nil {
		return err
	}
	if err := atomicfile.Rename(s.joinPath(pendingKeyFileName), s.joinPath(deviceKeyFileName)); err != nil {
		return err
	}
	return s.lock.Close()
}

// abort removes the files of the attempt. The pending key stays if an invite's issuer may have
// recorded it, so that a repeated join takes no second use of the invite.
func (s *setup) abort(mayBeAdmitted bool) {
	_ = os.Rename(s.joinPath(deviceKeyFileName), s.joinPath(pendingKeyFileName)) // The commit may have failed at its last fsync.
	_ = s.removeUnusedRecoveryKey()
	names := []string{addressbook.CacheFileName}
	if s.hasFile(credentialsFileName) {
		names = append(names, config.FileName, config.TokenFileName, credentialsFileName)
	}
	if !mayBeAdmitted && !s.isResumed {
		names = append(names, pendingKeyFileName)
	}
	for _, name := range names {
		_ = os.Remove(s.joinPath(name))
	}
	_ = s.lock.Close()
	_ = os.Remove(s.joinPath(lockFileName))
	if s.isNewDirectory {
		_ = os.Remove(s.directory) // Fails if the pending key stays.
	}
}
