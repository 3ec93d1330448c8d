// Package fold maintains the value of every permanode as claims arrive, in any order.
//
// All state is in Pebble, and every value that a View returns is a function of the set of applied
// claims. Applying a claim costs O(operations x path depth + superseded refs) and reads no history.
// A batch also reads all content heads of each changed file that has several of them and a merge record.
// docs/claims.md has the rules, and keys.go the index layout.
package fold

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Fold is the folded state of all projects.
type Fold struct {
	db        *pebble.DB
	contended permanodeFilter

	// mutex guards the fields below, which reads do not use.
	mutex       sync.Mutex
	filter      keyFilter
	cache       *rowCache
	valueBuffer [1024]byte
	// buffers lasts until the next garbage collection, so an idle peer has none.
	buffers weak.Pointer[rowBuffers]
}

// New returns the fold that is stored in db.
func New(db *pebble.DB) *Fold {
	return &Fold{db: db, cache: newRowCache(), filter: keyFilter{hasher: keyHasher{maphash.MakeSeed(), maphash.MakeSeed()}}}
}

// MovedCycleRoots maps a claim to the permanodes that it makes or ceases to make the root of a cycle.
// Their paths change even if the claim has no operation on them.
type MovedCycleRoots map[blob.Ref][]blob.Ref

// Apply adds the effect of claims to batch, which it does not read. A claim that was already applied
// has no effect. Before the next call, the caller commits or discards the batch and passes finish the error
// that prevented the commit, or nil.
func (f *Fold) Apply(batch *pebble.Batch, claims []*claim.Claim) (movedCycleRoots MovedCycleRoots, finish func(commitErr error), err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	claimsByProject := map[claim.ProjectID][]*claim.Claim{}
	for _, c := range claims {
		claimsByProject[c.Project] = append(claimsByProject[c.Project], c)
	}
	movedCycleRoots = MovedCycleRoots{}
	for project, projectClaims := range claimsByProject {
		if err := f.applyClaims(batch, project, projectClaims, movedCycleRoots); err != nil {
			f.cache = newRowCache()
			return nil, nil, fmt.Errorf("fold %d claims of project %s: %w", len(projectClaims), project, err)
		}
	}
	return movedCycleRoots, f.finishCommit, nil
}

func (f *Fold) finishCommit(commitErr error) {
	if commitErr != nil {
		f.discardCache()
	}
}

func (f *Fold) discardCache() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cache = newRowCache()
}

// OpenView returns a snapshot of the project. The caller closes it.
func (f *Fold) OpenView(project claim.ProjectID) *View {
	return &View{reader: reader{source: f.db.NewSnapshot(), project: project}}
}

// Read calls read with a snapshot of the project. An index error takes precedence over the error of
// read, which may be a consequence of it.
func (f *Fold) Read(project claim.ProjectID, read func(*View) error) (err error) {
	view := f.OpenView(project)
	defer func() { err = cmp.Or(view.Close(), err) }()
	return read(view)
}

// IsCurrent reports whether root is a listed version of permanode. It reads all of them.
func (f *Fold) IsCurrent(project claim.ProjectID, permanode blob.Ref, root tree.Root) (bool, error) {
	return f.searchVersions(project, permanode, root, math.MaxInt)
}

// MayBeCurrent is IsCurrent at the cost of one lookup. It is true for every root of a file with many
// versions, of which shuffled delivery can list thousands for a moment.
func (f *Fold) MayBeCurrent(project claim.ProjectID, permanode blob.Ref, root tree.Root) (bool, error) {
	return f.searchVersions(project, permanode, root, maxInlineHeads)
}

func (f *Fold) searchVersions(project claim.ProjectID, permanode blob.Ref, root tree.Root, limit int) (mayBeListed bool, err error) {
	err = f.Read(project, func(view *View) error {
		versions := view.ListGreatestVersions(permanode, limit)
		mayBeListed = len(versions) == limit || slices.ContainsFunc(versions, func(head Head) bool { return head.Content().Root == root })
		return nil
	})
	return mayBeListed, err
}

// GetPath returns the path of permanode under its real name. A deleted permanode has its last path,
// and one that is unknown or below MaxDepth the empty path.
func (f *Fold) GetPath(project claim.ProjectID, permanode blob.Ref) (path string, isListed bool, err error) {
	err = f.Read(project, func(view *View) error {
		path, isListed = view.GetPath(permanode)
		return nil
	})
	return path, isListed, err
}

// GetAnchor returns the anchor blob of a permanode that a claim of any project created, or an error
// of class errcode.NotFound.
func (f *Fold) GetAnchor(permanode blob.Ref) ([]byte, error) {
	index := reader{source: f.db}
	var anchor []byte
	for projectPrefix := range index.scanRows([]byte{tableProjects}, nil) {
		copy(index.project[:], projectPrefix)
		if n := index.readNode(permanode); n.nonce != nil {
			anchor = claim.EncodePermanode(claim.Nonce(n.nonce))
			break
		}
	}
	if err := index.closeIterators(); err != nil {
		return nil, fmt.Errorf("look up permanode %s: %w", permanode, err)
	}
	if anchor == nil {
		return nil, errcode.NotFound.Errorf("permanode %s is not known", permanode)
	}
	return anchor, nil
}
