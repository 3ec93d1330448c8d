package namespace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// OnDemandTimeout is how long a read without OpenOptions.Wait waits for content that nothing but
// a read fetches: that of a followed project or an evicted file.
const OnDemandTimeout = 30 * time.Second

// OpenFile opens a version of the file at path. The error is errcode.Incomplete if its tree is not
// complete in time and no other version was allowed. The caller closes the file.
func (n *Namespace) OpenFile(ctx context.Context, project claim.ProjectID, path string, options OpenOptions) (*File, error) {
	var entry Entry
	var err error
	if options.Version.IsZero() {
		entry, err = n.GetEntry(ctx, project, path)
	} else {
		entry, err = n.GetVersion(ctx, project, path, options.Version)
	}
	if err != nil {
		return nil, err
	}
	options.AllowPrevious = options.AllowPrevious && options.Version.IsZero()
	return n.OpenEntry(ctx, project, entry, options)
}

// OpenEntry is OpenFile for the version that entry describes. It ignores options.Version.
func (n *Namespace) OpenEntry(ctx context.Context, project claim.ProjectID, entry Entry, options OpenOptions) (*File, error) {
	if entry.Type == apitype.TypeDirectory {
		return nil, newIsDirectoryError(entry.Path)
	}
	file, err := n.openTree(project, entry)
	if !errors.Is(err, errcode.Incomplete) {
		return file, err
	}
	isOnDemand, err := n.options.Retention.IsOnDemand(project, entry.Claim, entry.Content.Root)
	switch {
	case err != nil:
		return nil, err
	case !isOnDemand || entry.Content.IsUnsupported:
	case options.AllowPartial && !entry.IsMerged:
		entry.IsComplete = false
		return &File{Reader: n.options.Content.OpenIncompleteTree(project, entry.Content.Root), Entry: entry}, nil
	case options.WaitOnDemand != nil:
		options.WaitOnDemand(ctx, entry, options.AllowPrevious && n.hasPrevious(project, entry))
		if file, err := n.openTree(project, entry); !errors.Is(err, errcode.Incomplete) {
			return file, err
		}
		options.Wait = time.Nanosecond
	}
	if err = n.fetchTree(ctx, project, entry, options.Wait); err == nil {
		return n.openTree(project, entry)
	}
	if options.AllowPrevious && (errors.Is(err, errcode.Incomplete) || errors.Is(err, errcode.DiskFull)) {
		return n.openPrevious(project, entry)
	}
	return nil, err
}

func newIsDirectoryError(path string) error {
	return errcode.Conflict.Errorf("path %.200q is a directory", path)
}

func (n *Namespace) openTree(project claim.ProjectID, entry Entry) (*File, error) {
	reader, err := n.options.Content.OpenTree(project, entry.Content.Root)
	if err != nil {
		return nil, err
	}
	entry.IsComplete = true
	return &File{Reader: reader, Entry: entry}, nil
}

// fetchTree gives an incomplete tree the priority of a reader, and waits for it up to timeout.
func (n *Namespace) fetchTree(ctx context.Context, project claim.ProjectID, entry Entry, timeout time.Duration) error {
	if entry.Content.IsUnsupported {
		return errcode.Incomplete.Errorf("the content of %.200q was %w; upgrade this device", entry.Path, claim.ErrLaterVersion)
	}
	isOnDemand, err := n.options.Retention.IsOnDemand(project, entry.Claim, entry.Content.Root)
	if err != nil {
		return err
	}
	if timeout == 0 && isOnDemand {
		timeout = OnDemandTimeout
	}
	if entry.IsMerged && n.options.RequestMergeResult != nil {
		n.options.RequestMergeResult(project, entry.Permanode, entry.Claim)
	}
	fetchContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := n.options.Syncer.FetchTree(fetchContext, project, entry.Content.Root); err == nil || fetchContext.Err() == nil {
		return err
	}
	return cmp.Or(ctx.Err(), n.options.Retention.NewIncompleteError(project, entry.Claim, entry.Content.Root, fmt.Sprintf("the content of %.200q", entry.Path)))
}

func (n *Namespace) hasPrevious(project claim.ProjectID, entry Entry) bool {
	file, err := n.openPrevious(project, entry)
	return err == nil && file.Close() == nil
}

// openPrevious opens the newest complete version that entry has replaced, directly or not. It never returns a deleted file.
func (n *Namespace) openPrevious(project claim.ProjectID, entry Entry) (file *File, err error) {
	err = n.readSnapshot(project, func(r *resolver) error {
		_, group := r.findGroup(slashpath.Join(slashpath.GetParent(entry.Path), entry.RealName))
		_, files := partitionChildren(group)
		currentClaim := entry.Claim
		for _, candidate := range r.listReplacedRevisions(files, entry) {
			entry.setVersion(&candidate.Head)
			entry.VersionOwner = candidate.owner.Permanode
			if file, err = n.openTree(project, entry); err == nil {
				file.IsPrevious = candidate.Claim != currentClaim
			}
			if !errors.Is(err, errcode.Incomplete) {
				return err
			}
		}
		return errcode.Incomplete.Errorf("the content of %.200q is incomplete on this peer, and so is every previous version", entry.Path)
	})
	return file, err
}

// listReplacedRevisions returns the version of entry in files, those that it has replaced and their merges, newest first.
func (r *resolver) listReplacedRevisions(files []fold.Child, entry Entry) (revisions []revision) {
	for index, file := range files {
		head, _ := r.view.GetVersion(file.Permanode, entry.Claim)
		if head.Value == nil || head.Content().Root != entry.Content.Root {
			continue
		}
		operations := r.indexOperations(file.Permanode, claim.KeyMovedContent, claim.KeyContent)
		replaced := fold.ComputeClosure(fold.ListClaims(head), func(claimRef blob.Ref) []blob.Ref {
			return slices.Concat(operations[claimRef].Supersedes, operations[claimRef].Repeats)
		})
		for _, next := range r.listRevisions(files[index : index+1]) {
			if next.Value != nil && !slices.ContainsFunc(fold.ListClaims(next.Head), func(claimRef blob.Ref) bool { return !replaced.Contains(claimRef) }) {
				revisions = append(revisions, next)
			}
		}
	}
	slices.SortStableFunc(revisions, func(a, b revision) int { return compareRevisions(&b, &a) })
	return revisions
}
