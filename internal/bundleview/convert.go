package bundleview

import (
	"context"
	"errors"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/bundle"
	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/content"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/namespace"
	"github.com/permanode-mesh/pmesh/internal/slashpath"
)

// ErrHasMetadata means that a directory stays plain, because members of a bundle cannot keep tags or attributes.
var ErrHasMetadata = errors.New("it is stored as a plain directory, because entries in it have tags or attributes")

// PlainDirectory is one snapshot of a directory that is stored file by file, and is to become a bundle.
type PlainDirectory struct {
	Entry    namespace.Entry
	Manifest bundle.Manifest
	// versions maps the relative path of each file to its claim.
	versions map[string]blob.Ref
}

// ReadPlainDirectory returns the descendants of the directory at path, conflict copies included.
func (v *View) ReadPlainDirectory(ctx context.Context, project claim.ProjectID, path string) (*PlainDirectory, error) {
	plain, draft := &PlainDirectory{versions: map[string]blob.Ref{}}, bundle.Draft{}
	err := v.namespace.Walk(ctx, project, path, func(entry namespace.Entry) error {
		if plain.Entry.Path == "" {
			plain.Entry = entry
			return nil
		}
		if len(entry.Tags)+len(entry.Attributes) > 0 {
			return ErrHasMetadata
		}
		memberPath := strings.TrimPrefix(entry.Path, plain.Entry.Path+"/")
		if entry.Type != apitype.TypeDirectory {
			plain.versions[memberPath] = entry.Claim
		}
		return v.addEntry(ctx, project, draft, memberPath, entry)
	})
	plain.Manifest = draft.BuildManifest()
	return plain, err
}

// addEntry adds entry to draft at path, and its members if it is a bundle.
func (v *View) addEntry(ctx context.Context, project claim.ProjectID, draft bundle.Draft, path string, entry namespace.Entry) error {
	if !IsDirectory(entry) {
		return draft.PutMember(bundle.Member{Path: path, Content: entry.Content})
	}
	err := draft.PutMember(bundle.Member{Path: path, IsDirectory: true})
	var nested bundle.Manifest
	if entry.Content.IsBundle() && err == nil {
		nested, err = v.fetchManifest(ctx, project, entry, 0)
	}
	for index := 0; index < len(nested) && err == nil; index++ {
		member := nested[index]
		member.Path = slashpath.Join(path, member.Path)
		err = draft.PutMember(member)
	}
	return err
}

// ConvertDirectory saves value, which writer has stored, as the bundle that replaces plain. The snapshot
// first becomes a version of its own if its files are on this device, so that it can be restored.
//
// A directory converts only together with such a save. A conversion on its own would be a version that
// nobody saved, and could arrive after another device has edited or deleted its own conversion.
func (v *View) ConvertDirectory(ctx context.Context, project claim.ProjectID, writer *content.Writer, plain *PlainDirectory, value claim.Content) (namespace.Entry, error) {
	first, err := bundle.WriteBundle(ctx, writer, plain.Manifest)
	if errors.Is(err, errcode.Incomplete) || len(plain.Manifest) == 0 {
		first = value
	} else if err != nil {
		return namespace.Entry{}, err
	}
	converted, err := v.commitItem(ctx, project, func(batch *namespace.Batch) error {
		return batch.AddConversion(ctx, plain.Entry, plain.versions, first)
	})
	if err != nil || first == value {
		return converted, err
	}
	return v.saveVersion(ctx, project, converted.Path, value, getBase(converted))
}
