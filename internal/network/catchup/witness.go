package catchup

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const witnessPrefix = "witness-"

// witness names an empty file and its change time, which no program can set. So a copy of the state file
// never matches the copy of its witness. isOriginal compares the inode number only on Windows, where a program can set
// that time, because FAT and some network file systems assign new ones at each mount.
//
// Each start and stop replaces the witness. Otherwise a restore that skips unchanged files, as rsync
// does, would leave the original in place.
type witness struct {
	Name       string `json:"name"`
	ChangeTime int64  `json:"change_time"`
	// Inode is zero if it is unknown, as in format 2.
	Inode uint64 `json:"inode,omitempty"`
}

// isSameFile reports whether the witness is still the file that was created at ChangeTime. A chmod, a chown or a
// hard link changes its ctime, but copies nothing.
func (w witness) isSameFile(directory string) bool {
	inode, birthTime := readIdentity(filepath.Join(directory, filepath.Base(w.Name)))
	creationDelay := time.Duration(w.ChangeTime - birthTime)
	return birthTime != 0 && creationDelay >= 0 && creationDelay < time.Second && (inode == w.Inode || (w.Inode == 0 && !copiesKeepBirthTime))
}

func (w witness) isOriginal(directory string) (bool, error) {
	if !strings.HasPrefix(w.Name, witnessPrefix) {
		return false, nil
	}
	path := filepath.Join(directory, filepath.Base(w.Name))
	if inode, _ := readIdentity(path); copiesKeepChangeTime && inode != 0 && w.Inode != 0 && inode != w.Inode {
		return false, nil
	}
	changeTime, err := readChangeTime(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return isSameChangeTime(w.ChangeTime, changeTime), err
}

// isSameChangeTime reports whether actual is the recorded time as some file system driver reports it. FAT and exFAT
// store multiples of 10 ms, which drivers round to up to 2 s, and local times, which some drivers read in the
// time zone of the computer. A drive that was only carried to another computer must still be the original.
func isSameChangeTime(recorded, actual int64) bool {
	const fatResolution, maxRounding, zoneStep, maxZoneShift = 10 * time.Millisecond, 2 * time.Second, 15 * time.Minute, 26 * time.Hour
	if time.Duration(actual)%fatResolution != 0 {
		return actual == recorded
	}
	difference := time.Duration(actual - recorded).Abs()
	zoneShift := difference.Round(zoneStep)
	return zoneShift <= maxZoneShift && (difference-zoneShift).Abs() < maxRounding
}

func createWitness(directory string) (created witness, err error) {
	created.Name = witnessPrefix + rand.Text()
	path := filepath.Join(directory, created.Name)
	// It is not renamed into place: FAT stores no ctime, and reports the mtime for it after the next mount.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return witness{}, err
	}
	if err := errors.Join(platform.SyncFile(file), file.Close(), atomicfile.SyncDirectory(directory)); err != nil {
		return witness{}, err
	}
	created.Inode, _ = readIdentity(path)
	created.ChangeTime, err = readChangeTime(path)
	return created, err
}

func (t *Tracker) replaceWitness() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	return t.replaceWitnessLocked()
}

// replaceWitnessLocked needs fileMutex. It saves the state with a new witness before it removes the old one,
// so a crash leaves a matching pair.
func (t *Tracker) replaceWitnessLocked() error {
	if err := t.createDirectory(); err != nil {
		return err
	}
	created, err := createWitness(t.directory)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	t.state.Witness = created
	t.mutex.Unlock()
	if err := t.saveStateLocked(); err != nil {
		return err
	}
	return t.removeWitnessesLocked(created.Name)
}

// removeWitnessesLocked durably removes every witness except the one called retainedName.
func (t *Tracker) removeWitnessesLocked(retainedName string) error {
	entries, err := os.ReadDir(t.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), witnessPrefix) && entry.Name() != retainedName {
			err = errors.Join(err, atomicfile.Remove(filepath.Join(t.directory, entry.Name())))
		}
	}
	return err
}
