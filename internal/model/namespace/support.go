package namespace

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxForwardedPageSize caps the limit of a forwarded listing.
	maxForwardedPageSize = 2000
	// maxSupportWork bounds the permanodes and operations that one answer reads for its support.
	maxSupportWork = 100_000
)

// Lookup is a query that a device which is catching up forwards to a ready subscriber.
type Lookup struct {
	Path string
	// Children is nil for the entry alone.
	Children *ListOptions
}

// LookupAnswer is the result of a Lookup.
type LookupAnswer struct {
	// Page is nil if the path does not exist.
	Page *Page
	// Support maps each claim that the answer rests on to its timestamp. That includes the deletes and moves of
	// the entries that it omits, so a device with these claims lists no older state of the path.
	Support map[blob.Ref]int64
}

// AnswerLookup answers the lookup of another device. It fails with errcode.TooLarge if the support is too long.
func (n *Namespace) AnswerLookup(ctx context.Context, project claim.ProjectID, lookup Lookup) (answer LookupAnswer, err error) {
	err = n.runQuery(ctx, project, lookup.Path, func(r *resolver, path string) error {
		support := supportCollector{resolver: r, claims: map[blob.Ref]int64{}}
		support.addPath(path)
		found := r.findItem(path)
		if found != nil {
			page, err := support.buildPage(found, lookup.Children)
			if answer.Page = &page; err != nil {
				return err
			}
		}
		if found != nil && !found.isDirectory() {
			for _, suffix := range sqlitefile.ListSuffixes() { // A read of a database looks for them in the local fold.
				support.addName(r.findAncestor(slashpath.GetParent(path)), found.realName+suffix)
			}
		}
		if answer.Support = support.claims; support.isExhausted() {
			return errcode.TooLarge.Errorf("the answer for %.200q rests on more than %d operations", path, maxSupportWork)
		}
		return support.addPurgeLists()
	})
	return answer, err
}

type supportCollector struct {
	*resolver
	claims    map[blob.Ref]int64
	workCount int
}

func (c *supportCollector) isExhausted() bool { return c.workCount > maxSupportWork }

// buildPage returns the page of found, and adds the support of the names that it covers.
func (c *supportCollector) buildPage(found *item, options *ListOptions) (page Page, err error) {
	if options == nil || !found.isDirectory() {
		page.Entry, err = c.buildEntry(found)
		return page, err
	}
	start, err := options.getStart()
	if err != nil {
		return Page{}, err
	}
	start.pageSize = min(start.pageSize, maxForwardedPageSize)
	page, err = c.resolver.buildPage(found, c.scanDirectory(found, start), start.pageSize)
	isCovered := func(name string) bool {
		isAfterPage := page.NextCursor != "" && name > page.Entries[len(page.Entries)-1].RealName
		return name >= start.realName && strings.HasPrefix(name, start.prefix) && !isAfterPage
	}
	parents := listPermanodes(found.members)
	for group := range c.view.ScanChildren(parents, fold.Listed|fold.Deleted, start.realName) {
		if !isCovered(group[0].Name) || c.isExhausted() {
			break
		}
		c.addChildren(group)
	}
	c.addFormerChildren(parents, isCovered)
	return page, err
}

// addPath adds the support of the root, and of each component of path up to the first that is no directory.
func (c *supportCollector) addPath(path string) {
	c.addPermanode(blob.Ref{})
	for parent, rest := c.root, path; rest != ""; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		names := append(listSourceNames(name), name)
		for _, realName := range names {
			c.addName(parent, realName)
		}
		next := c.findAncestor(slashpath.Join(parent.path, name))
		if rest == "" || next == nil || !next.isDirectory() {
			c.addFormerChildren(listPermanodes(parent.members), func(formerName string) bool { return slices.Contains(names, formerName) })
			return
		}
		parent = next
	}
}

func (c *supportCollector) addName(parent *item, name string) {
	c.addChildren(c.view.LookUpChildren(listPermanodes(parent.members), fold.Listed|fold.Deleted, name))
}

func (c *supportCollector) addChildren(children []fold.Child) {
	for _, child := range children {
		c.addPermanode(child.Permanode)
		if !child.HasChildren() || len(c.view.ListHeads(child.Permanode, claim.KeyDirectory)) > 0 {
			continue
		}
		// A deleted directory is listed only for its descendants.
		for group := range c.view.ScanChildren([]blob.Ref{child.Permanode}, fold.Listed, "") {
			c.addChildren(group[:1])
			break
		}
	}
}

// addFormerChildren adds the permanodes that have moved away from a covered name in parents.
func (c *supportCollector) addFormerChildren(parents []blob.Ref, isCovered func(name string) bool) {
	for _, parent := range parents {
		for permanode := range c.view.ScanFormerChildren(parent) {
			wasCovered := false
			for operation := range c.view.ScanHistory(permanode, claim.KeyLocation) {
				location, err := claim.DecodeLocation(operation.Value)
				wasCovered = wasCovered || (err == nil && location.Parent == parent && isCovered(location.Name))
				c.workCount++
			}
			if c.isExhausted() {
				return
			} else if wasCovered {
				c.addPermanode(permanode)
			}
		}
	}
}

func (c *supportCollector) addPermanode(permanode blob.Ref) {
	for operation := range c.view.ScanSupport(permanode) {
		if c.workCount++; c.isExhausted() {
			return
		}
		c.claims[operation.Claim] = operation.Timestamp
	}
}

// addPurgeLists adds the lists that hide versions. A prune hides no listed one.
func (c *supportCollector) addPurgeLists() error {
	for list := range c.view.ListAppliedPurges() {
		if !list.IsPrune {
			c.claims[list.List] = 0
		}
	}
	return c.view.Err()
}

// CheckAnswer returns an error unless the paths in the answer of another device are those that lookup asks for.
func (l Lookup) CheckAnswer(answer LookupAnswer) error {
	if answer.Page == nil {
		return nil
	}
	var err error
	if _, name := slashpath.Split(l.Path); answer.Page.Entry.Path != l.Path || answer.Page.Entry.Name != name {
		err = errors.New("the entry has another path")
	}
	for _, child := range answer.Page.Entries {
		path, pathErr := NormalizePath(child.Path)
		if pathErr != nil || child.Name == "" || strings.Contains(child.Name, "/") || path != slashpath.Join(l.Path, child.Name) {
			err = cmp.Or(err, errors.New("a child has an invalid name"))
		}
	}
	return err
}
