package ignore

import (
	"strings"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// CheckEncoding refuses a rule file that is not UTF-8, whose patterns would silently fail to match.
func CheckEncoding(text string) error {
	for index, line := range strings.Split(text, "\n") {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return errcode.Invalid.Errorf("line %d of %s is not UTF-8 text; save the file with the UTF-8 encoding", index+1, FileName)
		}
	}
	return nil
}
