// Package namepattern selects file names by default patterns and by the attributes of a project that change them.
package namepattern

import (
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

// Setting is a list of patterns that a project can change.
type Setting struct {
	// AttributePrefix starts the name of a project attribute that adds or removes the pattern that follows it.
	AttributePrefix string
	// Defaults are in lower case.
	Defaults []string
	// Description completes "a pattern for" in an error message.
	Description string
}

// Patterns selects names. Letter case is ignored.
type Patterns struct{ included, excluded []string }

// NewPatterns returns the default patterns as changed by the attributes of a project's root. It skips the
// attributes that ValidateAttribute refuses.
func (s Setting) NewPatterns(attributes map[string]string) Patterns {
	patterns := Patterns{included: slices.Clip(s.Defaults)}
	for name, value := range attributes {
		pattern, isIncluded, err := s.parseAttribute(name, value)
		if pattern != "" && err == nil && isIncluded {
			patterns.included = append(patterns.included, pattern)
		} else if pattern != "" && err == nil {
			patterns.excluded = append(patterns.excluded, pattern)
		}
	}
	return patterns
}

// ValidateAttribute refuses a project attribute with AttributePrefix whose pattern or value is malformed.
func (s Setting) ValidateAttribute(name, value string) error {
	_, _, err := s.parseAttribute(name, value)
	return err
}

// parseAttribute returns the empty pattern for an attribute without AttributePrefix.
func (s Setting) parseAttribute(name, value string) (pattern string, isIncluded bool, err error) {
	pattern, hasPrefix := strings.CutPrefix(name, s.AttributePrefix)
	if !hasPrefix {
		return "", false, nil
	}
	pattern = foldName(strings.TrimSuffix(strings.TrimSpace(pattern), "/"))
	if _, err := path.Match(pattern, ""); err != nil || pattern == "" || strings.Contains(pattern, "/") {
		return "", false, errcode.Invalid.Errorf("attribute %.200q does not end with a pattern for %s", name, s.Description)
	}
	if isIncluded, err = units.ParseBool(value); err != nil {
		return "", false, errcode.Invalid.Errorf("value of attribute %.200q: %w", name, err)
	}
	return pattern, isIncluded, nil
}

func foldName(name string) string { return strings.ToLower(norm.NFC.String(name)) }

// MatchName reports whether name matches an included pattern and no excluded one.
func (p Patterns) MatchName(name string) bool {
	name = foldName(name)
	isMatch := func(pattern string) bool {
		// Most patterns end with a literal. path.Match would try the rest at each position of name.
		if literal := pattern[strings.LastIndexAny(pattern, `*?]\`)+1:]; !strings.HasSuffix(name, literal) {
			return false
		}
		isMatch, _ := path.Match(pattern, name) // parseAttribute has checked the syntax.
		return isMatch
	}
	return slices.ContainsFunc(p.included, isMatch) && !slices.ContainsFunc(p.excluded, isMatch)
}

// MatchBothNames reports whether MatchName holds for both names because of one pattern.
func (p Patterns) MatchBothNames(first, second string) bool {
	return slices.ContainsFunc(p.included, func(pattern string) bool {
		single := Patterns{included: []string{pattern}, excluded: p.excluded}
		return single.MatchName(first) && single.MatchName(second)
	})
}

// Equal reports whether both have the same patterns.
func (p Patterns) Equal(other Patterns) bool {
	sort := func(patterns []string) []string { return slices.Sorted(slices.Values(patterns)) }
	return slices.Equal(sort(p.included), sort(other.included)) && slices.Equal(sort(p.excluded), sort(other.excluded))
}
