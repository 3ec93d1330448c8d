// Package textmerge compares text documents and merges two edits of one. Every result depends only on the input
// bytes, so that all devices compute the same one.
package textmerge

import (
	"path"
	"strings"
)

// MaxSize is the size in bytes of the largest document that is compared or merged.
const MaxSize = 16 << 20

// These limits bound the memory of a merge. They are equal on all devices, so all refuse the same merges.
const (
	maxMergedLineCount = 1 << 20
	maxFieldCount      = 1 << 16
)

// DefaultPatterns are the lower-case patterns of the file names that merge by default.
var DefaultPatterns = []string{"*.txt", "*.text", "*.md", "*.markdown", "*.fountain", "*.csv", "*.tsv", "*.ale"}

// Format selects the unit of a merge.
type Format int

const (
	// FormatLines is text, which merges by lines.
	FormatLines Format = iota
	// FormatTable is CSV or TSV, which merges by records. A quoted field may contain line breaks.
	FormatTable
	// FormatALE is an Avid Log Exchange file: a heading, then a table with tabs and without quoting.
	FormatALE
)

// GetFormat returns the format that the extension of the file name implies.
func GetFormat(name string) Format {
	switch strings.ToLower(path.Ext(name)) {
	case ".csv", ".tsv":
		return FormatTable
	case ".ale":
		return FormatALE
	default:
		return FormatLines
	}
}
