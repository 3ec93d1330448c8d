package namespace

import (
	"sync"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Snapshot is the state of a project at the start of a request. It supplies the default bases of all of the
// request's batches, so a version that arrives later survives. Its lookups are for one goroutine.
type Snapshot struct {
	resolver *resolver
	// writtenClaims has the refs of the claims that the request has saved.
	writtenClaims sync.Map
}

// OpenSnapshot returns the present state of project. The caller closes it.
func (n *Namespace) OpenSnapshot(project claim.ProjectID) *Snapshot {
	return &Snapshot{resolver: n.newResolver(project, n.options.Fold.OpenView(project))}
}

// Close releases the snapshot.
func (s *Snapshot) Close() {
	_ = s.resolver.view.Close() // Each lookup has returned the index error.
}

// FindEntry returns the entry at a normalized path, or the zero entry. It does not determine Entry.IsComplete.
func (s *Snapshot) FindEntry(path string) (Entry, error) {
	entry, _ := Locator{s.resolver}.FindEntry(path)
	return entry, s.resolver.view.Err()
}

// findBase returns the default base of a put at a normalized path.
func (s *Snapshot) findBase(path string) (Base, error) {
	current := s.resolver.findItem(path)
	if current != nil && current.isDirectory() {
		current = nil
	}
	return getBase(current), s.resolver.view.Err()
}

func (s *Snapshot) isOwnWrite(current *item) bool {
	_, isWritten := s.writtenClaims.Load(current.head.Claim)
	return isWritten
}
