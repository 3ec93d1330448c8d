package localfs

import (
	"errors"
	"io"
	"io/fs"
)

// The marker is a short text on a folder's root directory. It is an extended attribute, which no
// listing shows and no "rm -r *" removes, or a file on a disk that has no extended attributes.
const (
	markerAttribute = "user.pmesh.folder"
	markerFileName  = ReservedPrefix + "folder"
	maxMarkerSize   = 256
)

// ReadMarker returns the marker of root, or "" if it has none.
func ReadMarker(root Directory) (string, error) {
	if marker, err := root.GetAttribute(markerAttribute); err == nil {
		return marker, nil
	}
	return ReadOptionalFile(root, markerFileName, maxMarkerSize)
}

// ReadOptionalFile returns the first maxSize bytes of a file, or "" if it does not exist.
func ReadOptionalFile(directory Directory, name string, maxSize int64) (string, error) {
	file, err := directory.OpenFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxSize))
	return string(data), err
}

// WriteMarker replaces the marker of root. It is durable after root.Sync.
func WriteMarker(root Directory, marker string) error {
	if root.SetAttribute(markerAttribute, marker) == nil {
		return nil
	}
	temporaryName := NewTemporaryName()
	file, err := root.CreateFile(temporaryName, false)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(marker), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		if err = root.Rename(temporaryName, root, markerFileName); errors.Is(err, fs.ErrExist) {
			err = SwapEntries(root, temporaryName, markerFileName)
		}
	}
	_ = CleanUp(root, temporaryName) // The next listing tries again.
	if actual, _ := ReadMarker(root); actual == marker {
		return nil // After an error the caller expects the previous marker.
	}
	return err
}
