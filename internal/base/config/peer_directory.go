package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// IsPeerDirectory reports whether a directory is that of any peer, or a copy of one, and so has secret keys that
// must not be saved in a project. hasChild reports whether it has an entry called name. Other programs also use
// the name device.key, so a second file is required. The web page has the same rule in assets/peer-directory.js.
func IsPeerDirectory(hasChild func(name string) bool) bool {
	return hasChild("device.key") && slices.ContainsFunc([]string{"credentials", "peer.lock", "recovery.key", TokenFileName}, hasChild)
}

// IsPeerDirectoryPath is IsPeerDirectory for the local directory at path.
func IsPeerDirectoryPath(path string) bool {
	return IsPeerDirectory(func(name string) bool {
		_, err := os.Lstat(filepath.Join(path, name))
		return err == nil
	})
}

// IsCopyOfPeerDirectory reports whether directory is a peer directory other than originalPath, the one of a running peer
// with an equal token. That peer may be in a container, so originalPath may not exist here, or hold an unrelated peer.
func IsCopyOfPeerDirectory(directory, originalPath, token string) bool {
	own, ownErr := os.Stat(directory)
	original, err := os.Stat(originalPath)
	if ownErr != nil || err != nil || os.SameFile(own, original) || !IsPeerDirectoryPath(directory) {
		return false
	}
	originalToken, err := ReadToken(originalPath)
	return originalToken == token || errors.Is(err, fs.ErrPermission)
}
