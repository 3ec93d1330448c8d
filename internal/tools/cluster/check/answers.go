package check

import (
	"cmp"
	"slices"
	"sort"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// answer is what one response says about one path.
type answer struct {
	*view
	// entries has the entry under the path and, in a listing, its conflict copies. It is empty if the path does not exist.
	entries []*apitype.Entry
	// isExhaustive reports that no conflict copy exists beyond entries.
	isExhaustive bool
}

// getPrimary returns the entry under the real name, or nil.
func (a answer) getPrimary() *apitype.Entry {
	for _, entry := range a.entries {
		if !entry.Conflict {
			return entry
		}
	}
	return nil
}

// getPrimaryRef returns the content ref under the real name, or "".
func (a answer) getPrimaryRef() string {
	if primary := a.getPrimary(); primary != nil {
		return primary.Ref
	}
	return ""
}

// listAnswers returns, ordered by Start, what the requests for the path and for its ancestors say about it.
func (s *scope) listAnswers() []answer {
	var answers []answer
	for _, v := range s.paths.requests[s.path] {
		switch {
		case v.isNotFound():
			answers = append(answers, answer{view: v, isExhaustive: true})
		case v.Operation != schedule.Read || v.Outcome != history.OutcomeOK:
		case v.Entry != nil:
			answers = append(answers, answer{view: v, entries: []*apitype.Entry{v.Entry}})
		case v.Body != nil && !v.Body.IsPrevious:
			answers = append(answers, answer{view: v, entries: []*apitype.Entry{{Type: apitype.TypeFile, Ref: v.Body.Ref}}})
		}
	}
	for ancestor, name := range listAncestors(s.path) {
		isParent := s.path == name && ancestor == "" || s.path == ancestor+"/"+name
		for _, v := range s.paths.requests[ancestor] {
			if entries, isListed := s.paths.findChildren(v, name); v.isNotFound() || isListed && (isParent || len(entries) == 0) {
				answers = append(answers, answer{v, entries, true})
			}
		}
	}
	slices.SortStableFunc(answers, func(a, b answer) int { return cmp.Compare(a.Start, b.Start) })
	return answers
}

// isNotFound reports whether the response says that the request's path does not exist.
func (v *view) isNotFound() bool { return v.Code == apitype.CodeNotFound && !v.isExport() }

// findChildren returns the children with a real name. isListed is false unless one snapshot covered all of them.
func (x *pathIndex) findChildren(v *view, name string) (entries []*apitype.Entry, isListed bool) {
	if v.ReadKind != history.ReadEntry || v.Entry == nil || v.IsPaged && v.Phase != history.PhaseAudit {
		return nil, false
	}
	start := sort.Search(len(v.children), func(index int) bool { return x.getRealName(v.children[index]) >= name })
	end := start
	for end < len(v.children) && x.getRealName(v.children[end]) == name {
		end++
	}
	return v.children[start:end], v.Entry.NextCursor == "" || end < len(v.children)
}
