// Package blob defines refs, the SHA-256 addresses of immutable byte strings.
package blob

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	// RefSize is the length of a ref in bytes.
	RefSize = sha256.Size
	// MaxSize is the maximum length of a blob in bytes.
	MaxSize = 16 << 20
)

// Ref is the SHA-256 digest of a blob. The zero value means "no blob".
type Ref [RefSize]byte

// ComputeRef returns the ref of data.
func ComputeRef(data []byte) Ref { return sha256.Sum256(data) }

func computeRefsSerially(blobs [][]byte) []Ref {
	refs := make([]Ref, len(blobs))
	for index, data := range blobs {
		refs[index] = ComputeRef(data)
	}
	return refs
}

// CountMatching returns the length of the common prefix of actual and expected, which is at least as long.
func CountMatching(actual, expected []Ref) int {
	for index, ref := range actual {
		if ref != expected[index] {
			return index
		}
	}
	return len(actual)
}

// ParseRef parses 64 hexadecimal digits in either letter case, ignoring surrounding white space.
func ParseRef(text string) (Ref, error) {
	decoded, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(decoded) != RefSize {
		return Ref{}, errcode.Invalid.Errorf("ref %.80q is not %d hexadecimal digits", text, 2*RefSize)
	}
	return Ref(decoded), nil
}

// String returns the ref as lowercase hexadecimal digits.
func (r Ref) String() string {
	var digits [2 * RefSize]byte
	hex.Encode(digits[:], r[:])
	return string(digits[:])
}

// IsZero reports whether r is the zero value.
func (r Ref) IsZero() bool { return r == Ref{} }

// Compare orders refs bytewise.
func (r Ref) Compare(other Ref) int { return bytes.Compare(r[:], other[:]) }

// MarshalText implements encoding.TextMarshaler.
func (r Ref) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, r[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Ref) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRef(string(text))
	return err
}
