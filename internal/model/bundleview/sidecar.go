package bundleview

import (
	"context"
	"io"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// TreeOpener is the part of the peer's content manager that reads the stored parts of a tree.
type TreeOpener interface {
	OpenPartialTree(root tree.Root) *content.Reader
}

// readStoredHeader returns the leading bytes of value. isKnown is false unless value is a regular file whose start has arrived.
func readStoredHeader(trees TreeOpener, value claim.Content) (header []byte, isKnown bool) {
	if !isRegularFile(value) {
		return nil, false
	}
	reader := trees.OpenPartialTree(value.Root)
	defer reader.Close()
	header, err := io.ReadAll(io.LimitReader(reader, int64(sqlitefile.HeaderSize)))
	return header, err == nil
}

// IsStoredDatabase reports whether value is known to be a SQLite database.
func IsStoredDatabase(trees TreeOpener, value claim.Content) bool {
	if !sqlitefile.IsDatabaseSize(value.Root.Size) {
		return false
	}
	header, _ := readStoredHeader(trees, value)
	return sqlitefile.HasHeader(header)
}

// IsStoredSidecar is sqlitefile.IsSidecar for the stored file value, whose name extends that of sibling. sibling is
// zero if it is absent, and counts as absent until its start has arrived.
func IsStoredSidecar(trees TreeOpener, value, sibling claim.Content) bool {
	header, isKnown := readStoredHeader(trees, value)
	if !sqlitefile.HasSidecarHeader(header) {
		return isKnown && sqlitefile.MayBeSidecar(header) && IsStoredDatabase(trees, sibling)
	}
	siblingHeader, _ := readStoredHeader(trees, sibling)
	return !sibling.IsSymlink && !sibling.IsBundle() && (len(siblingHeader) == 0 || sqlitefile.MayBeDatabase(siblingHeader))
}

// MayBeStoredSidecar is sqlitefile.MayBeWrittenBySQLite for the stored file value, whose name has the suffix of a sidecar file.
func MayBeStoredSidecar(trees TreeOpener, value claim.Content) bool {
	header, isKnown := readStoredHeader(trees, value)
	return isKnown && sqlitefile.MayBeSidecar(header)
}

// MayFormImage reports whether the parts of database and sidecar that have arrived are those of a database and its log or journal.
func MayFormImage(trees TreeOpener, database, sidecar claim.Content) bool {
	return sidecar.Root.Size > 0 && mayStartWith(trees, sidecar, sqlitefile.HasSidecarHeader) &&
		sqlitefile.IsDatabaseSize(database.Root.Size) && mayStartWith(trees, database, sqlitefile.HasHeader)
}

// mayStartWith reports whether value is a regular file whose header isMatch accepts, or has not arrived.
func mayStartWith(trees TreeOpener, value claim.Content, isMatch func(header []byte) bool) bool {
	header, isKnown := readStoredHeader(trees, value)
	return isMatch(header) || (!isKnown && isRegularFile(value))
}

func isRegularFile(value claim.Content) bool {
	return value != claim.Content{} && !value.IsBundle() && !value.IsSymlink
}

// CheckSidecar returns errcode.Conflict if entry is a log or a journal outside a bundle, and a database is listed beside it.
// No save has linked the two, and SQLite corrupts a database with the sidecar file of another version.
func (v *View) CheckSidecar(ctx context.Context, project claim.ProjectID, entry namespace.Entry) error {
	databasePath, hasSuffix := sqlitefile.CutSuffix(entry.Path)
	if !hasSuffix || entry.BundlePath != "" || strings.HasSuffix(entry.Path, sqlitefile.SuffixSharedMemory) || !v.mayHavePages(project, entry) {
		return nil
	}
	if database := v.findListedEntry(ctx, project, databasePath); v.mayBeDatabase(project, database) {
		return NewUnlinkedError(database, entry)
	}
	return nil
}

// NewUnlinkedError returns the error of a read that would have to guess whether sidecar belongs to database.
func NewUnlinkedError(database, sidecar namespace.Entry) error {
	return errcode.Conflict.Errorf(`file %.200q was not saved together with the database %.200q, and may belong to another version; `+
		`delete it or, if it is the right one, "pmesh get" their directory and then this file into it, and "pmesh put" the database`, sidecar.Path, database.Path)
}

// removeOutdatedSidecars removes from draft the unchanged sidecar files of each database of previous that it replaces.
func removeOutdatedSidecars(trees TreeOpener, previous bundle.Manifest, draft bundle.Draft) {
	for _, sidecar := range previous {
		databasePath, hasSuffix := sqlitefile.CutSuffix(sidecar.Path)
		if !hasSuffix || draft[sidecar.Path] != sidecar {
			continue
		}
		replaced, _ := previous.FindMember(databasePath)
		database, isPresent := draft[databasePath]
		if isPresent && database.Content.Root != replaced.Content.Root && IsStoredDatabase(trees, replaced.Content) && IsStoredSidecar(trees, sidecar.Content, replaced.Content) {
			delete(draft, sidecar.Path)
		}
	}
}
