package localfs

import (
	"errors"
	"io"
	"io/fs"
)

// Marker is the name of a short text on a directory. That is an extended attribute, which no listing
// shows and no "rm -r *" removes, or a file on a disk that has no extended attributes.
type Marker string

const (
	// FolderMarker identifies the root of a folder.
	FolderMarker Marker = "folder"
	// VolumeMarker identifies a volume that is mounted inside a folder.
	VolumeMarker Marker = "volume"

	markerAttributePrefix = "user.pmesh."
	// nextMarkerSuffix ends the name of a complete marker file that is about to replace the present one.
	nextMarkerSuffix = "-next"
	maxMarkerSize    = 256
)

// ReadMarker returns the marker of root, or "" if it has none.
func ReadMarker(root Directory, name Marker) (string, error) {
	markerAttribute, markerFileName := markerAttributePrefix+string(name), ReservedPrefix+string(name)
	if marker, err := root.GetAttribute(markerAttribute); err == nil {
		return marker, nil
	}
	if marker, err := ReadOptionalFile(root, markerFileName, maxMarkerSize); marker != "" || err != nil {
		return marker, err
	}
	return ReadOptionalFile(root, markerFileName+nextMarkerSuffix, maxMarkerSize)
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
func WriteMarker(root Directory, name Marker, marker string) error {
	markerAttribute, markerFileName := markerAttributePrefix+string(name), ReservedPrefix+string(name)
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
		err = replaceMarkerFile(root, temporaryName, markerFileName)
	}
	_ = CleanUp(root, temporaryName) // The next listing tries again.
	if actual, _ := ReadMarker(root, name); actual == marker {
		return nil // After an error the caller expects the previous marker.
	}
	return err
}

// replaceMarkerFile leaves a marker that ReadMarker finds at every step, although no rename replaces a file.
func replaceMarkerFile(root Directory, temporaryName, name string) error {
	nextName := name + nextMarkerSuffix
	if errors.Is(root.Rename(nextName, root, name), fs.ErrExist) {
		_ = root.Remove(nextName) // The next rename reports a failure.
	}
	if err := root.Rename(temporaryName, root, nextName); err != nil {
		return err
	}
	// Unlike a removal, a rename succeeds while a virus scanner has the file open.
	if err := root.Rename(name, root, temporaryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return root.Rename(nextName, root, name)
}
