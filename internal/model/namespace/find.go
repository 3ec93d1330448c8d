package namespace

import (
	"bytes"
	"cmp"
	"context"
	"io/fs"
	"iter"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxWalkedItems is the size up to which a subtree is walked instead of filtered from a project-wide index.
	maxWalkedItems = 1000
	// maxCountedCandidates bounds the work of choosing between indexes and a walk.
	maxCountedCandidates = 10 * maxWalkedItems
)

// matcher is a validated Query.
type matcher struct {
	Query
	// pattern is empty for a substring search. literal is a substring of every matching name.
	pattern string
	literal []byte
	// name is the normalized Name.
	name []byte
	// text is set once the query has its snapshot.
	text *wordMatcher
	// metadata has the required registers. A nil value accepts every value.
	metadata map[claim.Key][]byte
	// needsFile is set if the query has a size, time or author field.
	needsFile bool
}

// Find calls visit for each entry that matches query, until visit returns an error or fs.SkipAll. In a search
// of a whole project by Text alone, the entries that only inherit one of the words come last.
func (n *Namespace) Find(ctx context.Context, project claim.ProjectID, query Query, visit func(Entry) error) error {
	return n.runSearch(ctx, project, query, func(s *search) error {
		return s.visitMatches(ctx, func(found *item) error {
			entry, err := s.resolver.buildEntry(found)
			if err != nil {
				return err
			}
			return visit(entry)
		})
	})
}

// search is a query with its snapshot.
type search struct {
	*matcher
	resolver *resolver
	top      *item
}

func (n *Namespace) runSearch(ctx context.Context, project claim.ProjectID, query Query, run func(*search) error) error {
	m, err := newMatcher(query)
	if err != nil {
		return err
	}
	return n.runQuery(ctx, project, query.Path, func(r *resolver, topPath string) error {
		top, err := r.requireItem(topPath)
		if err != nil {
			return err
		}
		m.text = r.newWordMatcher(query.Text)
		return run(&search{matcher: m, resolver: r, top: top})
	})
}

// filterMatches returns a visitor of candidates that passes those that match to visit.
func (s *search) filterMatches(visit func(*item) error) func(*item) error {
	return func(candidate *item) error {
		isOwnTop := candidate.path == s.top.path && s.top.isDirectory() && !s.mayMatchRoot(candidate)
		if isOwnTop || !slashpath.Contains(s.top.path, candidate.path) || !s.matchItem(candidate) {
			return nil
		}
		if entry := s.resolver.describeItem(candidate); !s.matchMetadata(&entry) || !s.text.matchEntry(&entry) {
			return s.resolver.view.Err()
		}
		return visit(candidate)
	}
}

func (s *search) visitMatches(ctx context.Context, visit func(*item) error) error {
	r, visitCandidate := s.resolver, s.filterMatches(visit)
	candidates := s.selectCandidates(ctx, r, s.top)
	if candidates == nil {
		return r.walkItems(ctx, s.top, visitCandidate)
	}
	if err := visitCandidate(r.root); err != nil {
		return err
	}
	return cmp.Or(r.visitPermanodes(ctx, candidates, visitCandidate), ctx.Err())
}

func newMatcher(query Query) (m *matcher, err error) {
	if !slices.Contains([]apitype.EntryType{"", apitype.TypeFile, apitype.TypeDirectory, apitype.TypeSymlink}, query.Type) {
		return nil, errcode.Invalid.Errorf("type %.80q is not file, directory or symlink", query.Type)
	}
	name := fold.NormalizeSearchText(query.Name)
	if size := max(len(name), len(query.Text)); size > MaxNameSize {
		return nil, errcode.TooLarge.Errorf("name pattern or text of %d bytes exceeds the limit of %d bytes", size, MaxNameSize)
	}
	m = &matcher{Query: query, name: []byte(name), literal: []byte(name)}
	// A malformed pattern is a plain substring.
	if _, err := path.Match(name, ""); err == nil && strings.ContainsAny(name, "*?[") {
		m.pattern, m.literal = name, []byte(findLiteral(name))
	}
	m.needsFile = query.MinSize != nil || query.MaxSize != nil || !query.ModifiedAfter.IsZero() || !query.ModifiedBefore.IsZero() ||
		query.Author != claim.DeviceID{}
	m.metadata, err = MetadataUpdate{AddTags: query.Tags, Attributes: query.Attributes}.listValues()
	return m, err
}

// findLiteral returns the longest run of plain characters before the first class or escape of pattern.
func findLiteral(pattern string) (longest string) {
	if index := strings.IndexAny(pattern, `[\`); index >= 0 {
		pattern = pattern[:index]
	}
	for run := range strings.FieldsFuncSeq(pattern, func(character rune) bool { return character == '*' || character == '?' }) {
		if len(run) > len(longest) {
			longest = run
		}
	}
	return longest
}

// selectCandidates returns the result of searchIndex, or nil if a walk of top is likely to cost less.
func (m *matcher) selectCandidates(ctx context.Context, r *resolver, top *item) iter.Seq[blob.Ref] {
	words := m.text.listMissingWords(top.path)
	isSelective := m.Name != "" || len(words) > 0 || len(m.metadata) > 0 || m.needsFile || m.Type == apitype.TypeDirectory || m.Type == apitype.TypeSymlink
	switch {
	case !isSelective || (len(words) == 0 || top.path != "") && r.isSmallSubtree(ctx, top):
		return nil
	case top.path == "":
		return m.searchIndex(ctx, r, words)
	}
	candidates, isComplete := collectAtMost(m.searchIndex(ctx, r, words), maxCountedCandidates)
	if !isComplete {
		return nil // Most of them may be outside top.
	}
	return slices.Values(candidates)
}

func collectAtMost(permanodes iter.Seq[blob.Ref], limit int) (collected []blob.Ref, isComplete bool) {
	for permanode := range permanodes {
		if len(collected) == limit {
			return collected, false
		}
		collected = append(collected, permanode)
	}
	return collected, true
}

func (r *resolver) isSmallSubtree(ctx context.Context, top *item) bool {
	itemCount := 0
	return r.walkItems(ctx, top, func(*item) error {
		if itemCount++; itemCount > maxWalkedItems {
			return fs.SkipAll
		}
		return nil
	}) == nil
}

// searchIndex yields the permanodes of a superset of the matches. Of several tags and attributes it
// uses the rarest, as far as a bounded count can tell.
func (m *matcher) searchIndex(ctx context.Context, r *resolver, words []string) iter.Seq[blob.Ref] {
	view := r.view
	candidates, lowestCount := view.Search(m.computeBounds(), m.matchRow), math.MaxInt
	if len(words) > 0 && m.Name == "" {
		candidates = m.text.searchWords(ctx, words)
	}
	for _, key := range slices.Sorted(maps.Keys(m.metadata)) {
		permanodes, count := view.SearchMetadata(key, m.metadata[key]), 0
		for range permanodes {
			if count++; count == maxCountedCandidates || len(m.metadata) == 1 {
				break
			}
		}
		if count < lowestCount {
			candidates, lowestCount = permanodes, count
		}
	}
	return candidates
}

// computeBounds returns conditions that every row that matchRow accepts meets.
func (m *matcher) computeBounds() fold.SearchBounds {
	if !m.needsFile {
		return fold.SearchBounds{NamePart: m.literal}
	}
	file := fold.FileBounds{MaxSize: math.MaxInt64, MinModTime: math.MinInt64, MaxModTime: math.MaxInt64, AuthorMask: math.MaxUint64}
	if m.MinSize != nil {
		file.MinSize = *m.MinSize
	}
	if m.MaxSize != nil {
		file.MaxSize = *m.MaxSize
	}
	// Sub saturates for a time that UnixNano cannot represent.
	if !m.ModifiedAfter.IsZero() {
		file.MinModTime = m.ModifiedAfter.Sub(time.Unix(0, 0)).Nanoseconds()
	}
	if !m.ModifiedBefore.IsZero() {
		file.MaxModTime = m.ModifiedBefore.Sub(time.Unix(0, 0)).Nanoseconds()
	}
	if m.Author != (claim.DeviceID{}) {
		file.AuthorMask = fold.ComputeAuthorMask(m.Author[:])
	}
	return fold.SearchBounds{NamePart: m.literal, File: &file}
}

// visitPermanodes visits the items of the real name of each listed permanode, once.
func (r *resolver) visitPermanodes(ctx context.Context, permanodes iter.Seq[blob.Ref], visit func(*item) error) error {
	// Only the permanodes that share a name are remembered, so memory does not grow with the result.
	isVisited := map[blob.Ref]bool{}
	for permanode := range permanodes {
		if err := ctx.Err(); err != nil {
			return err
		}
		realPath, isListed := r.findListedPath(permanode)
		if !isListed || permanode.IsZero() || isVisited[permanode] {
			continue
		}
		parent, group := r.findGroup(realPath)
		for _, sibling := range group {
			if sibling.Permanode != permanode {
				isVisited[sibling.Permanode] = true
			}
		}
		for _, candidate := range r.scanGroup(parent, group, 0) {
			if err := visit(candidate); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *matcher) matchItem(candidate *item) bool { return m.matchRow(buildSearchRow(candidate)) }

func buildSearchRow(candidate *item) *fold.SearchRow {
	value := candidate.head.Content()
	return &fold.SearchRow{
		LowerName: []byte(fold.NormalizeSearchText(candidate.realName)), IsFile: !candidate.isDirectory(), IsSymlink: value.IsSymlink,
		IsBundle: value.IsBundle(), Size: value.GetSize(), ModTime: value.ModTime, AuthorPrefix: candidate.head.Author[:],
	}
}

func (m *matcher) matchRow(row *fold.SearchRow) bool {
	if !bytes.Contains(row.LowerName, m.literal) || (m.needsFile && (!row.IsFile || !m.matchVersion(row))) {
		return false
	}
	if m.Type != "" && ((m.Type == apitype.TypeDirectory) == (row.IsFile && !row.IsBundle) || (m.Type == apitype.TypeSymlink) != row.IsSymlink) {
		return false
	}
	if m.pattern == "" || bytes.Contains(row.LowerName, m.name) {
		return true
	}
	isMatch, _ := path.Match(m.pattern, string(row.LowerName)) // newMatcher has checked the pattern.
	return isMatch
}

func (m *matcher) matchVersion(row *fold.SearchRow) bool {
	return (m.MinSize == nil || row.Size >= *m.MinSize) && (m.MaxSize == nil || row.Size <= *m.MaxSize) &&
		(m.ModifiedAfter.IsZero() || !time.Unix(0, row.ModTime).Before(m.ModifiedAfter)) &&
		(m.ModifiedBefore.IsZero() || time.Unix(0, row.ModTime).Before(m.ModifiedBefore)) &&
		(m.Author == claim.DeviceID{} || bytes.HasPrefix(m.Author[:], row.AuthorPrefix))
}

// mayMatchRoot reports whether candidate is the root, and the query can select it by a tag or an attribute.
func (m *matcher) mayMatchRoot(candidate *item) bool {
	return candidate.path == "" && len(m.metadata)+len(m.text.words) > 0
}

func (m *matcher) matchMetadata(entry *Entry) bool {
	for key, expected := range m.metadata {
		if tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag)); isTag {
			if !slices.Contains(entry.Tags, tag) {
				return false
			}
		} else if actual, ok := entry.Attributes[string(key[len(claim.KeyPrefixAttribute):])]; !ok || (expected != nil && actual != string(expected)) {
			return false
		}
	}
	return true
}
