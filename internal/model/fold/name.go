package fold

import (
	"encoding/hex"
	"path"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// ConflictMarker precedes the ref in a derived name.
	ConflictMarker = ".conflict-"
	// ConflictRefSize is the number of bytes of a ref that a derived name shows.
	ConflictRefSize = 6
	// MaxListedNameSize bounds the length in bytes of a listed real name. A longer one is abbreviated.
	MaxListedNameSize   = 4096
	abbreviatedNameSize = 128
)

// formatListedName returns the name under which a location lists permanode. That is valid UTF-8 in form
// NFC, like every requested path, whatever the author of the claim wrote.
func formatListedName(claimed []byte, permanode blob.Ref) string {
	if len(claimed) > MaxListedNameSize {
		return FormatConflictName(formatListedName(claimed[:abbreviatedNameSize], permanode), permanode)
	}
	return norm.NFC.String(strings.ToValidUTF8(string(claimed), string(utf8.RuneError)))
}

// NormalizeSearchText returns text in lower case and without the accents of Latin, Greek and Cyrillic letters.
func NormalizeSearchText(text string) string {
	text = strings.ToLower(text)
	if !strings.ContainsFunc(text, func(character rune) bool { return character > unicode.MaxASCII }) {
		return text
	}
	const firstDiacritic, lastDiacritic = 0x300, 0x36f
	return norm.NFC.String(strings.Map(func(character rune) rune {
		if character >= firstDiacritic && character <= lastDiacritic {
			return -1
		}
		return character
	}, norm.NFD.String(text)))
}

// FormatConflictName returns "stem.conflict-REF.ext". Leading dots start no extension.
func FormatConflictName(name string, ref blob.Ref) string {
	stem, extension := splitExtension(name)
	return stem + ConflictMarker + hex.EncodeToString(ref[:ConflictRefSize]) + extension
}

// FormatConflictPrefix returns the start of every name that is derived from name, in any number of steps.
func FormatConflictPrefix(name string) string {
	stem, _ := splitExtension(name)
	return stem + ConflictMarker
}

// ParseConflictName returns the name from which FormatConflictName derives name, if there is one.
func ParseConflictName(name string) (source string, isDerived bool) {
	stem, extension := splitExtension(name)
	if marker := path.Ext(stem); isConflictMarker(marker) {
		return strings.TrimSuffix(stem, marker) + extension, true
	}
	return stem, isConflictMarker(extension)
}

func isConflictMarker(text string) bool {
	return len(text) == len(ConflictMarker)+2*ConflictRefSize && strings.HasPrefix(text, ConflictMarker)
}

func splitExtension(name string) (stem, extension string) {
	extension = path.Ext(strings.TrimLeft(name, "."))
	return name[:len(name)-len(extension)], extension
}

// FormatOrphanName returns the name under which the root lists permanode while it has no location.
func FormatOrphanName(permanode blob.Ref) string { return FormatConflictName("recovered", permanode) }
