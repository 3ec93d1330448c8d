// Package bundle stores a directory as one version of one permanode.
//
// A manifest lists the members of the directory, each file with the tree that it would have on its own.
// The version's root is an ordinary tree whose leaves are all blobs of the manifest and of those trees.
// Whatever fetches, counts, verifies or frees that root therefore does so for the whole bundle.
package bundle

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The limits of one bundle.
const (
	MaxMemberCount  = 1_000_000
	MaxManifestSize = 256 << 20
	MaxPathSize     = 4096
	MaxPathDepth    = 128
)

// These values determine the bytes and the chunks of a manifest, so they are part of the stored format.
const (
	manifestMagic = "PMB\x01"
	// A chunk ends after a member whose path has a checksum that is a multiple of chunkDivisor, or at maxChunkSize.
	chunkDivisor = 64
	maxChunkSize = 32 << 10
)

// The kinds of members in the encoding.
const (
	kindDirectory = iota
	kindFile
	kindExecutable
	kindSymlink
)

// Member is a file, symlink or directory in a bundle.
type Member struct {
	// Path is relative to the bundle, and in Unicode form NFC.
	Path        string
	IsDirectory bool
	// Content is zero for a directory, and is never a bundle.
	Content claim.Content
}

// Manifest is the members of one version of a bundle in depth-first order, with the children of each
// directory ordered bytewise. Every parent is a member. Manifests are shared, so none is modified.
type Manifest []Member

// comparePaths orders paths as a manifest does.
func comparePaths(left, right string) int {
	for index := range min(len(left), len(right)) {
		switch {
		case left[index] == right[index]:
		case left[index] == '/':
			return -1
		case right[index] == '/':
			return 1
		default:
			return cmp.Compare(left[index], right[index])
		}
	}
	return cmp.Compare(len(left), len(right))
}

func (m Manifest) searchPath(path string) (index int, isMember bool) {
	return slices.BinarySearchFunc(m, path, func(member Member, path string) int { return comparePaths(member.Path, path) })
}

// FindMember returns the member at path. The empty path is the bundle's own directory.
func (m Manifest) FindMember(path string) (member Member, isMember bool) {
	if index, isMember := m.searchPath(path); isMember {
		return m[index], true
	}
	return Member{IsDirectory: path == ""}, path == ""
}

// ListDescendants returns the members below path.
func (m Manifest) ListDescendants(path string) Manifest {
	start, isMember := m.searchPath(path)
	if isMember {
		start++
	}
	rest := m[start:]
	return rest[:sort.Search(len(rest), func(index int) bool { return !slashpath.Contains(path, rest[index].Path) })]
}

// ListChildren returns up to limit children of the directory at path, from the name firstName on.
func (m Manifest) ListChildren(path, firstName string, limit int) (children []Member) {
	rest := m.ListDescendants(path)
	start, _ := rest.searchPath(slashpath.Join(path, firstName))
	for rest = rest[start:]; len(rest) > 0 && len(children) < limit; {
		children = append(children, rest[0])
		rest = rest[1+len(rest.ListDescendants(rest[0].Path)):]
	}
	return children
}

// validatePath applies the rules that a decoder checks. They do not depend on Unicode tables.
func validatePath(path string) error {
	if len(path) > MaxPathSize || strings.Count(path, "/") >= MaxPathDepth {
		return errcode.TooLarge.Errorf("path %.200q in a bundle exceeds the limit of %d bytes or %d names", path, MaxPathSize, MaxPathDepth)
	}
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." || strings.ContainsRune(name, 0) || !utf8.ValidString(name) {
			return errcode.Invalid.Errorf(`path %.200q in a bundle is not valid UTF-8, contains NUL, or has an empty, "." or ".." name`, path)
		}
	}
	return nil
}

// encodeChunks returns the encoding of m in chunks of about 64 members. The boundaries depend only on paths,
// so a change to one member changes one chunk.
func (m Manifest) encodeChunks() (chunks [][]byte) {
	chunk := []byte(manifestMagic)
	for _, member := range m {
		chunk = appendMember(chunk, member)
		if crc32.ChecksumIEEE([]byte(member.Path))%chunkDivisor == 0 || len(chunk) >= maxChunkSize {
			chunks, chunk = append(chunks, chunk), nil
		}
	}
	if len(chunk) > 0 {
		chunks = append(chunks, chunk)
	}
	return chunks
}

func appendMember(data []byte, member Member) []byte {
	data = codec.AppendBytes(data, member.Path)
	kind := byte(kindFile)
	switch {
	case member.IsDirectory:
		return append(data, kindDirectory)
	case member.Content.IsSymlink:
		kind = kindSymlink
	case member.Content.IsExecutable:
		kind = kindExecutable
	}
	return binary.BigEndian.AppendUint64(tree.AppendRoot(append(data, kind), member.Content.Root), uint64(member.Content.ModTime))
}

func decodeManifest(data []byte) (manifest Manifest, err error) {
	decoder := codec.NewDecoder(data)
	if magic := decoder.ReadFixed(len(manifestMagic)); string(magic) != manifestMagic {
		decoder.Fail(fmt.Sprintf("header %q is not %q", magic, manifestMagic))
	}
	// previous is the path of the last member, and openDirectory the deepest directory that contains or is it.
	var previous, openDirectory string
	for decoder.Len() > 0 && decoder.Err() == nil {
		member := Member{Path: string(decoder.ReadBytes())}
		if kind := decoder.ReadBounded(kindSymlink); kind == kindDirectory {
			member.IsDirectory = true
		} else {
			member.Content = claim.Content{Root: tree.ReadRoot(decoder), IsSymlink: kind == kindSymlink, IsExecutable: kind == kindExecutable}
			member.Content.ModTime = int64(decoder.ReadUint64())
		}
		parent := slashpath.GetParent(member.Path)
		if validatePath(member.Path) != nil || comparePaths(previous, member.Path) >= 0 || !slashpath.Contains(parent, openDirectory) || len(manifest) == MaxMemberCount {
			decoder.Fail(fmt.Sprintf("member %d has the path %.200q, which is invalid, out of order or past the limit", len(manifest), member.Path))
		}
		if previous, openDirectory = member.Path, parent; member.IsDirectory {
			openDirectory = member.Path
		}
		manifest = append(manifest, member)
	}
	if err := decoder.Finish(); err != nil {
		return nil, errcode.Invalid.Errorf("bundle manifest: %w", err)
	}
	return manifest, nil
}

// Draft is a manifest that is being changed. It maps a path to its member.
type Draft map[string]Member

// NewDraft returns a draft with the members of manifest.
func NewDraft(manifest Manifest) Draft {
	draft := make(Draft, len(manifest))
	for _, member := range manifest {
		draft[member.Path] = member
	}
	return draft
}

// PutMember adds or replaces member and creates its missing parents. It normalizes the path. A file and
// a directory never replace each other.
func (d Draft) PutMember(member Member) error {
	member.Path = norm.NFC.String(member.Path)
	member.Content.IsExecutable = member.Content.IsExecutable && !member.Content.IsSymlink
	if err := validatePath(member.Path); err != nil {
		return err
	}
	existing, exists := d[member.Path]
	if exists && existing.IsDirectory != member.IsDirectory {
		return errcode.Conflict.Errorf("path %.200q in a bundle cannot be both a file and a directory", member.Path)
	}
	if parent := slashpath.GetParent(member.Path); parent != "" && !d[parent].IsDirectory {
		if err := d.PutMember(Member{Path: parent, IsDirectory: true}); err != nil {
			return err
		}
	}
	if !exists && len(d) >= MaxMemberCount {
		return errcode.TooLarge.Errorf("a bundle exceeds the limit of %d members at %.200q", MaxMemberCount, member.Path)
	}
	d[member.Path] = member
	return nil
}

// RemoveSubtree removes the member at path and its descendants.
func (d Draft) RemoveSubtree(path string) {
	for memberPath := range d {
		if slashpath.Contains(path, memberPath) {
			delete(d, memberPath)
		}
	}
}

// BuildManifest returns the members in order.
func (d Draft) BuildManifest() Manifest {
	manifest := make(Manifest, 0, len(d))
	for _, member := range d {
		manifest = append(manifest, member)
	}
	slices.SortFunc(manifest, func(left, right Member) int { return comparePaths(left.Path, right.Path) })
	return manifest
}
