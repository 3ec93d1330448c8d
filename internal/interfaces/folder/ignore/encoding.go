package ignore

import (
	"strings"
	"unicode/utf8"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// CheckFile refuses a rule file of another type than a regular file, or of over MaxFileSize bytes.
func CheckFile(isRegular bool, size int64) error {
	if !isRegular {
		return errcode.Invalid.Errorf("%s is not a regular file", FileName)
	}
	if size > MaxFileSize {
		return errcode.TooLarge.Errorf("%s has %d bytes, over the limit of %d", FileName, size, MaxFileSize)
	}
	return nil
}

// CheckEncoding refuses a rule file that is not UTF-8, whose patterns would silently fail to match.
func CheckEncoding(text string) error {
	for index, line := range strings.Split(text, "\n") {
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return errcode.Invalid.Errorf("line %d of %s is not UTF-8 text; save the file with the UTF-8 encoding", index+1, FileName)
		}
	}
	return nil
}
