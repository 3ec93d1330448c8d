package mhl

import (
	"bytes"
	"encoding/hex"
	"slices"
	"time"

	"github.com/mr-tron/base58"
)

// DirectoryRecord is what a manifest states about one directory.
type DirectoryRecord struct {
	// Path is like Record.Path. It is empty for the root of the scope.
	Path string
	// ModTime is written but not parsed.
	ModTime time.Time
	// Content depends on the bytes of all descendants, and Structure on their names too.
	Content, Structure Digests
	// spelling is Path as the manifest has it, and previousPath is written unless it is empty.
	spelling, previousPath string
}

// DirectoryHasher computes the hashes of one directory from those of its children, which may come in any order.
type DirectoryHasher struct {
	formats            []Format
	content, structure map[Format][][]byte
}

// NewDirectoryHasher returns the hasher of an empty directory. Each child must have a digest of every format.
func NewDirectoryHasher(formats []Format) *DirectoryHasher {
	return &DirectoryHasher{formats, map[Format][][]byte{}, map[Format][][]byte{}}
}

// AddChild adds a directory or, with equal content and structure, a file.
func (d *DirectoryHasher) AddChild(name string, content, structure Digests) {
	for _, format := range d.formats {
		d.content[format] = append(d.content[format], decodeDigest(format, content[format]))
		d.structure[format] = append(d.structure[format], hashConcatenation(format, []byte(name), decodeDigest(format, structure[format])))
	}
}

// ComputeDigests returns the directory's content and structure hashes.
func (d *DirectoryHasher) ComputeDigests() (content, structure Digests) {
	content, structure = Digests{}, Digests{}
	for _, format := range d.formats {
		content[format], structure[format] = hashSortedDigests(format, d.content[format]), hashSortedDigests(format, d.structure[format])
	}
	return content, structure
}

// hashSortedDigests relies on both encodings of a digest having the order of its bytes.
func hashSortedDigests(format Format, digests [][]byte) string {
	slices.SortFunc(digests, bytes.Compare)
	return encodeDigest(format, hashConcatenation(format, digests...))
}

func hashConcatenation(format Format, parts ...[]byte) []byte {
	state := newHash(format)
	for _, part := range parts {
		state.Write(part)
	}
	return state.Sum(nil)
}

// decodeDigest reverses encodeDigest, and so cannot fail.
func decodeDigest(format Format, text string) []byte {
	if format != C4 {
		digest, _ := hex.DecodeString(text)
		return digest
	}
	size := newHash(C4).Size()
	digest, _ := base58.Decode(text[len("c4"):])
	digest = append(make([]byte, size), digest...)
	return digest[len(digest)-size:]
}
