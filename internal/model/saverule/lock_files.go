package saverule

import (
	"encoding/binary"
	"path"
	"strings"
	"unicode/utf16"
)

// Avid Media Composer and Premiere Pro keep a lock file beside each project file that they have open for writing, and
// open one that already has a lock file read-only. A program's lock file takes the lock of the project file. On the
// other devices, a generated lock file stands for that lock.

const (
	avidLockExtension = ".lck"
	// avidLockLength is the number of UTF-16LE code units in Avid's lock file: a name, and then zeros.
	avidLockLength = 255
	// generatedSuffix follows the holder's name in a generated lock file.
	generatedSuffix = " (pmesh)"

	// MaxGeneratedLockSize bounds the result of GenerateLockFile.
	MaxGeneratedLockSize = 4 * avidLockLength
)

// lockedExtensions maps the extension of a lock file to that of its project file.
var lockedExtensions = map[string]string{avidLockExtension: ".avb", ".prlock": ".prproj"}

// GetLockedPath returns the project file that lockPath is the lock file of, or "".
func GetLockedPath(lockPath string) string {
	extension := path.Ext(lockPath)
	if lockedExtensions[extension] == "" {
		return ""
	}
	return strings.TrimSuffix(lockPath, extension) + lockedExtensions[extension]
}

// GetLockFilePath is the inverse of GetLockedPath. It returns "" for a file of any other program.
func GetLockFilePath(lockedPath string) string {
	for lockExtension, extension := range lockedExtensions {
		if stem, isLocked := strings.CutSuffix(lockedPath, extension); isLocked {
			return stem + lockExtension
		}
	}
	return ""
}

// GenerateLockFile returns the bytes of the lock file at lockPath that names holderName.
func GenerateLockFile(lockPath, holderName string) string {
	const maxNameLength = (avidLockLength - len(generatedSuffix) - 1) / 2
	runes := []rune(holderName)
	text := string(runes[:min(len(runes), maxNameLength)]) + generatedSuffix
	if path.Ext(lockPath) != avidLockExtension {
		return text
	}
	data := encodeUTF16(text)
	return data + strings.Repeat("\x00", 2*avidLockLength-len(data))
}

// IsGeneratedLockFile reports whether data is a result of GenerateLockFile, and so takes no lock.
func IsGeneratedLockFile(data string) bool {
	return strings.HasSuffix(data, generatedSuffix) || strings.Contains(data, encodeUTF16(generatedSuffix+"\x00"))
}

func encodeUTF16(text string) string {
	var data []byte
	for _, unit := range utf16.Encode([]rune(text)) {
		data = binary.LittleEndian.AppendUint16(data, unit)
	}
	return string(data)
}
