package mhl

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// Action is the result that a manifest records for a file.
type Action string

// The actions.
const (
	ActionOriginal Action = "original"
	ActionVerified Action = "verified"
	ActionFailed   Action = "failed"
)

// Record is what a manifest states about one file.
type Record struct {
	// Path is slash-separated, in Unicode form NFC, and relative to the manifest's scope.
	Path string
	// Size is nil if the manifest omits it.
	Size *int64
	// ModTime is written but not parsed.
	ModTime time.Time
	Digests Digests
	Action  Action
	// mayBeReversed is set for the legacy element xxhash64, whose byte order differs between programs.
	mayBeReversed bool
	// spelling is Path as the manifest has it, and previousPath is written unless it is empty.
	spelling, previousPath string
}

// rename records the previous path of a file or directory.
type rename struct {
	previousPath, path string
	isDirectory        bool
}

// Reference names another manifest, relative to the referring file's scope, with the C4 id of its bytes.
type Reference struct {
	Path string `xml:"path"`
	C4   string `xml:"c4"`
}

// Manifest is the content of one .mhl file.
type Manifest struct {
	Records     []Record
	Directories []DirectoryRecord
	// Root has no digests if the manifest has no directory hashes.
	Root           DirectoryRecord
	IgnorePatterns []string
	// References name the manifests of nested histories.
	References []Reference
	renames    []rename
}

// VerifyFile returns an error unless a file matches r. actual has every format of r.
func (r Record) VerifyFile(size int64, actual Digests) error {
	if r.Size != nil && *r.Size != size {
		return fmt.Errorf("its size is %d, expected %d", size, *r.Size)
	}
	for _, format := range slices.Sorted(maps.Keys(r.Digests)) {
		expected := r.Digests[format]
		isReversed := format == XXH64 && r.mayBeReversed && reverseHexBytes(expected) == actual[format]
		if expected != actual[format] && !isReversed {
			return fmt.Errorf("its %s is %s, expected %.128s", format, actual[format], expected)
		}
	}
	return nil
}

func reverseHexBytes(digest string) string {
	pairs := slices.Collect(slices.Chunk([]byte(digest), 2))
	slices.Reverse(pairs)
	return string(slices.Concat(pairs...))
}

// IsEmpty reports a manifest that the schema does not allow.
func (m Manifest) IsEmpty() bool { return len(m.Records)+len(m.Directories)+len(m.References) == 0 }

// hasEqualHashes reports whether two manifests list the same files, hashes and nested manifests.
func (m Manifest) hasEqualHashes(other Manifest) bool {
	return m.Root.Structure[XXH64] == other.Root.Structure[XXH64] && slices.Equal(m.References, other.References) && slices.EqualFunc(m.Records, other.Records, func(left, right Record) bool {
		return left.Path == right.Path && left.Digests[XXH64] == right.Digests[XXH64]
	})
}
