package fold

import (
	"encoding/binary"
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

const (
	trigramSize = 3
	// trigramHashBits gives a bitmap of 512 bytes, against about 9 KiB of rows. See journal/search-index.md.
	trigramHashBits   = 12
	trigramBitmapSize = 1 << trigramHashBits / 8
)

// SearchBounds holds conditions that every accepted row meets. Search skips the blocks that they rule out.
type SearchBounds struct {
	// NamePart is a substring of LowerName.
	NamePart []byte
	// File is nil if a directory may be accepted.
	File *FileBounds
}

// FileBounds describes a set of files. The ranges are inclusive.
type FileBounds struct {
	MinSize, MaxSize, MinModTime, MaxModTime int64
	// AuthorMask has the bit of ComputeAuthorMask for each author.
	AuthorMask uint64
}

// ComputeAuthorMask returns the bit of the device whose id starts with authorPrefix.
func ComputeAuthorMask(authorPrefix []byte) uint64 { return 1 << (authorPrefix[0] % 64) }

func (b *FileBounds) addFile(row *SearchRow) {
	b.MinSize, b.MaxSize = min(b.MinSize, row.Size), max(b.MaxSize, row.Size)
	b.MinModTime, b.MaxModTime = min(b.MinModTime, row.ModTime), max(b.MaxModTime, row.ModTime)
	b.AuthorMask |= ComputeAuthorMask(row.AuthorPrefix)
}

func (b *FileBounds) overlapsBounds(other FileBounds) bool {
	return b.MinSize <= other.MaxSize && other.MinSize <= b.MaxSize && b.MinModTime <= other.MaxModTime && other.MinModTime <= b.MaxModTime &&
		b.AuthorMask&other.AuthorMask != 0
}

// locateTrigram returns the position in the bitmap of the trigram at the start of text.
func locateTrigram(text []byte) (index uint32, mask byte) {
	const multiplier = 0x9e3779b1
	hash := (uint32(text[0])<<16 | uint32(text[1])<<8 | uint32(text[2])) * multiplier >> (32 - trigramHashBits)
	return hash / 8, 1 << (hash % 8)
}

// summarizeBlock returns a bitmap of the trigrams in a block's names, followed by the bounds of its files.
// The summary of a block with an inexact row is empty.
func summarizeBlock(rows []byte) []byte {
	summary := make([]byte, trigramBitmapSize, trigramBitmapSize+5*8)
	files := FileBounds{MinSize: math.MaxInt64, MinModTime: math.MaxInt64, MaxModTime: math.MinInt64}
	var row SearchRow
	for decoder := codec.NewDecoder(rows); decoder.Len() > 0; {
		if readSearchRow(decoder, &row); row.isInexact || decoder.Err() != nil {
			return []byte{}
		}
		if row.IsFile {
			files.addFile(&row)
		}
		for rest := row.LowerName; len(rest) >= trigramSize; rest = rest[1:] {
			index, mask := locateTrigram(rest)
			summary[index] |= mask
		}
	}
	for _, bound := range []int64{files.MinSize, files.MaxSize, files.MinModTime, files.MaxModTime} {
		summary = binary.BigEndian.AppendUint64(summary, uint64(bound))
	}
	return binary.BigEndian.AppendUint64(summary, files.AuthorMask)
}

func (b SearchBounds) mayMatchSummary(summary []byte) bool {
	if len(summary) < trigramBitmapSize {
		return true
	}
	for rest := b.NamePart; len(rest) >= trigramSize; rest = rest[1:] {
		if index, mask := locateTrigram(rest); summary[index]&mask == 0 {
			return false
		}
	}
	decoder := codec.NewDecoder(summary[trigramBitmapSize:])
	return b.File == nil || b.File.overlapsBounds(FileBounds{
		MinSize: int64(decoder.ReadUint64()), MaxSize: int64(decoder.ReadUint64()),
		MinModTime: int64(decoder.ReadUint64()), MaxModTime: int64(decoder.ReadUint64()), AuthorMask: decoder.ReadUint64(),
	})
}
