package namespace

import (
	"bytes"
	"math"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) findRanked(query Query, ranking Ranking, limit int) []Match {
	matches, err := p.FindRanked(p.ctx, p.project, query, ranking, limit)
	testutil.RequireNoError(p.t, err)
	return matches
}

func (p *testPeer) findRankedPaths(query Query, ranking Ranking, limit int) (paths []string) {
	for _, match := range p.findRanked(query, ranking, limit) {
		paths = append(paths, match.Path)
	}
	return paths
}

func TestRelevancePrefersOwnWordsDirectoriesAndShortNames(t *testing.T) {
	p := newPeer(t, 'a', 0)
	expected := []string{"notes/Marta interview.txt", "Interviews/Márta Kowal", "Interviews/marta.wav", "Interviews/marta again.wav", "Interviews/Márta Kowal/C0042.MP4"}
	for _, path := range []string{expected[4], expected[3], expected[2], expected[0], "Interviews/Piotr/C0043.MP4"} {
		p.putText(path, path)
	}
	for limit := 1; limit <= len(expected); limit++ {
		testutil.RequireEqual(t, expected[:limit], p.findRankedPaths(Query{Text: "interview marta"}, Ranking{Sort: apitype.SortRelevance}, limit))
	}
}

// TestFirstMatchesOfABroadSearchHaveTheRanksOfAFullSort compares keys, because the choice among equal ranks is free.
func TestFirstMatchesOfABroadSearchHaveTheRanksOfAFullSort(t *testing.T) {
	t.Parallel()
	p := newPeer(t, 'a', 0)
	p.importFiles("old", 2300, 40)
	p.importFiles("new", maxRejectedCount+3000, 41)
	p.deleteTree("new/day12") // The newest rows are superseded.
	p.putText("old/day0/Clip-7.mov", "edited")
	p.putText("new/day11/z old clip", "both words")
	testutil.RequireEqual(t, []string{"new/day11/z old clip", "old/day2/Clip-2299.mov"},
		p.findRankedPaths(Query{Text: "old clip"}, Ranking{Sort: apitype.SortName, IsDescending: true}, 2))
	testutil.RequireEqual(t, []string{"new/day11/z old clip", "old/day0/Clip-9.mov"}, p.findRankedPaths(Query{Text: "old clip"}, Ranking{Sort: apitype.SortRelevance}, 2))
	rankings := []Ranking{{apitype.SortRelevance, false}, {apitype.SortName, false}, {apitype.SortSize, false}, {apitype.SortModTime, true}}
	for _, query := range []Query{{Text: "old"}, {Text: "old clip"}, {Name: "*1*.mov"}, {Path: "old"}} {
		for _, ranking := range rankings {
			all, first := p.findRanked(query, ranking, math.MaxInt), p.findRanked(query, ranking, 50)
			testutil.RequireEqual(t, []bool{true, true}, []bool{len(all) > maxSortedCount, len(first) == 50})
			for index, match := range first {
				if !bytes.Equal(all[index].key, match.key) && !ranking.isTie(all[index].key, match.key) {
					t.Fatalf("%+v by %+v at %d: expected the rank of %q, actual %q", query, ranking, index, all[index].Path, match.Path)
				}
			}
		}
	}
}
