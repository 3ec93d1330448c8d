package peer

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
)

// readOnlyState describes a peer whose directory cannot be written. Its store refuses all writes. Its other
// components work on a scratch directory that mirrors the state files and the index, so that none of them needs a
// read-only mode. They replace files by rename, which leaves the originals unchanged.
type readOnlyState struct {
	// cause is nil for a writable peer.
	cause             error
	originalDirectory string
}

// isMirrored excludes the secret keys, the files of a running process, and the list of synced folders, which
// must not change local files without recording it.
func isMirrored(entry fs.DirEntry) bool {
	name := entry.Name()
	excludedNames := []string{lockFileName, config.APIAddressFileName, "folders.json", "LOCK"}
	return !entry.IsDir() && !slices.Contains(excludedNames, name) && !strings.HasSuffix(name, ".key") && !strings.HasSuffix(name, ".tmp")
}

// probeReadOnlyDisk returns the error that shows a read-only disk under directory, or nil.
func probeReadOnlyDisk(directory string) error {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) { // A backup may omit the lock file.
		if file, err = os.CreateTemp(directory, "probe-*.tmp"); err == nil {
			defer os.Remove(file.Name())
		}
	}
	if err == nil {
		_ = file.Close() // Nothing was written.
	} else if platform.IsReadOnlyDisk(err) {
		return err
	}
	return nil
}

// ReadOnlyWarning describes why the peer is read-only and what that means, or is empty.
func (p *Peer) ReadOnlyWarning() string {
	if p.readOnly.cause == nil {
		return ""
	}
	cause, remedy := "is on a read-only disk", "mount it for writing"
	if !platform.IsReadOnlyDisk(p.readOnly.cause) {
		cause, remedy = "had no free space for the start", "free 10 MiB on its disk"
	}
	return fmt.Sprintf("%s %s: this device serves what it holds, but saves and receives nothing and syncs no folder; %s and restart the peer",
		p.readOnly.originalDirectory, cause, remedy)
}

// selectStateDirectory runs once the directory is locked. It makes a scratch directory the peer's if cause is not nil.
func (p *Peer) selectStateDirectory(cause error) error {
	p.readOnly = readOnlyState{cause: cause, originalDirectory: p.directory}
	knownPath, err := config.GetScratchDirectory(p.directory)
	if err == nil {
		err = os.RemoveAll(knownPath) // A crash may have left it, with an address that clients would prefer.
	}
	if cause == nil {
		return nil
	}
	if err == nil {
		if err = os.MkdirAll(knownPath, 0o700); err == nil {
			err = p.mirrorDirectory(knownPath)
		}
	}
	// The user's cache directory may be on the same disk. Clients then find the API only at its configured address.
	for _, parentPath := range []string{os.TempDir(), "/dev/shm"} {
		if err == nil {
			break
		}
		var path string
		if path, err = os.MkdirTemp(parentPath, "pmesh-"); err == nil {
			err = p.mirrorDirectory(path)
		}
	}
	if err != nil {
		return fmt.Errorf("%w, and no scratch directory can be written: %w", cause, err)
	}
	p.logger.Warn(p.ReadOnlyWarning(), "cause", cause)
	return nil
}

// mirrorDirectory fills the empty scratchPath, and removes it after a failure or at Close.
func (p *Peer) mirrorDirectory(scratchPath string) error {
	const probeSize = 256 << 10 // shows that the index and the state files have room
	probePath := filepath.Join(scratchPath, "probe")
	err := errors.Join(atomicfile.Write(probePath, make([]byte, probeSize)), os.Remove(probePath))
	for _, name := range []string{".", "index"} {
		if err == nil {
			err = mirrorFiles(filepath.Join(p.directory, name), filepath.Join(scratchPath, name))
		}
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(scratchPath))
	}
	p.directory = scratchPath
	p.closers = append(p.closers, func() error { return os.RemoveAll(scratchPath) })
	return nil
}

// mirrorFiles links the files of sourcePath into targetPath, or copies them where links need a privilege.
func mirrorFiles(sourcePath, targetPath string) error {
	sourcePath, err := filepath.Abs(sourcePath)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(sourcePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(targetPath, 0o700); err != nil {
		return err
	}
	for _, entry := range entries {
		source, target := filepath.Join(sourcePath, entry.Name()), filepath.Join(targetPath, entry.Name())
		isAppendedTo := entry.Name() == addressbook.CacheFileName
		if isMirrored(entry) && (isAppendedTo || os.Symlink(source, target) != nil) {
			if err := copyFile(source, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func copyFile(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// getScratchDirectory returns the value for store.Options.ScratchDirectory.
func (p *Peer) getScratchDirectory() string {
	if p.readOnly.cause == nil {
		return ""
	}
	return p.directory
}
