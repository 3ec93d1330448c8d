package namespace

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// listInheritedText returns the names and tags of each entry and of the directories above it, by path.
func listInheritedText(entries []Entry) map[string]string {
	slices.SortFunc(entries, func(a, b Entry) int { return strings.Compare(a.Path, b.Path) })
	texts := map[string]string{}
	for _, entry := range entries {
		if entry.Path != "" {
			parts := append([]string{texts[slashpath.GetParent(entry.Path)], entry.RealName}, entry.Tags...)
			texts[entry.Path] = strings.ToLower(strings.Join(parts, " "))
		}
	}
	return texts
}

// Two peers write the same random paths apart, so there are merged directories and conflict copies.
func TestWordSearchEqualsAScanOfAllEntries(t *testing.T) {
	t.Parallel()
	// The imported names make the first three words common.
	words := []string{"clip", "mov", "p-", "marta", "ferry", "night"}
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		// In the first seeds, some words occur only in the names of files.
		directoryWords := words[max(0, 3-2*int(seed)):]
		pickWord := func(from []string) string { return from[random.IntN(len(from))] }
		a, b := newPeer(t, 'a', 10), newPeer(t, 'b', 10)
		a.importFiles("card", maxRareOwnerCount+1, 32)
		for index := range 120 {
			writer, path := []*testPeer{a, b}[index%2], pickWord(words)+" take"
			for range random.IntN(3) {
				path = pickWord(directoryWords) + "/" + path
			}
			writer.putText(path, fmt.Sprint(index))
			if parent := slashpath.GetParent(path); random.IntN(12) == 0 && parent != "" {
				writer.addTags([]string{path, parent}[random.IntN(2)], pickWord(directoryWords[1:]))
			}
		}
		mergePeers(a, b)
		texts := listInheritedText(a.collectEntries())
		for range 12 {
			query := []string{pickWord(words), pickWord(words), pickWord(words)}[:2+random.IntN(2)]
			var expected []string
			for path, text := range texts {
				if !slices.ContainsFunc(query, func(word string) bool { return !strings.Contains(text, word) }) {
					expected = append(expected, path)
				}
			}
			slices.Sort(expected)
			if actual := a.findPaths(Query{Text: strings.Join(query, " ")}); !slices.Equal(expected, actual) {
				t.Errorf("seed %d, words %q", seed, query)
				testutil.RequireEqual(t, expected, actual)
			}
		}
	}
}
