package namespace

import (
	"bytes"
	"context"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxRareWordCount bounds the results of a word that are read to tell whether it is rare.
const maxRareWordCount = 2000

// wordMatcher matches Query.Text. An entry has the words of its name, tags and attribute values, and inherits
// those of the directories above it, except the root.
type wordMatcher struct {
	*resolver
	// words are normalized.
	words []string
	// missingWords caches listMissingWords.
	missingWords map[string][]string
}

func (r *resolver) newWordMatcher(text string) *wordMatcher {
	return &wordMatcher{resolver: r, words: strings.Fields(fold.NormalizeSearchText(text)), missingWords: map[string][]string{}}
}

// omitOwnWords returns those of words that entry itself lacks.
func omitOwnWords(words []string, entry *Entry) []string {
	if len(words) == 0 {
		return nil
	}
	parts := slices.AppendSeq(append([]string{entry.RealName}, entry.Tags...), maps.Values(entry.Attributes))
	text := fold.NormalizeSearchText(strings.Join(parts, " "))
	return slices.DeleteFunc(slices.Clone(words), func(word string) bool { return strings.Contains(text, word) })
}

// listMissingWords returns the words that the children of the directory at path do not inherit.
func (m *wordMatcher) listMissingWords(path string) []string {
	if path == "" || len(m.words) == 0 {
		return m.words
	}
	missing, isCached := m.missingWords[path]
	if !isCached {
		if missing = m.listMissingWords(slashpath.GetParent(path)); m.findAncestor(path) != nil {
			missing = omitOwnWords(missing, new(m.describeItem(m.findAncestor(path))))
		}
		if len(m.missingWords) >= maxCachedDirectories {
			clear(m.missingWords)
		}
		m.missingWords[path] = missing
	}
	return missing
}

func (m *wordMatcher) matchEntry(entry *Entry) bool {
	return len(omitOwnWords(m.listMissingWords(slashpath.GetParent(entry.Path)), entry)) == 0
}

// searchRarestWord is searchWord for the first word with few results, from the longest on, or else for the longest.
func (r *resolver) searchRarestWord(ctx context.Context, words []string) iter.Seq[blob.Ref] {
	words = slices.SortedStableFunc(slices.Values(words), func(a, b string) int { return len(b) - len(a) })
	for index := 0; index < len(words) && len(words) > 1; index++ {
		if permanodes, isComplete := collectAtMost(r.searchWord(ctx, words[index]), maxRareWordCount); isComplete {
			return slices.Values(permanodes)
		}
	}
	return r.searchWord(ctx, words[0])
}

// searchWord yields, once each, the permanodes that have word themselves, and then those that inherit it.
func (r *resolver) searchWord(ctx context.Context, word string) iter.Seq[blob.Ref] {
	return func(yield func(blob.Ref) bool) {
		hasInMetadata := r.searchMetadataWord(word)
		hasInName := func(name string) bool { return strings.Contains(fold.NormalizeSearchText(name), word) }
		var directoryPaths []string
		visitOwner := func(permanode blob.Ref) bool {
			if child := r.view.GetChild(permanode); !child.IsFile() && !permanode.IsZero() {
				if path, isListed := r.findListedPath(permanode); isListed {
					directoryPaths = append(directoryPaths, path)
				}
			}
			return yield(permanode)
		}
		part := []byte(word)
		for permanode := range r.view.Search(fold.SearchBounds{NamePart: part}, func(row *fold.SearchRow) bool { return bytes.Contains(row.LowerName, part) }) {
			if !hasInMetadata[permanode] && hasInName(r.view.GetChild(permanode).Name) && !visitOwner(permanode) {
				return
			}
		}
		for _, permanode := range slices.SortedFunc(maps.Keys(hasInMetadata), blob.Ref.Compare) {
			if !visitOwner(permanode) {
				return
			}
		}
		slices.Sort(directoryPaths)
		for _, path := range slices.Compact(directoryPaths) {
			top := r.findItem(path)
			err := r.walkItems(ctx, top, func(next *item) error {
				switch {
				case next == top:
				case hasInName(next.realName) || slices.ContainsFunc(next.members, func(member fold.Child) bool { return hasInMetadata[member.Permanode] }):
					return fs.SkipDir // It is an owner.
				case !next.isConflict && !yield(next.members[0].Permanode):
					return fs.SkipAll
				}
				return nil
			})
			if err != nil {
				return
			}
		}
	}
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
