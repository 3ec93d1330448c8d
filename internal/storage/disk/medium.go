package disk

import "fmt"

// Medium describes what is under a directory.
type Medium struct {
	Identity Identity
	// FileSystem is equal for two directories of one machine that share their free space.
	FileSystem string
	// IsRotational is set if the system reports that for one of the disks. Only Linux does.
	IsRotational bool
}

// Describe returns the medium of the existing directory at path.
func Describe(path string) (medium Medium, err error) {
	if medium.Identity, err = Identify(path); err != nil {
		return medium, err
	}
	if medium.FileSystem, medium.IsRotational, err = describeFileSystem(path); err != nil {
		return medium, fmt.Errorf("identify the file system of %s: %w", path, err)
	}
	return medium, nil
}
