package claim

import (
	"fmt"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Key names one register of a permanode.
type Key string

// The register keys of files and directories. A prefix is followed by the tag or attribute name.
const (
	KeyLocation        Key = "location"
	KeyContent         Key = "content"
	KeyMovedContent    Key = "moved_content"
	KeyMerge           Key = "merge"
	KeyDirectory       Key = "directory"
	KeyPrefixTag       Key = "tag:"
	KeyPrefixAttribute Key = "attribute:"
)

// HasContentValue reports whether the values of the register are encoded Content values.
func (k Key) HasContentValue() bool { return k == KeyContent || k == KeyMovedContent || k == KeyMerge }

// Location is the value of a KeyLocation register. The zero Parent is the project's root directory.
type Location struct {
	Parent blob.Ref
	Name   string
}

// Encode returns the register value.
func (l Location) Encode() []byte { return append(l.Parent[:], l.Name...) }

// DecodeLocation decodes a register value. It checks the name at the byte level only, because
// Unicode tables differ between versions and every peer must reach the same verdict.
func DecodeLocation(value []byte) (Location, error) {
	decoder := codec.NewDecoder(value)
	location := Location{Parent: decoder.ReadRef(), Name: string(decoder.ReadFixed(decoder.Len()))}
	if name := location.Name; name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		decoder.Fail(fmt.Sprintf("invalid name %.80q", name))
	}
	return location, decoder.Finish()
}
