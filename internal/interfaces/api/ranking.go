package api

import (
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// rankedMatches keeps the first limit matches of a search in an order. Its memory is that of twice as many.
type rankedMatches struct {
	order        entryOrder
	isDescending bool
	limit        int
	matches      []projectEntry
}

type projectEntry struct {
	project catalog.Project
	entry   namespace.Entry
}

func (r *rankedMatches) addMatch(project catalog.Project, entry namespace.Entry) {
	if r.matches = append(r.matches, projectEntry{project, entry}); len(r.matches) == 2*r.limit {
		r.listMatches()
	}
}

// listMatches sorts the matches, and drops those beyond the limit.
func (r *rankedMatches) listMatches() []projectEntry {
	entries, projects := make([]namespace.Entry, len(r.matches)), map[*namespace.Entry]catalog.Project{}
	for index, match := range r.matches {
		entries[index], projects[&entries[index]] = match.entry, match.project
	}
	r.matches = r.matches[:0]
	for _, sorted := range sortEntries(entries, r.order, r.isDescending)[:min(len(entries), r.limit)] {
		r.matches = append(r.matches, projectEntry{projects[sorted.Entry], *sorted.Entry})
	}
	return r.matches
}
