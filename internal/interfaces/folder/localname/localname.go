// Package localname derives substitutes for the names that a disk or a project cannot hold.
//
// A substitute is "STEM~pmHASH.EXT": a portable form of the name and 40 bits of its SHA-256. It is a
// function of the name alone, so the name is found again, without any state, as the one in the same
// directory that has this substitute.
package localname

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	// MaxSize is the length in bytes of the longest name that all supported disks hold.
	MaxSize = 255
	// MaxSubstituteDepth is the number of times that FormatSubstitute may be applied to find a free name.
	MaxSubstituteDepth = 3

	marker           = "~pm"
	hashSize         = 5
	maxExtensionSize = 16
)

var windowsDeviceName = regexp.MustCompile(`(?i)^(CON|PRN|AUX|NUL|CONIN\$|CONOUT\$|(COM|LPT)[0-9¹²³]) *(\.|$)`)

func isForbiddenOnWindows(character rune) bool {
	return character < ' ' || strings.ContainsRune(`<>:"\|?*`, character)
}

// IsValidOnWindows reports whether Windows accepts name for an ordinary file.
func IsValidOnWindows(name string) bool {
	return !strings.ContainsFunc(name, isForbiddenOnWindows) && strings.TrimRight(name, ". ") == name && !windowsDeviceName.MatchString(name)
}

// IsCanonical reports whether a project can hold name as it is: valid UTF-8 in form NFC.
func IsCanonical(name string) bool {
	return utf8.ValidString(name) && (norm.NFC.QuickSpanString(name) == len(name) || norm.NFC.IsNormalString(name))
}

// IsPlain reports whether a local name can only stand for itself.
func IsPlain(name string) bool { return IsCanonical(name) && !strings.Contains(name, marker) }

// FormatSubstitute returns a canonical name of at most MaxSize bytes that is valid on every disk.
func FormatSubstitute(name string) string {
	digest := sha256.Sum256([]byte(name))
	portable := norm.NFC.String(strings.Map(func(character rune) rune {
		if isForbiddenOnWindows(character) || character == utf8.RuneError {
			return '_'
		}
		return character
	}, name))
	if windowsDeviceName.MatchString(portable) {
		portable = "_" + portable
	}
	extension := path.Ext(portable)
	if len(extension) > maxExtensionSize || extension == portable || !IsValidOnWindows(extension) {
		extension = ""
	}
	stem, suffix := strings.TrimSuffix(portable, extension), marker+hex.EncodeToString(digest[:hashSize])+extension
	return strings.ToValidUTF8(stem[:min(len(stem), MaxSize-len(suffix))], "") + suffix
}

// IsSubstitute reports whether localName, in any Unicode form, stands for name. The substitute of a
// substitute does so while another entry has the first.
func IsSubstitute(localName, name string) bool {
	localName = norm.NFC.String(localName)
	for range min(strings.Count(localName, marker), MaxSubstituteDepth) {
		if name = FormatSubstitute(name); name == localName {
			return true
		}
	}
	return false
}
