package namespace

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// errDirectoryMoved makes a BoundBatch lock the new paths and plan again.
var errDirectoryMoved = errors.New("a directory moved before its lock was granted")

// BoundFile is a put whose directory is named by its permanode, so it follows each move that precedes its commit.
type BoundFile struct {
	// Directory is zero for the root.
	Directory blob.Ref
	Name      string
	Content   claim.Content
	// Replaces is the ref of the only different content that the put may replace.
	Replaces blob.Ref
	// HasSidecars marks a database that is saved with its sidecar files. It may replace an image that was made from equal bytes.
	HasSidecars bool
}

// OccupiedError refuses a BoundFile whose path has different content. Its class is errcode.Conflict.
type OccupiedError struct {
	Path string
	Ref  blob.Ref
}

func (e *OccupiedError) Error() string {
	return fmt.Sprintf("path %.200q already has different content", e.Path)
}
func (e *OccupiedError) Unwrap() error { return errcode.Conflict }

// BoundBatch saves BoundFiles in one commit. It is for one goroutine.
type BoundBatch struct {
	namespace *Namespace
	project   claim.ProjectID
	writer    *content.Writer
}

// NewBoundBatch starts a batch. The caller stores content, calls Commit, and always calls Close.
func (n *Namespace) NewBoundBatch(ctx context.Context, project claim.ProjectID) (*BoundBatch, error) {
	if _, err := n.admitCatchUpWrite(ctx, project); err != nil {
		return nil, err
	}
	return &BoundBatch{namespace: n, project: project, writer: n.options.Content.NewWriter(project)}, nil
}

// WriteContent stores the bytes of source for Commit.
func (b *BoundBatch) WriteContent(ctx context.Context, source io.Reader) (tree.Root, error) {
	return b.writer.WriteFile(ctx, source)
}

// AdoptContent verifies a stored tree and holds it for Commit.
func (b *BoundBatch) AdoptContent(ctx context.Context, root tree.Root) error {
	return b.writer.AdoptTree(ctx, root)
}

// Close releases the content that Commit has not referenced.
func (b *BoundBatch) Close() { b.writer.Close() }

// Commit saves files, whose content the batch has stored, and returns a result for each. It confirms an unchanged
// file without a new version, so each put survives a concurrent delete or purge and the revert of another device, and
// displaces no concurrent edit.
func (b *BoundBatch) Commit(ctx context.Context, files []BoundFile) ([]ItemResult, error) {
	if err := b.writer.Flush(ctx); err != nil {
		return nil, err
	}
	for {
		if results, err := b.tryCommit(ctx, files); !errors.Is(err, errDirectoryMoved) {
			return results, err
		}
	}
}

func (b *BoundBatch) tryCommit(ctx context.Context, files []BoundFile) (results []ItemResult, err error) {
	n := b.namespace
	options := commandOptions{timestamp: n.options.Now().UnixNano()}
	if options.isCatchingUp, err = n.admitCatchUpWrite(ctx, b.project); err != nil {
		return nil, err
	}
	paths, entries, results := make([]string, len(files)), make([]*Entry, len(files)), make([]ItemResult, len(files))
	err = n.readSnapshot(b.project, func(r *resolver) error {
		for index, file := range files {
			paths[index], _ = r.locateBoundFile(file)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	_, err = n.runLocked(ctx, b.project, paths, options, func(p *plan) error {
		for index, file := range files {
			path, err := p.locateBoundFile(file)
			if results[index] = (ItemResult{Index: index, Path: path, Err: err}); path != paths[index] {
				return errDirectoryMoved
			}
		}
		for index, file := range files {
			if results[index].Err == nil {
				var saved outcome
				saved, results[index].Err = p.putBoundFile(paths[index], file)
				entries[index], results[index].IsUnchanged = saved.entry, saved.isUnchanged
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var unchanged []Entry
	for index, entry := range entries {
		if entry != nil {
			if results[index].Entry = *entry; results[index].IsUnchanged {
				unchanged = append(unchanged, *entry)
			}
		}
	}
	return results, n.options.Retention.RetainSaved(ctx, b.project, unchanged)
}

// locateBoundFile returns the path of file, which is its last path if the error is set.
func (r *resolver) locateBoundFile(file BoundFile) (string, error) {
	directory, isListed := r.view.GetPath(file.Directory)
	directory = r.findDirectoryPath(directory)
	switch path := slashpath.Join(directory, file.Name); {
	case !isListed:
		return path, errcode.NotFound.Errorf("directory %.200q was deleted or moved to another project", directory)
	case directory == "" && !file.Directory.IsZero():
		return path, errcode.TooLarge.Errorf("the directory of %.200q is below the limit of %d path components", file.Name, MaxPathComponents)
	default:
		return path, nil
	}
}

func (p *plan) putBoundFile(path string, file BoundFile) (outcome, error) {
	if _, err := NormalizePath(path); err != nil {
		return outcome{}, err
	}
	current, err := p.findPutTarget(path)
	if err != nil {
		return outcome{}, err
	}
	if current != nil {
		listed := current.head.Content()
		isOwnImage := file.HasSidecars && isImageSource(file.Content, &current.head)
		if listed.Root.Ref != file.Replaces && !isOwnImage && (listed.Root != file.Content.Root || listed.IsSymlink != file.Content.IsSymlink) {
			return outcome{}, &OccupiedError{Path: path, Ref: listed.Root.Ref}
		}
		// While catching up, a claim that has not arrived yet may have superseded the listed version.
		if listed == file.Content && !p.isCatchingUp {
			return outcome{entry: p.confirmUpload(current), isUnchanged: true}, nil
		}
	}
	entry, err := p.putFile(path, current, file.Content.Encode(), getBase(current), Entry{})
	return outcome{entry: entry}, err
}

// Locator looks entries up in one snapshot.
type Locator struct{ resolver *resolver }

// ReadLocator calls read with the current snapshot, also while the project is catching up.
func (n *Namespace) ReadLocator(project claim.ProjectID, read func(Locator)) error {
	return n.readSnapshot(project, func(r *resolver) error {
		read(Locator{r})
		return nil
	})
}

// GetPath returns the path of permanode under its real name, or its last path if it is deleted.
// isKnown is false if no claim gives it a location, or if it is too deep for a path.
func (l Locator) GetPath(permanode blob.Ref) (path string, isKnown bool) {
	path, isListed := l.resolver.findListedPath(permanode)
	if child := l.resolver.view.GetChild(permanode); isListed && !child.IsFile() {
		path = l.resolver.findDirectoryPath(path)
	}
	return path, path != "" || permanode.IsZero()
}

// FindEntry returns the entry at a normalized path. It does not determine Entry.IsComplete.
func (l Locator) FindEntry(path string) (entry Entry, isListed bool) {
	found := l.resolver.findItem(path)
	if found == nil {
		return Entry{}, false
	}
	return l.resolver.describeItem(found), true
}
