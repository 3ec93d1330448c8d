package bundleview

import (
	"context"
	"errors"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// PlainDirectory is one snapshot of a directory that is stored file by file, and is to become a bundle.
type PlainDirectory struct {
	Entry    namespace.Entry
	Manifest bundle.Manifest
	// versions maps the relative path of each file to its claim.
	versions map[string]blob.Ref
}

// ListPlainEntries returns the directory at path and its descendants, conflict copies included, whose paths are relative to it.
func (v *View) ListPlainEntries(ctx context.Context, project claim.ProjectID, path string) (directory namespace.Entry, descendants []namespace.Entry, err error) {
	err = v.namespace.Walk(ctx, project, path, func(entry namespace.Entry) error {
		if directory.Path == "" {
			directory = entry
		} else {
			entry.Path = strings.TrimPrefix(entry.Path, directory.Path+"/")
			descendants = append(descendants, entry)
		}
		return nil
	})
	return directory, descendants, err
}

// NewPlainDirectory returns the snapshot of directory that has descendants, whose paths are relative to it.
func (v *View) NewPlainDirectory(ctx context.Context, project claim.ProjectID, directory namespace.Entry, descendants []namespace.Entry) (*PlainDirectory, error) {
	plain, draft := &PlainDirectory{Entry: directory, versions: map[string]blob.Ref{}}, bundle.Draft{}
	for _, entry := range descendants {
		if entry.Type != apitype.TypeDirectory {
			plain.versions[entry.Path] = entry.Claim
		}
		if err := v.addEntry(ctx, project, draft, entry.Path, entry); err != nil {
			return nil, err
		}
	}
	plain.Manifest = draft.BuildManifest()
	return plain, nil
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
func (v *View) ConvertDirectory(ctx context.Context, project claim.ProjectID, writer bundle.Writer, plain *PlainDirectory, value claim.Content) (namespace.Entry, error) {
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
	return v.saveVersion(ctx, project, converted.Path, value, getBase(converted), nil)
}
