package catalog

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// MaxNameSize is the maximum length in bytes of a project, device or member name.
const MaxNameSize = 1024

// NormalizeName returns a user's project, device or member name in NFC, without surrounding white
// space. parameter names the input in the error.
func NormalizeName(parameter, text string) (string, error) {
	name := norm.NFC.String(strings.TrimSpace(text))
	if len(name) > MaxNameSize {
		return "", errcode.TooLarge.Errorf("%s %.40q has %d bytes; the limit is %d", parameter, name, len(name), MaxNameSize)
	}
	if defect := findNameDefect(name); defect != "" {
		return "", errcode.Invalid.Errorf("%s %.80q %s", parameter, text, defect)
	}
	return name, nil
}

// findNameDefect returns "" for a valid name. It uses no Unicode table, so every version of the
// program gives a received name the same verdict.
func findNameDefect(name string) string {
	switch {
	case name == "":
		return "is empty"
	case len(name) > MaxNameSize:
		return "is too long"
	case name == "." || name == "..":
		return "is reserved"
	case !utf8.ValidString(name):
		return "is not valid UTF-8"
	case strings.Contains(name, "/"):
		return `contains "/"`
	case strings.ContainsFunc(name, func(r rune) bool { return r < 0x20 || (r >= 0x7f && r < 0xa0) }):
		return "contains a control character"
	}
	return ""
}

func readName(decoder *codec.Decoder) string {
	name := string(decoder.ReadBytes())
	if defect := findNameDefect(name); defect != "" {
		decoder.Fail(fmt.Sprintf("name %.80q %s", name, defect))
	}
	return name
}
