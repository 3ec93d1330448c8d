package namespace

import (
	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

// A synced folder publishes what may be a partial copy of a plain library as a new bundle, whose real name is derived
// from that of the library. The fold sees no conflict in that, so an attribute lets a scan find the bundle.

const partialCopyAttribute = "partial-copy"

// findCopiedLibrary returns the entry from whose name that of the sibling at path is derived, or nil.
func (r *resolver) findCopiedLibrary(path string) *item {
	parentPath, name := slashpath.Split(path)
	if source, isDerived := fold.ParseConflictName(name); isDerived && source != "" {
		return r.findItem(slashpath.Join(parentPath, source))
	}
	return nil
}

// markPartialCopy returns template with partialCopyAttribute if change creates such a bundle.
func (r *resolver) markPartialCopy(change Change) Entry {
	template := change.Template
	if !change.Content.IsBundle() || !change.Base.IsNone || len(template.Attributes) > 0 {
		return template
	}
	if library := r.findCopiedLibrary(change.Path); library != nil && library.isDirectory() {
		template.Attributes = map[string]string{partialCopyAttribute: "true"}
	}
	return template
}

// reportPartialCopies reports each such bundle until it or its library is renamed or deleted.
func (s *conflictScan) reportPartialCopies() error {
	for permanode := range s.view.SearchMetadata(claim.KeyPrefixAttribute+partialCopyAttribute, nil) {
		path, isListed := s.findListedPath(permanode)
		listed, library := s.findItem(path), s.findCopiedLibrary(path)
		if !isListed || listed == nil || library == nil || !s.startExamination(apitype.ConflictPartialCopy, path) {
			continue
		}
		if err := s.reportItem(listed, Conflict{Kind: apitype.ConflictPartialCopy, OtherProject: s.project, OtherPath: library.path}); err != nil {
			return err
		}
	}
	return nil
}
