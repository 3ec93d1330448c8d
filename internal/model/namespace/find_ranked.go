package namespace

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxSortedCount is the number of matches above which reading the index in order costs less than sorting them all.
	maxSortedCount = 1000
	// maxRejectedCount bounds the candidates of the ordered index that may fail to match, before all matches are sorted after all.
	maxRejectedCount = 10_000
	// maxTieBreakCount is that bound for candidates that could only break a tie in relevance, which then stays.
	maxTieBreakCount = 300
)

var errTooManyMatches = errors.New("the search has more matches than are sorted")

// Match is a result of FindRanked.
type Match struct {
	Entry
	source *item
	key    []byte
}

// Compare orders the matches of one query and ranking, also those of different projects.
func (m Match) Compare(other Match) int {
	return cmp.Or(bytes.Compare(m.key, other.key), strings.Compare(m.source.path, other.source.path))
}

// matchSet keeps the first limit matches. Its memory is that of twice as many.
type matchSet struct {
	encodeKey fold.SearchKeyEncoder
	limit     int
	matches   []Match
}

func (s *matchSet) addMatch(found *item) (key []byte) {
	key, _ = s.encodeKey(nil, buildSearchRow(found))
	if s.matches = append(s.matches, Match{source: found, key: key}); len(s.matches)/2 >= s.limit {
		s.listMatches()
	}
	return key
}

func (s *matchSet) listMatches() []Match {
	slices.SortFunc(s.matches, Match.Compare)
	s.matches = slices.CompactFunc(s.matches, func(a, b Match) bool { return a.source.path == b.source.path })
	s.matches = s.matches[:min(len(s.matches), s.limit)]
	return s.matches
}

// FindRanked returns the first limit matches of query in the order of ranking. Which of several matches of equal rank
// fall within limit is not defined. limit must be positive.
func (n *Namespace) FindRanked(ctx context.Context, project claim.ProjectID, query Query, ranking Ranking, limit int) (matches []Match, err error) {
	err = n.runSearch(ctx, project, query, func(s *search) (err error) {
		best := &matchSet{encodeKey: ranking.newKeyEncoder(s.listRankedWords()), limit: limit}
		err = s.collectMatches(ctx, best, ranking)
		matches = best.listMatches()
		for index := 0; index < len(matches) && err == nil; index++ {
			matches[index].Entry, err = s.resolver.buildEntry(matches[index].source)
		}
		return err
	})
	return matches, err
}

func (s *search) collectMatches(ctx context.Context, best *matchSet, ranking Ranking) error {
	addMatches := func(maxCount int) error {
		return s.visitMatches(ctx, func(found *item) error {
			best.addMatch(found)
			if maxCount--; maxCount < 0 {
				return errTooManyMatches
			}
			return nil
		})
	}
	if err := addMatches(max(maxSortedCount, best.limit)); !errors.Is(err, errTooManyMatches) {
		return err
	}
	if isComplete, err := s.addFirstMatches(ctx, best, ranking); isComplete || err != nil {
		return err
	}
	return addMatches(math.MaxInt)
}

// listRankedWords returns the parts of a name that make it relevant.
func (s *search) listRankedWords() (words [][]byte) {
	for _, word := range s.text.words {
		words = append(words, []byte(word))
	}
	if len(s.literal) > 0 {
		words = append(words, s.literal)
	}
	return words
}

// addFirstMatches reads the index in order. It skips the rows of the last rank, so best must have limit matches already.
func (s *search) addFirstMatches(ctx context.Context, best *matchSet, ranking Ranking) (isComplete bool, _ error) {
	bounds := s.computeBounds()
	if words := s.listRankedWords(); len(words) == 1 && ranking.Sort == apitype.SortRelevance {
		bounds.NamePart = words[0]
	}
	lastKey := best.listMatches()[best.limit-1].key
	rows := s.resolver.view.SearchInOrder(bounds, func(buffer []byte, row *fold.SearchRow) ([]byte, bool) {
		if !s.matchRow(row) {
			return buffer, false
		}
		return best.encodeKey(buffer, row)
	})
	var rowKey []byte
	matchCount, candidateCount := 0, 0
	hasGivenUp := func() bool { return candidateCount-matchCount > maxRejectedCount }
	candidates := func(yield func(blob.Ref) bool) {
		for permanode, key := range rows {
			if candidateCount-matchCount > maxTieBreakCount && ranking.isTie(key, lastKey) {
				return
			}
			rowKey = key
			if candidateCount++; !yield(permanode) || matchCount >= best.limit || hasGivenUp() {
				return
			}
		}
	}
	err := s.resolver.visitPermanodes(ctx, candidates, s.filterMatches(func(found *item) error {
		// A conflict copy comes with the row of its name, and may rank below later rows.
		if key := best.addMatch(found); bytes.Equal(key, rowKey) {
			matchCount++
		}
		return nil
	}))
	return !hasGivenUp(), err
}
