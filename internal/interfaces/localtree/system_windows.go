package localtree

import (
	"errors"
	"io/fs"
	"os"
)

// copyOwner does nothing on Windows, where a new file inherits the access rights of its directory.
func copyOwner(*os.Root, string, fs.FileInfo) error { return nil }

func isProcessRunning(processID int) bool {
	process, err := os.FindProcess(processID)
	if err == nil {
		_ = process.Release()
	}
	return err == nil || errors.Is(err, fs.ErrPermission)
}

// hasHardLinks assumes that a file has them, because a FileInfo has no link count on Windows.
func hasHardLinks(fs.FileInfo) bool { return true }
