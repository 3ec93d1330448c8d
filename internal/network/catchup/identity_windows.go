package catchup

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

const copiesKeepBirthTime = true

// readIdentity returns the file ID on a local NTFS volume, and otherwise zero: FAT and some file servers assign new IDs.
// The birth time is zero, because new permissions do not change the result of readChangeTime.
func readIdentity(path string) (inode uint64, birthTime int64) {
	path, err := filepath.Abs(path)
	if err != nil {
		return 0, 0
	}
	root, err := windows.UTF16PtrFromString(filepath.VolumeName(path) + `\`)
	if err != nil || windows.GetDriveType(root) == windows.DRIVE_REMOTE {
		return 0, 0
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, 0
	}
	defer file.Close()
	var info windows.ByHandleFileInformation
	var fileSystem [windows.MAX_PATH + 1]uint16
	handle := windows.Handle(file.Fd())
	if windows.GetVolumeInformationByHandle(handle, nil, 0, nil, nil, nil, &fileSystem[0], uint32(len(fileSystem))) != nil ||
		windows.UTF16ToString(fileSystem[:]) != "NTFS" || windows.GetFileInformationByHandle(handle, &info) != nil {
		return 0, 0
	}
	return uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow), 0
}
