package bundleview

import (
	"io"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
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
	if value == (claim.Content{}) || value.IsBundle() || value.IsSymlink {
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
