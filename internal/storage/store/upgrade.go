package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
)

// UpgradeFormat gives the manifest of the store in directory the current format version, which earlier releases
// refuse before they change anything. It reads no pack. The caller has locked the directory, and the store is
// closed. A nil fileSystem selects the operating system's.
func UpgradeFormat(fileSystem vfs.FS, directory string) error {
	packs := newPackDirectory(fileSystem, directory)
	if err := packs.create(); err != nil {
		return classifyError(err)
	}
	listed, err := readManifest(packs)
	if err != nil {
		return err
	}
	if listed.wasLost {
		// A malformed body keeps the loss evident to Open.
		return classifyError(replaceFile(packs.fs, packs.joinPath(manifestFileName), encodeEnvelope(manifestMagic, []byte{0xff})))
	}
	return classifyError(listed.save())
}
