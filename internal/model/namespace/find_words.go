package namespace

import (
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
)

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
