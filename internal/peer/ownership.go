package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

// checkOwner refuses a process, such as one under sudo, whose new files the owner of the device key could not
// use afterwards. A disk that gives all files one owner, or takes no new file, is safe for any user.
func checkOwner(directory string) error {
	ownerID, isKnown := readOwnerID(filepath.Join(directory, deviceKeyFileName))
	if !isKnown || ownerID == os.Geteuid() {
		return nil
	}
	probe, err := os.CreateTemp(directory, "owner-*.tmp")
	if platform.IsReadOnlyDisk(err) {
		return nil
	} else if err == nil {
		probeOwnerID, _ := readOwnerID(probe.Name())
		if err := errors.Join(probe.Close(), os.Remove(probe.Name())); err != nil || probeOwnerID == ownerID {
			return err
		}
	}
	ownerName, ownName := getUserName(ownerID), getUserName(os.Geteuid())
	return errcode.Invalid.Errorf(`peer directory %s belongs to user %s, who could not use the files that user %s would write: run pmesh as %[2]s, `+
		`or change the owner with "sudo chown -R %[3]s %[1]s"`, directory, ownerName, ownName)
}

func readOwnerID(path string) (userID int, isKnown bool) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, false
	}
	return platform.GetOwnerID(info)
}

func getUserName(userID int) string {
	if account, err := user.LookupId(strconv.Itoa(userID)); err == nil {
		return account.Username
	}
	return strconv.Itoa(userID)
}

// explainPermissionError names the repair if err is about a file of another user in the peer's directory.
func explainPermissionError(directory string, err error) error {
	pathErr, hasPath := errors.AsType[*fs.PathError](err)
	if !hasPath || !errors.Is(err, fs.ErrPermission) {
		return err
	}
	if ownerID, isKnown := readOwnerID(pathErr.Path); isKnown && ownerID != os.Geteuid() {
		return fmt.Errorf(`%w: the file belongs to user %s; if the directory is yours, run "sudo chown -R %s %s"`, err, getUserName(ownerID), getUserName(os.Geteuid()), directory)
	}
	return err
}
