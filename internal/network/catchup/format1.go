package catchup

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The files of a format 1 peer directory that the state file replaces.
const (
	// caughtUpFileName lists the ids of the caught-up projects, one a line.
	caughtUpFileName = "caught-up"
	// writeTokenFileName holds the token of the writes made while catching up. It becomes the incarnation.
	writeTokenFileName    = "early-write-token"
	subscriptionsFileName = "subscriptions.json"
)

// readFormat1State returns a new state if none of the files exists. Like format 1, it ignores damaged content.
func readFormat1State(peerDirectory string) (state, error) {
	var errs []error
	readFile := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(peerDirectory, name))
		if !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
		return data
	}
	migrated := newState()
	if token := readFile(writeTokenFileName); len(token) == len(Incarnation{}) && Incarnation(token) != (Incarnation{}) {
		migrated.Incarnation = Incarnation(token)
	}
	for line := range strings.Lines(string(readFile(caughtUpFileName))) {
		if id, err := blob.ParseRef(line); err == nil {
			migrated.Projects[claim.ProjectID(id)], migrated.CopyID = projectState{Reconciled: migrated.Incarnation}, ""
		}
	}
	if mayBeCopy, hasOriginalFiles := inspectFormat1Files(peerDirectory); mayBeCopy {
		if migrated.Incarnation = newIncarnation(); !hasOriginalFiles {
			migrated.CopyID = rand.Text()
		}
	}
	if json.Unmarshal(readFile(subscriptionsFileName), &migrated.Subscriptions) != nil || migrated.Subscriptions.validate() != nil {
		migrated.Subscriptions = Subscriptions{}
	}
	return migrated, errors.Join(errs...)
}

// inspectFormat1Files reports whether a program may have copied the directory with its mtimes, which leaves later change times.
// Format 1 has no witness. A slow disk can delay the rename of one file, so each of several must show it.
// hasOriginalFiles means that none was created after its last write, so that a chmod or a chown explains the times.
func inspectFormat1Files(peerDirectory string) (mayBeCopy, hasOriginalFiles bool) {
	const maxRenameDelay = 2 * time.Second
	hasOriginalFiles = !copiesKeepBirthTime
	for _, name := range []string{caughtUpFileName, "credentials", "device.key"} {
		path := filepath.Join(peerDirectory, name)
		info, err := os.Stat(path)
		changeTime, changeErr := readChangeTime(path)
		if err != nil || changeErr != nil || time.Unix(0, changeTime).Sub(info.ModTime()) <= maxRenameDelay {
			return false, false
		}
		_, birthTime := readIdentity(path)
		hasOriginalFiles = hasOriginalFiles && birthTime != 0 && birthTime <= info.ModTime().UnixNano()
	}
	return true, hasOriginalFiles
}

// removeFormat1Files durably removes those of the named files that exist.
func removeFormat1Files(peerDirectory string, names ...string) (err error) {
	for _, name := range names {
		path := filepath.Join(peerDirectory, name)
		if _, statErr := os.Lstat(path); !errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, atomicfile.Remove(path))
		}
	}
	return err
}
