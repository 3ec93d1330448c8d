package fetch

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// beginWritesLocked records that blobs of downloads, and so of the deep trees above them, may be written until the
// call of endWrites, which needs no lock.
func (f *Fetcher) beginWritesLocked(downloads ...*download) (endWrites func()) {
	project := downloads[0].key.project
	var roots []tree.Root
	for downloads = slices.Clone(downloads); len(downloads) > 0; downloads = append(downloads[1:], downloads[0].parents...) {
		roots = append(roots, downloads[0].key.root)
		f.writerCounts[downloads[0].key]++
	}
	return func() {
		f.options.Content.ReportWrittenTrees(project, roots...)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		for _, root := range roots {
			key := treeKey{project, root}
			if f.writerCounts[key]--; f.writerCounts[key] == 0 {
				delete(f.writerCounts, key)
			}
		}
	}
}

// IsWriting reports whether a running download, which may have been aborted, can still store blobs of a tree.
func (f *Fetcher) IsWriting(project claim.ProjectID, root tree.Root) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.writerCounts[treeKey{project, root}] > 0
}
