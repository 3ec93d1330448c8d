package unit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// PlainFile is a file on the disk whose content is known. Path is relative to its future bundle.
type PlainFile struct {
	Path          string
	StatSignature localfs.StatSignature
	Content       claim.Content
}

// Conversion describes a directory with a bundle's name that a folder has so far synced file by file.
type Conversion struct {
	// ProjectPath is where the bundle is to be published. It is empty if the project already has a bundle there.
	ProjectPath string
	// Synced has the recorded descendants, with paths relative to the directory.
	Synced []namespace.Entry
	Files  []PlainFile
	// Unchanged has the stat signatures of the recorded descendants by path, if all of them have their recorded values. Otherwise it is nil.
	Unchanged map[string]localfs.StatSignature
}

// ConversionResult describes the directory as a bundle.
type ConversionResult struct {
	Info    localfs.Info
	Content claim.Content
	// IsUnchanged reports that the disk has the state that Conversion.Synced describes.
	IsUnchanged bool
	// Published is nil unless Content has become a version of the project.
	Published *namespace.Entry
}

// ConvertDirectory reads the directory at a location as a bundle and, if that is requested, publishes it in place of
// the synced files.
func (h *Handler) ConvertDirectory(ctx context.Context, at leaf.Location, conversion Conversion, writer leaf.Writer) (result ConversionResult, err error) {
	directory, synced, err := h.listReplacedEntries(ctx, at, conversion)
	if err != nil {
		return result, err
	}
	plain, err := h.options.Bundles.NewPlainDirectory(ctx, h.options.Project, directory, synced)
	if err != nil {
		return result, err
	}
	scanned, err := h.scanBundle(at, scanOptions{})
	if err != nil {
		return result, err
	}
	cachePath := h.getCachePath(at.Path, scanned.root.Inode)
	members := readCache(cachePath).selectCurrent(scanned)
	for _, file := range conversion.Files {
		if _, isCached := members[file.Path]; !isCached {
			members[file.Path] = cachedMember{signature: file.StatSignature, content: file.Content}
		}
	}
	h.writeCache(cachePath, members.selectCurrent(scanned))
	result.Info, at.Known = scanned.getInfo(), claim.Content{}
	options := leaf.ReadOptions{Expected: result.Info.StatSignature}
	// The first read stores the synced files that this device has evicted, which the synced state is composed of.
	if result.Content, err = h.readBundle(ctx, at, options, writer); err != nil {
		return result, err
	}
	if at.Known, err = bundle.WriteBundle(ctx, writer.(bundle.Writer), plain.Manifest); err == nil {
		result.Content, err = h.readBundle(ctx, at, options, writer)
	}
	if errors.Is(err, errcode.Incomplete) && conversion.ProjectPath != "" && !scanned.hasOnlyEntries(conversion.Unchanged) {
		// The synced state cannot be stored, but the version that replaces it still has to keep its ignored files.
		if result.Content, result.IsUnchanged, err = h.readAsChange(ctx, at, options, writer, plain.Manifest); err != nil || result.IsUnchanged {
			return result, err
		}
	}
	if err != nil && !errors.Is(err, errcode.Incomplete) {
		return result, err
	}
	// A bundle is read in another way than its files were, so the two values can differ although no byte on the disk does.
	if result.IsUnchanged = result.Content == at.Known || scanned.hasOnlyEntries(conversion.Unchanged); conversion.ProjectPath == "" || result.IsUnchanged {
		return result, nil
	}
	published, err := h.options.Bundles.ConvertDirectory(ctx, h.options.Project, writer.(bundle.Writer), plain, result.Content)
	result.Published = &published
	return result, err
}

// readAsChange stores the bundle on the disk as a change of synced, unless it has none.
func (h *Handler) readAsChange(ctx context.Context, at leaf.Location, options leaf.ReadOptions, writer leaf.Writer, synced bundle.Manifest) (value claim.Content, isUnchanged bool, err error) {
	r, err := h.storeMembers(ctx, at, options, writer)
	if err != nil {
		return value, false, err
	}
	previous, _ := h.buildBaseline(r.bundleName, synced) // Without its previous bytes, a refreshed Git index is a change.
	manifest, err := r.buildManifest(previous)
	if isUnchanged = slices.Equal(manifest, synced); err == nil && !isUnchanged {
		value, err = r.storeChange(ctx, manifest, AvailabilityFetchable)
	}
	return value, isUnchanged, err
}

// hasOnlyEntries reports whether the bundle has all of expected, which may be nil, and no other member.
func (s *scan) hasOnlyEntries(expected map[string]localfs.StatSignature) bool {
	foundCount := 0
	for _, next := range s.entries {
		signature, isExpected := expected[next.path]
		if isExpected {
			foundCount++
		}
		if next.role == roleMember && signature != next.signature && (!signature.IsDirectory() || !next.signature.IsDirectory()) {
			return false
		}
	}
	return expected != nil && foundCount == len(expected)
}

// IsStoredImage reports whether image has the bytes of database with sidecar applied. It is false if the store lacks one of the three.
func (h *Handler) IsStoredImage(image, database, sidecar claim.Content) bool {
	directory := sqlitefile.StoredDirectory{"": {StoredReader: h.trees.OpenPartialTree(database.Root)}}
	defer directory.Close()
	for _, suffix := range []string{sqlitefile.SuffixWAL, sqlitefile.SuffixJournal} { // Only the one that fits its header has an effect.
		directory[suffix] = sqlitefile.StoredFile{StoredReader: h.trees.OpenPartialTree(sidecar.Root)}
	}
	expected, err := sqlitefile.OpenImage(directory, "")
	if err != nil {
		return false
	}
	defer expected.Close()
	if expected.Size() != image.Root.Size {
		return false
	}
	actual, expectedDigest, actualDigest := h.trees.OpenPartialTree(image.Root), sha256.New(), sha256.New()
	defer actual.Close()
	_, expectedErr := io.Copy(expectedDigest, expected)
	_, actualErr := io.Copy(actualDigest, actual)
	return expectedErr == nil && actualErr == nil && bytes.Equal(expectedDigest.Sum(nil), actualDigest.Sum(nil))
}

// ListFiles returns the members of a bundle that are not directories, or none if the store lacks its manifest.
func (h *Handler) ListFiles(value claim.Content) bundle.Manifest {
	manifest, _ := h.options.Bundles.ReadManifest(h.options.Project, value.Bundle)
	return slices.DeleteFunc(slices.Clone(manifest), func(member bundle.Member) bool { return member.IsDirectory })
}

// listReplacedEntries returns the project's directory, and conversion.Synced with the descendants that this folder never receives.
func (h *Handler) listReplacedEntries(ctx context.Context, at leaf.Location, conversion Conversion) (namespace.Entry, []namespace.Entry, error) {
	absent := namespace.Entry{Path: conversion.ProjectPath}
	if _, absent.Name = slashpath.Split(absent.Path); absent.Path == "" {
		return absent, conversion.Synced, nil
	}
	directory, listed, err := h.options.Bundles.ListPlainEntries(ctx, h.options.Project, conversion.ProjectPath)
	if errors.Is(err, errcode.NotFound) {
		return absent, conversion.Synced, nil
	}
	isSynced, isSkipped, values, f := map[string]bool{}, map[string]bool{}, map[string]claim.Content{}, h.newFilter(at)
	for _, entry := range conversion.Synced {
		isSynced[entry.Path] = true
	}
	replaced := slices.Clone(conversion.Synced)
	for _, entry := range listed {
		values[entry.Path] = entry.Content
		isSkipped[entry.Path] = isSkipped[slashpath.GetParent(entry.Path)] || f.classifyPath(entry.Path, entry.Type == apitype.TypeDirectory) != roleMember ||
			h.IsStoredSidecar(entry.Path, entry.Content, func(path string) claim.Content { return values[path] })
		if isSkipped[entry.Path] && !isSynced[entry.Path] {
			replaced = append(replaced, entry)
		}
	}
	return directory, replaced, err
}
