package api

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// visitScope calls visit with the call's operand or, if that is empty, with the root of each subscribed project.
func (s *Server) visitScope(call *call, visit func(location) error) error {
	if call.operand != "" {
		target, err := s.resolvePath(call.ctx, call.operand)
		if err != nil {
			return err
		}
		return visit(target)
	}
	projects := s.peer.Catalog().ListSubscribedProjects()
	for _, project := range projects {
		err := visit(location{project: project})
		// A project that cannot answer blocks only itself, unless no project answers.
		if (errors.Is(err, errcode.CatchingUp) || errors.Is(err, errcode.UpgradeRequired)) && len(call.skippedProjects) < len(projects)-1 {
			call.skippedProjects = append(call.skippedProjects, apitype.SkippedProject{Name: project.Name, Reason: err.Error()})
		} else if err != nil {
			return fmt.Errorf("project %q: %w", project.Name, err)
		}
	}
	return nil
}

func formatRemotePath(project catalog.Project, path string) string {
	return strings.TrimSuffix(slashpath.Join(project.Name, path), "/")
}

func (s *Server) describeEntryWithPath(project catalog.Project, entry namespace.Entry) apitype.Entry {
	described := s.describeEntry(entry)
	described.Path = formatRemotePath(project, entry.Path)
	return described
}

func (s *Server) findEntries(call *call, emit func(apitype.Entry) error) error {
	options := call.parseQuery()
	limit := parseOption(options, "limit", parseLimit)
	ranking := namespace.Ranking{Sort: parseOption(options, "sort", parseSortField), IsDescending: parseOption(options, "descending", units.ParseBool)}
	query, err := s.parseSearchQuery(options)
	if err != nil {
		return err
	}
	if call.operand == "" && len(s.peer.Catalog().ListSubscribedProjects()) == 0 {
		return errcode.NotSubscribed.Errorf(`this device subscribes to no project, so there is nothing to search; see "pmesh project follow"`)
	}
	if ranking.IsDescending && (ranking.Sort == "" || ranking.Sort == apitype.SortRelevance) {
		return errcode.Invalid.Errorf("parameter descending needs the sort name, size or mtime")
	}
	if hasWords := query.Text != "" || query.Name != ""; ranking.Sort != "" || (limit > 0 && hasWords) {
		ranking.Sort = cmp.Or(ranking.Sort, apitype.SortRelevance)
		return s.findRankedEntries(call, query, ranking, cmp.Or(limit, math.MaxInt), emit)
	}
	matchCount := 0
	return s.visitScope(call, func(scope location) error {
		query.Path = scope.path
		describe := s.newRemoteDescriber(scope.project)
		return s.peer.Namespace().Find(call.ctx, scope.project.ID, query, func(entry namespace.Entry) error {
			if matchCount++; limit > 0 && matchCount > limit {
				return fs.SkipAll
			}
			return emit(describe(entry))
		})
	})
}

// findRankedEntries searches all projects before it emits any match.
func (s *Server) findRankedEntries(call *call, query namespace.Query, ranking namespace.Ranking, limit int, emit func(apitype.Entry) error) error {
	type projectMatch struct {
		namespace.Match
		describe func(namespace.Entry) apitype.Entry
	}
	var best []projectMatch
	err := s.visitScope(call, func(scope location) error {
		query.Path = scope.path
		matches, err := s.peer.Namespace().FindRanked(call.ctx, scope.project.ID, query, ranking, limit)
		if len(matches) == 0 || err != nil {
			return err
		}
		describe := s.newRemoteDescriber(scope.project)
		for _, match := range matches {
			best = append(best, projectMatch{match, describe})
		}
		slices.SortStableFunc(best, func(a, b projectMatch) int { return a.Compare(b.Match) })
		best = best[:min(len(best), limit)]
		return nil
	})
	for index := 0; index < len(best) && err == nil; index++ {
		err = emit(best[index].describe(best[index].Entry))
	}
	return err
}

func parseSortField(text string) (apitype.SortField, error) {
	field := apitype.SortField(strings.ToLower(strings.TrimSpace(text)))
	if !slices.Contains([]apitype.SortField{apitype.SortRelevance, apitype.SortName, apitype.SortSize, apitype.SortModTime}, field) {
		return "", fmt.Errorf("%.80q is not relevance, name, size or mtime", text)
	}
	return field, nil
}

func (s *Server) parseSearchQuery(options *parameters) (namespace.Query, error) {
	query := namespace.Query{
		Name:           options.values.Get("name"),
		Text:           options.values.Get("text"),
		Tags:           options.values["tag"],
		Attributes:     map[string]*string{},
		Type:           parseOption(options, "type", parseEntryType),
		MinSize:        parseOption(options, "min_size", parseSizeBound),
		MaxSize:        parseOption(options, "max_size", parseSizeBound),
		ModifiedAfter:  parseOption(options, "after", s.parseTime),
		ModifiedBefore: parseOption(options, "before", s.parseTime),
	}
	for _, attribute := range options.values["attribute"] {
		name, value, hasValue := strings.Cut(attribute, "=")
		if _, isRepeated := query.Attributes[name]; isRepeated {
			return query, errcode.Invalid.Errorf("parameter attribute has the name %.80q more than once", name)
		}
		if query.Attributes[name] = nil; hasValue {
			query.Attributes[name] = &value
		}
	}
	if options.err != nil || !options.values.Has("author") {
		return query, options.err
	}
	author, err := s.peer.Catalog().FindDevice(options.values.Get("author"))
	query.Author = author.ID
	return query, err
}

func parseSizeBound(text string) (*int64, error) {
	size, err := units.ParseSize(text)
	return &size, err
}

func parseEntryType(text string) (apitype.EntryType, error) {
	switch strings.ToLower(strings.TrimSpace(text)) {
	case "file", "f":
		return apitype.TypeFile, nil
	case "directory", "dir", "d", "folder":
		return apitype.TypeDirectory, nil
	case "symlink", "l":
		return apitype.TypeSymlink, nil
	}
	return "", fmt.Errorf("%.80q is not file, directory or symlink", text)
}
