package namespace

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"math"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// DefaultPageSize is the number of entries in a page if ListOptions.Limit is zero.
	DefaultPageSize = 1000
	// MaxPageSize caps ListOptions.Limit.
	MaxPageSize = 100_000

	initialPageCapacity = 128
)

// position identifies an item in a listing: a real name, and an index into that name's items.
type position struct {
	realName string
	index    int
	// order locates a conflict copy, whose index changes when an earlier one is resolved.
	order copyOrder
	// prefix ends the listing at the first real name without it. It is not part of a cursor.
	prefix string
	// pageSize, if set, is the number of items after which a scan yields only the real name of the next one.
	pageSize int
}

// copyOrder descends along the conflict copies of a name. Equal ranks are those of one claim in several files.
type copyOrder struct {
	precedence fold.Precedence
	permanode  blob.Ref
}

func (i *item) getCopyOrder() copyOrder {
	if i.isDirectory() {
		return copyOrder{precedence: fold.GetLowestPrecedence()}
	}
	return copyOrder{precedence: i.head.Precedence(), permanode: i.members[0].Permanode}
}

// followsItem reports whether conflictCopy is before p in a listing.
func (p position) followsItem(conflictCopy *item) bool {
	if p.index == 0 || conflictCopy.realName != p.realName {
		return false
	}
	other := conflictCopy.getCopyOrder()
	return cmp.Or(other.precedence.Compare(p.order.precedence), other.permanode.Compare(p.order.permanode)) > 0
}

func (p position) encodeCursor() string {
	encoded := codec.AppendBytes(binary.AppendUvarint(nil, uint64(p.index)), p.realName)
	if p.index > 0 {
		encoded = append(fold.AppendPrecedence(encoded, p.order.precedence), p.order.permanode[:]...)
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func decodeCursor(cursor string) (position, error) {
	if cursor == "" {
		return position{}, nil
	}
	encoded, err := base64.RawURLEncoding.DecodeString(cursor)
	decoder := codec.NewDecoder(encoded)
	start := position{index: int(decoder.ReadBounded(math.MaxInt32)), realName: string(decoder.ReadBytes())}
	if start.index > 0 {
		start.order = copyOrder{precedence: fold.ReadPrecedence(decoder), permanode: decoder.ReadRef()}
	}
	if err != nil || decoder.Finish() != nil {
		return position{}, errcode.Invalid.Errorf("cursor %.80q is not the next_cursor of a listing", cursor)
	}
	return start, nil
}

// getStart returns the position of the first item of the page.
func (o ListOptions) getStart() (position, error) {
	start, err := decodeCursor(o.Cursor)
	if err != nil {
		return position{}, err
	}
	if o.Limit < 0 {
		return position{}, errcode.Invalid.Errorf("limit %d is negative", o.Limit)
	}
	if start.prefix = norm.NFC.String(o.Prefix); start.realName < start.prefix {
		start.realName, start.index = start.prefix, 0
	}
	start.pageSize = min(cmp.Or(o.Limit, DefaultPageSize), MaxPageSize)
	return start, nil
}

// GetEntry returns the entry at path.
func (n *Namespace) GetEntry(ctx context.Context, project claim.ProjectID, path string) (entry Entry, err error) {
	if page, isAnswered, err := n.forwardLookup(ctx, project, Lookup{Path: path}); isAnswered {
		return page.Entry, err
	}
	err = n.readItem(ctx, project, path, func(r *resolver, found *item, _ error) error {
		entry, err = r.buildEntry(found)
		return err
	})
	return entry, err
}

// ListEntries returns the entry at path and, if it is a directory, one page of its children. They are
// ordered bytewise by real name, each followed by its conflict copies.
func (n *Namespace) ListEntries(ctx context.Context, project claim.ProjectID, path string, options ListOptions) (page Page, err error) {
	start, err := options.getStart()
	if err != nil {
		return Page{}, err
	}
	limit := start.pageSize
	if options.IsDeleted {
		err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
			page, err = r.listDeleted(path, start, limit)
			return err
		})
		return page, err
	}
	if page, isAnswered, err := n.forwardLookup(ctx, project, Lookup{Path: path, Children: &options}); isAnswered {
		return page, err
	}
	err = n.readItem(ctx, project, path, func(r *resolver, found *item, catchingUpErr error) error {
		if found.isDirectory() && catchingUpErr != nil {
			return catchingUpErr
		}
		page, err = r.buildPage(found, r.scanDirectory(found, start), limit)
		return err
	})
	return page, err
}

func (r *resolver) buildPage(directory *item, children iter.Seq2[int, *item], limit int) (page Page, err error) {
	if page.Entry, err = r.buildEntry(directory); err != nil || !directory.isDirectory() {
		return page, err
	}
	roots := make([]tree.Root, 0, min(limit, initialPageCapacity))
	emptyRoot := tree.GetEmptyRoot()
	for index, child := range children {
		if len(page.Entries) == limit {
			page.NextCursor = position{realName: child.realName, index: index, order: child.getCopyOrder()}.encodeCursor()
			break
		}
		entry, root := r.describeItem(child), emptyRoot
		if !child.isDirectory() {
			root = entry.Content.Root
		}
		if page.Entries == nil {
			page.Entries = make([]Entry, 0, cap(roots))
		}
		page.Entries, roots = append(page.Entries, entry), append(roots, root)
	}
	areComplete, err := r.content.AreComplete(r.project, roots)
	for index, isComplete := range areComplete {
		page.Entries[index].IsComplete = isComplete
	}
	return page, cmp.Or(r.view.Err(), err)
}

// getFirstIndex returns the index from which a scan that starts at p yields the items of realName.
func (p position) getFirstIndex(realName string) int {
	if realName == p.realName {
		return p.index
	}
	return 0
}

// scanDirectory yields the children of a directory from start on, each with its position's index.
func (r *resolver) scanDirectory(directory *item, start position) iter.Seq2[int, *item] {
	return func(yield func(int, *item) bool) {
		itemCount := 0
		for group := range r.view.ScanChildren(directory.listParents(), fold.Listed, start.realName) {
			if !strings.HasPrefix(group[0].Name, start.prefix) {
				return
			}
			if itemCount > 0 && itemCount == start.pageSize {
				yield(0, &item{realName: group[0].Name})
				return
			}
			for index, child := range r.scanGroup(directory, group, min(start.getFirstIndex(group[0].Name), 1)) {
				if start.followsItem(child) {
					continue
				}
				if itemCount++; !yield(index, child) {
					return
				}
			}
		}
	}
}

// Walk calls visit for the entry at path and for its descendants, depth-first in listing order, on one
// snapshot and in bounded memory. visit may return fs.SkipDir for a directory, or fs.SkipAll.
func (n *Namespace) Walk(ctx context.Context, project claim.ProjectID, path string, visit func(Entry) error) error {
	return n.readItem(ctx, project, path, func(r *resolver, found *item, catchingUpErr error) error {
		if found.isDirectory() && catchingUpErr != nil {
			return catchingUpErr
		}
		return ignoreError(r.walkEntries(ctx, found, visit), fs.SkipAll)
	})
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

// walkEntries visits every entry that has a path, and then fails if it had to omit one that has none.
func (r *resolver) walkEntries(ctx context.Context, top *item, visit func(Entry) error) error {
	var depthErr error
	err := r.walkItems(ctx, top, func(next *item) error {
		err := r.visitEntry(next, visit)
		if err == nil && next.hasHiddenChildren() {
			depthErr = newTooDeepError(next.path)
		}
		return err
	})
	return cmp.Or(err, depthErr)
}

func (r *resolver) visitEntry(source *item, visit func(Entry) error) error {
	entry, err := r.buildEntry(source)
	if err != nil {
		return err
	}
	return visit(entry)
}

func (r *resolver) walkItems(ctx context.Context, top *item, visit func(*item) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := visit(top); err != nil || !top.isDirectory() || top.hasHiddenChildren() {
		return ignoreError(err, fs.SkipDir)
	}
	for _, child := range r.scanDirectory(top, position{}) {
		if err := r.walkItems(ctx, child, visit); err != nil {
			return err
		}
	}
	return nil
}
