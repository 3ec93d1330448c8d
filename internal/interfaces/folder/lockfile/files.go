package lockfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// takenLock is saved before the lock is requested.
type takenLock struct {
	// LockPath is where the program's lock file was last seen.
	LockPath string `json:"lock_path"`
	// ModTime is that of the lock file at the last request, or when it last had the lock.
	ModTime int64 `json:"mod_time"`
	// RequestTime precedes the claim of the last request, if that has one.
	RequestTime int64 `json:"request_time"`
}

// takenLocks has the permanodes of project files as its keys.
type takenLocks map[blob.Ref]takenLock

// readTakenLocks treats a damaged file as empty, which leaves its locks to the unlock command.
func readTakenLocks(path string) (takenLocks, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var locks takenLocks
	if json.Unmarshal(data, &locks) != nil || locks == nil {
		locks = takenLocks{}
	}
	return locks, nil
}

func (l takenLocks) write(path string) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data)
}

// lockFile is what the disk has under the name of a lock file.
type lockFile struct {
	isPresent bool
	signature localfs.StatSignature
	data      string
}

func (f lockFile) isGenerated() bool { return saverule.IsGeneratedLockFile(f.data) }

func readLockFile(parent localfs.Directory, name string) (lockFile, error) {
	info, err := parent.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return lockFile{}, nil
	}
	file := lockFile{isPresent: true, signature: info.StatSignature}
	if err == nil && info.Kind == localfs.KindFile {
		file.data, _ = localfs.ReadOptionalFile(parent, name, saverule.MaxGeneratedLockSize) // Its program may deny reads.
	}
	return file, err
}

// createLockFile replaces no file. A part of data would pass for a program's lock file, so it appears whole.
func createLockFile(parent localfs.Directory, name, data string) error {
	temporaryName := localfs.NewTemporaryName()
	err := localfs.WriteFile(parent, temporaryName, localfs.WriteOptions{Size: int64(len(data)), ModTime: time.Now()}, func(output io.Writer) error {
		_, err := io.WriteString(output, data)
		return err
	})
	if err == nil {
		err = parent.Rename(temporaryName, parent, name)
	}
	return cmp.Or(err, localfs.CleanUp(parent, temporaryName))
}

func statPath(root localfs.Directory, path string) (info localfs.Info, err error) {
	err = localfs.UseParent(root, path, func(parent localfs.Directory, name string) error {
		info, err = parent.Stat(name)
		return err
	})
	return info, err
}
