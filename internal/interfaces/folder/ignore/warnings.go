package ignore

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxWarningCount bounds the result of ListWarnings.
const maxWarningCount = 10

// windowsSeparator is a backslash between two names. Before a letter or a digit it escapes nothing.
var windowsSeparator = regexp.MustCompile(`(^|[^\\])\\[\pL\pN]`)

// ListWarnings describes the rules that match no path, or not the one that they seem to name. The result is read-only.
func (r *Rules) ListWarnings() []string { return r.warnings }

func (r *Rules) addWarnings(lines []string) {
	for _, line := range lines {
		if advice := findMistake(line); advice != "" && len(r.warnings) < maxWarningCount {
			r.warnings = append(r.warnings, fmt.Sprintf("the rule `%.200s` %s", line, advice))
		}
	}
}

// findMistake returns "" for a comment and for a rule that works.
func findMistake(line string) string {
	pattern := strings.TrimPrefix(trimTrailingSpaces(line), "!")
	if pattern == "" || strings.HasPrefix(line, "#") {
		return ""
	}
	names := strings.Split(strings.TrimPrefix(strings.TrimSuffix(pattern, "/"), "/"), "/")
	isValid := len(parseRules([]string{line})) > 0
	switch {
	case windowsSeparator.MatchString(pattern) || (!isValid && strings.HasSuffix(pattern, `\`)):
		return "has a backslash, which only escapes the next character; separate names with /"
	case !isValid:
		return "matches nothing, because it is no valid pattern"
	case slices.ContainsFunc(names, func(name string) bool { return name == "" || name == "." || name == ".." }):
		return "matches nothing, because no path has ., .. or an empty name; start it with / for the folder's root"
	}
	return ""
}
