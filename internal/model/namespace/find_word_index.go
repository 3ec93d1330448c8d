package namespace

import (
	"bytes"
	"context"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxRareOwnerCount is the number of owners up to which a word is rare.
const maxRareOwnerCount = 2000

// indexedWord is a word of Query.Text. Its owners have it in their own name, tags or attribute values.
type indexedWord struct {
	text          string
	hasInMetadata map[blob.Ref]bool
	// isOnlyInFileNames reports whether no directory and no metadata has the word. The first call scans the index.
	isOnlyInFileNames func() bool
}

func (r *resolver) newIndexedWord(text string) *indexedWord {
	word := &indexedWord{text: text, hasInMetadata: r.searchMetadataWord(text)}
	word.isOnlyInFileNames = sync.OnceValue(func() bool {
		part := []byte(text)
		isDirectoryOwner := func(row *fold.SearchRow) bool { return !row.IsFile && bytes.Contains(row.LowerName, part) }
		for permanode := range r.view.Search(fold.SearchBounds{NamePart: part}, isDirectoryOwner) {
			if child := r.view.GetChild(permanode); !child.IsFile() && word.isInName(child.Name) {
				return false
			}
		}
		return len(word.hasInMetadata) == 0
	})
	return word
}

func (w *indexedWord) isInName(name string) bool {
	return strings.Contains(fold.NormalizeSearchText(name), w.text)
}

func (w *indexedWord) isOwnedBy(candidate *item) bool {
	hasInMetadata := func(member fold.Child) bool { return w.hasInMetadata[member.Permanode] }
	return w.isInName(candidate.realName) || slices.ContainsFunc(candidate.members, hasInMetadata)
}

// searchOwners yields the owners of word, once each. It may omit the files that lack one of others.
func (r *resolver) searchOwners(word *indexedWord, others []*indexedWord) iter.Seq[blob.Ref] {
	part := []byte(word.text)
	acceptRow := func(row *fold.SearchRow) bool {
		isMissing := func(other *indexedWord) bool {
			return row.IsFile && !bytes.Contains(row.LowerName, []byte(other.text)) && other.isOnlyInFileNames()
		}
		return bytes.Contains(row.LowerName, part) && !slices.ContainsFunc(others, isMissing)
	}
	return func(yield func(blob.Ref) bool) {
		for permanode := range r.view.Search(fold.SearchBounds{NamePart: part}, acceptRow) {
			if !word.hasInMetadata[permanode] && word.isInName(r.view.GetChild(permanode).Name) && !yield(permanode) {
				return
			}
		}
		for _, permanode := range slices.SortedFunc(maps.Keys(word.hasInMetadata), blob.Ref.Compare) {
			if !yield(permanode) {
				return
			}
		}
	}
}

// selectPivots returns the rare ones of words, or else the longest, with their owners.
func (r *resolver) selectPivots(words []*indexedWord) (pivots []*indexedWord, owners iter.Seq[blob.Ref]) {
	var rareOwners []blob.Ref
	for index := 0; index < len(words) && len(words) > 1; index++ {
		if found, isRare := collectAtMost(r.searchOwners(words[index], nil), maxRareOwnerCount); isRare {
			pivots, rareOwners = append(pivots, words[index]), append(rareOwners, found...)
		}
	}
	if len(pivots) == 0 {
		longest := slices.MaxFunc(words, func(a, b *indexedWord) int { return len(a.text) - len(b.text) })
		return []*indexedWord{longest}, r.searchOwners(longest, words)
	}
	slices.SortFunc(rareOwners, blob.Ref.Compare)
	return pivots, slices.Values(slices.Compact(rareOwners))
}

// searchWords yields, once each, a superset of the permanodes that have or inherit all of texts. A match either owns a pivot,
// or inherits all pivots. So the owners come first, and then the other entries below the directories that have all pivots.
func (m *wordMatcher) searchWords(ctx context.Context, texts []string) iter.Seq[blob.Ref] {
	return func(yield func(blob.Ref) bool) {
		var words []*indexedWord
		for _, text := range texts {
			words = append(words, m.newIndexedWord(text))
		}
		pivots, owners := m.selectPivots(words)
		var directoryPaths []string
		for permanode := range owners {
			if child := m.view.GetChild(permanode); !child.IsFile() && !permanode.IsZero() {
				if path, isListed := m.findListedPath(permanode); isListed {
					directoryPaths = append(directoryPaths, path)
				}
			}
			if !yield(permanode) {
				return
			}
		}
		slices.Sort(directoryPaths)
		for _, path := range slices.Compact(directoryPaths) {
			lacksPivot := slices.ContainsFunc(pivots, func(pivot *indexedWord) bool { return m.isMissingBelow(path, pivot) })
			if !lacksPivot && m.yieldDescendants(ctx, m.findItem(path), words, pivots, yield) != nil {
				return
			}
		}
	}
}

func (m *wordMatcher) isMissingBelow(path string, word *indexedWord) bool {
	return slices.Contains(m.listMissingWords(path), word.text)
}

// yieldDescendants yields the entries below top that may have all words. It skips the owners of pivots and their subtrees.
func (m *wordMatcher) yieldDescendants(ctx context.Context, top *item, words, pivots []*indexedWord, yield func(blob.Ref) bool) error {
	return m.walkItems(ctx, top, func(next *item) error {
		isOwned := func(word *indexedWord) bool { return word.isOwnedBy(next) }
		// A word in metadata may belong to a conflict copy of next, which is visited with it.
		isMissing := func(word *indexedWord) bool {
			return len(word.hasInMetadata) == 0 && m.isMissingBelow(slashpath.GetParent(next.path), word) && !word.isInName(next.realName)
		}
		switch {
		case next == top:
		case slices.ContainsFunc(pivots, isOwned):
			return fs.SkipDir
		case next.isConflict || slices.ContainsFunc(words, isMissing):
		case !yield(next.members[0].Permanode):
			return fs.SkipAll
		}
		return nil
	})
}

// searchMetadataWord returns the permanodes that have word in a tag or in the value of an attribute. It reads every attribute.
func (r *resolver) searchMetadataWord(word string) map[blob.Ref]bool {
	hasWord := map[blob.Ref]bool{}
	contains := func(text string) bool { return strings.Contains(fold.NormalizeSearchText(text), word) }
	for key := range r.view.ScanMetadataKeys() {
		tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag))
		if isTag && !contains(tag) {
			continue
		}
		for permanode := range r.view.SearchMetadata(key, nil) {
			if isTag || slices.ContainsFunc(r.view.ListGreatestHeads(permanode, key, 1), func(head fold.Head) bool { return contains(string(head.Value)) }) {
				hasWord[permanode] = true
			}
		}
	}
	return hasWord
}
