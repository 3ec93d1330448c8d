package textmerge

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

// ErrNotText is the class of the errors for content that is binary or larger than MaxSize.
var ErrNotText = errors.New("not a text document")

// byteOrderMark is the prefix that names a document's encoding. Without one, the bytes are used as they are, which
// suits UTF-8 and every other superset of ASCII.
type byteOrderMark string

const (
	markUTF8    byteOrderMark = "\xef\xbb\xbf"
	markUTF16LE byteOrderMark = "\xff\xfe"
	markUTF16BE byteOrderMark = "\xfe\xff"
)

func (m byteOrderMark) isUTF16() bool { return m == markUTF16LE || m == markUTF16BE }

func (m byteOrderMark) getEncoding() encoding.Encoding {
	switch m {
	case markUTF16LE:
		return unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)
	case markUTF16BE:
		return unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)
	default:
		return encoding.Nop
	}
}

// CheckSize returns an error of the class ErrNotText if size exceeds MaxSize.
func CheckSize(size int64) error {
	if size > MaxSize {
		return fmt.Errorf("%w: it has %d bytes, and the limit is %d", ErrNotText, size, MaxSize)
	}
	return nil
}

// decodeText returns a text and a mark from which encodeText reproduces data exactly.
func decodeText(data []byte) (string, byteOrderMark, error) {
	if err := CheckSize(int64(len(data))); err != nil {
		return "", "", err
	}
	var mark byteOrderMark
	for _, candidate := range []byteOrderMark{markUTF8, markUTF16LE, markUTF16BE} {
		if bytes.HasPrefix(data, []byte(candidate)) {
			mark = candidate
		}
	}
	decoded, err := mark.getEncoding().NewDecoder().Bytes(data[len(mark):])
	if err != nil {
		return "", "", fmt.Errorf("%w: %w", ErrNotText, err)
	}
	text := string(decoded)
	if strings.Contains(text, "\x00") {
		return "", "", fmt.Errorf("%w: it contains a NUL character", ErrNotText)
	}
	if mark.isUTF16() {
		// The decoder replaces an unpaired surrogate without an error.
		if encoded, err := encodeText(decoded, mark); err != nil || !bytes.Equal(encoded, data) {
			return "", "", fmt.Errorf("%w: it is not valid UTF-16", ErrNotText)
		}
	}
	return text, mark, nil
}

func encodeText(text []byte, mark byteOrderMark) ([]byte, error) {
	encoded, err := mark.getEncoding().NewEncoder().Bytes(text)
	return append([]byte(mark), encoded...), err
}

// haveSameEncoding reports whether lines of the two documents can stand in one file. ASCII agrees both with UTF-8 and
// with a legacy encoding.
func haveSameEncoding(first, second *document) bool {
	if first.mark.isUTF16() || second.mark.isUTF16() {
		return first.mark == second.mark
	}
	isASCII := func(d *document) bool {
		return d.mark == "" && !strings.ContainsFunc(d.text, func(character rune) bool { return character >= utf8.RuneSelf })
	}
	return utf8.ValidString(first.text) == utf8.ValidString(second.text) || isASCII(first) || isASCII(second)
}
