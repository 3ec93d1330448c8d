package bundle

import (
	"bytes"
	"crypto/sha1" //nolint:gosec // Only its digest size is used.
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
)

// GitDirectoryName is the name of the bundle that holds a Git repository.
const GitDirectoryName = ".git"

const mercurialDirectoryName = ".hg"

// findInnermost returns the name of the innermost repository that contains the member at path, or else bundleName,
// and the path within that.
func findInnermost(bundleName, path string) (innerName, innerPath string) {
	innerName, innerPath = bundleName, path
	for name, rest, isNested := strings.Cut(path, "/"); isNested; name, rest, isNested = strings.Cut(rest, "/") {
		if name == GitDirectoryName || name == mercurialDirectoryName {
			innerName, innerPath = name, rest
		}
	}
	return innerName, innerPath
}

// IsInGitDirectory reports whether the bundle called bundleName, or a member above path, is a Git repository.
func IsInGitDirectory(bundleName, path string) bool {
	innerName, _ := findInnermost(bundleName, path)
	return innerName == GitDirectoryName
}

// IsNamedByRepository reports whether the member at path may be named after a branch or a tracked file, whatever that is called.
func IsNamedByRepository(bundleName, path string) bool {
	innerName, innerPath := findInnermost(bundleName, path)
	return innerName == GitDirectoryName || (innerName == mercurialDirectoryName && strings.HasPrefix(innerPath, "store/"))
}

// IsLockFile reports whether the member at path exists only while a program changes the bundle called bundleName.
func IsLockFile(bundleName, path string) bool {
	return strings.HasSuffix(path, ".lock") && IsInGitDirectory(bundleName, path) && !isAnnexObject(path)
}

// isAnnexObject reports whether path is content of git-annex, whose name keeps the extension of the annexed file.
func isAnnexObject(path string) bool {
	parent, _, isInObjects := strings.Cut("/"+path, "/annex/objects/")
	return isInObjects && !strings.Contains(parent+"/", "/refs/")
}

// IsTransient reports whether the member at path is a lock or a temporary file of the program that
// maintains the bundle called bundleName. Such a member would block that program on another device.
func IsTransient(bundleName, path string) bool {
	bundleName, path = findInnermost(bundleName, path)
	parent, name := slashpath.Split(path)
	switch bundleName {
	case GitDirectoryName:
		isInObjects := !strings.Contains("/"+parent+"/", "/refs/") && strings.Contains("/"+parent+"/", "/objects/")
		return IsLockFile(bundleName, path) || path == "gc.pid" || (isInObjects && (strings.HasPrefix(name, "tmp_") || strings.HasPrefix(name, ".tmp-")))
	case mercurialDirectoryName:
		return path == "wlock" || path == "store/lock"
	}
	return path == ".lock" || path == ".lock-dir" || path == ".lock-info"
}

// The layout of a Git index is in the manual page gitformat-index(5).
const (
	gitIndexMagic      = "DIRC"
	gitIndexHeaderSize = 12
	// An entry starts with ten 32-bit fields from stat, of which only the mode is staged content.
	gitEntryStatSize   = 40
	gitEntryModeOffset = 24
	gitExtendedFlag    = 0x4000

	// MaxGitIndexSize bounds the files that AreGitIndexesEquivalent needs to get.
	MaxGitIndexSize = 256 << 20
)

// MayBeGitIndex reports whether the member at path of the bundle called bundleName has the name of the index of a
// repository, worktree or submodule.
func MayBeGitIndex(bundleName, path string) bool {
	return (path == "index" || strings.HasSuffix(path, "/index")) && IsInGitDirectory(bundleName, path)
}

// AreGitIndexesEquivalent reports whether two Git indexes stage the same content. They may differ in the
// caches that a command such as "git status" refreshes.
func AreGitIndexesEquivalent(left, right []byte) bool {
	digest := ComputeGitIndexDigest(left)
	return digest != 0 && digest == ComputeGitIndexDigest(right)
}

// ComputeGitIndexDigest returns a hash of the content that index stages, or 0 if it is malformed.
func ComputeGitIndexDigest(index []byte) uint64 {
	for _, digestSize := range []int{sha1.Size, sha256.Size} {
		if staged := extractStagedContent(index, digestSize); staged != nil {
			digest := sha256.Sum256(staged)
			return binary.BigEndian.Uint64(digest[:]) | 1
		}
	}
	return 0
}

// extractStagedContent returns an index without its caches and its checksum, or nil if it is malformed.
func extractStagedContent(index []byte, digestSize int) []byte {
	if len(index) < gitIndexHeaderSize+digestSize || !bytes.HasPrefix(index, []byte(gitIndexMagic)) {
		return nil
	}
	staged, rest := bytes.Clone(index[:gitIndexHeaderSize]), index[gitIndexHeaderSize:len(index)-digestSize]
	for range binary.BigEndian.Uint32(index[8:]) {
		size := measureGitEntry(rest, digestSize, binary.BigEndian.Uint32(index[4:]))
		if size == 0 || size > len(rest) {
			return nil
		}
		staged = append(append(staged, rest[gitEntryModeOffset:gitEntryModeOffset+4]...), rest[gitEntryStatSize:size]...)
		rest = rest[size:]
	}
	for len(rest) > 0 {
		if len(rest) < 8 || int64(binary.BigEndian.Uint32(rest[4:])) > int64(len(rest)-8) {
			return nil
		}
		size := 8 + int(binary.BigEndian.Uint32(rest[4:]))
		if !slices.Contains([]string{"TREE", "UNTR", "FSMN", "EOIE", "IEOT"}, string(rest[:4])) {
			staged = append(staged, rest[:size]...)
		}
		rest = rest[size:]
	}
	return staged
}

// measureGitEntry returns the length of the entry at the start of data, or 0 if it is truncated.
func measureGitEntry(data []byte, digestSize int, version uint32) int {
	nameOffset := gitEntryStatSize + digestSize + 2
	if len(data) < nameOffset+2 {
		return 0
	}
	if binary.BigEndian.Uint16(data[nameOffset-2:])&gitExtendedFlag != 0 {
		nameOffset += 2
	}
	if version >= 4 {
		// A variable-length integer precedes the name, and no padding follows it.
		_, size := binary.Uvarint(data[nameOffset:])
		nameOffset += max(size, 0)
	}
	nameSize := bytes.IndexByte(data[nameOffset:], 0)
	switch {
	case nameSize < 0:
		return 0
	case version >= 4:
		return nameOffset + nameSize + 1
	}
	return (nameOffset + nameSize + 8) &^ 7
}
