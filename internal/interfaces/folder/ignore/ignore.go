// Package ignore decides which entries of a synced folder are neither sent nor received.
package ignore

import (
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	// FileName is the file in a folder's root that holds its rules, in gitignore syntax.
	FileName = apitype.IgnoreFileName
	// MaxFileSize is the limit of that file in bytes.
	MaxFileSize = 1 << 20

	// systemDirectoryPatterns match the directories that operating systems and NAS servers keep on a drive.
	systemDirectoryPatterns = ".Spotlight-V100 .fseventsd .Trashes .TemporaryItems .DocumentRevisions-V100 .Trash-* lost+found $RECYCLE.BIN " +
		"System?Volume?Information .AppleDouble @eaDir [#]recycle @Recycle .@__thumb"
)

// ListSystemPatterns returns the default patterns for the files and directories of operating systems, in gitignore syntax.
func ListSystemPatterns() []string {
	return strings.Split(saverule.SystemFilePatterns+" "+systemDirectoryPatterns, " ")
}

// textSeparator cannot occur in a valid rule file.
const textSeparator = "\x00"

// Rules is the default patterns and those of some rule files, which take precedence.
type Rules struct {
	// files has the rules of each file, after the defaults.
	files                          [][]rule
	systemFiles, systemDirectories []rule
	warnings                       []string
}

// JoinTexts returns the text for Parse that excludes whatever one of texts does. Each may be a result of JoinTexts.
func JoinTexts(texts []string) string {
	texts = strings.FieldsFunc(strings.Join(texts, textSeparator), func(character rune) bool { return string(character) == textSeparator })
	slices.Sort(texts)
	return strings.Join(slices.Compact(texts), textSeparator)
}

// Parse returns the rules for the text of a rule file. They have the meaning that git gives them in
// the .gitignore of a repository's root, after the defaults.
func Parse(text string) *Rules {
	rules := &Rules{systemFiles: parseRules(strings.Split(saverule.SystemFilePatterns, " ")), systemDirectories: parseRules(strings.Split(systemDirectoryPatterns, " "))}
	for fileText := range strings.SplitSeq(text, textSeparator) {
		rules.addWarnings(splitLines(fileText))
		rules.files = append(rules.files, parseRules(slices.Concat(ListSystemPatterns(), saverule.ListTemporaryPatterns(), splitLines(fileText))))
	}
	return rules
}

// ExcludesRuleFile reports whether text names FileName. A pattern such as ".*" does not exclude that file.
func ExcludesRuleFile(text string) bool {
	lines := slices.DeleteFunc(splitLines(text), func(line string) bool { return !strings.Contains(line, FileName) })
	return isExcluded(parseRules(lines), FileName, false)
}

// splitLines removes a byte order mark and converts to the Unicode form of paths. A line ends with LF or
// CRLF, or with CR in a text that has no LF.
func splitLines(text string) []string {
	text = norm.NFC.String(strings.TrimPrefix(text, "\ufeff"))
	if !strings.Contains(text, "\n") {
		return strings.Split(text, "\r")
	}
	return strings.Split(strings.ReplaceAll(text+"\n", "\r\n", "\n"), "\n")
}

// IsIgnored reports whether the entry at entryPath, whose ancestors are not ignored, is.
func (r *Rules) IsIgnored(entryPath string, isDirectory bool) bool {
	isRepository := isDirectory && hasRepositoryName(entryPath)
	return slices.ContainsFunc(r.files, func(rules []rule) bool {
		return isExcluded(rules, entryPath, isDirectory) || (isRepository && excludesRepositoryFiles(rules, entryPath))
	})
}

func hasRepositoryName(path string) bool {
	_, name := slashpath.Split(path)
	return name == bundle.GitDirectoryName
}

// excludesRepositoryFiles reports whether rules exclude HEAD, or every file that they do not name, of the Git repository at path,
// which is synced whole or not at all. If the last rule that names the repository includes it, the earlier rules do not count.
func excludesRepositoryFiles(rules []rule, path string) bool {
	for index, next := range slices.Backward(rules) {
		if next.namesRepository && (!next.isForPaths || next.matchText(path)) {
			if next.isNegated {
				rules = rules[index+1:]
			}
			break
		}
	}
	return isExcluded(rules, path+"/HEAD", false) || isExcluded(rules, path+"/unlistedmember", false)
}

// HasPathRules reports whether the move of a directory can change which of its descendants are ignored.
func (r *Rules) HasPathRules() bool {
	return slices.ContainsFunc(slices.Concat(r.files...), func(next rule) bool { return next.isForPaths })
}

// IsSystemFile reports whether an ignored file called name may be deleted with its directory.
func (r *Rules) IsSystemFile(name string) bool { return isExcluded(r.systemFiles, name, false) }

// IsSystemDirectory reports whether an operating system or a NAS server keeps directories called name.
func (r *Rules) IsSystemDirectory(name string) bool {
	return isExcluded(r.systemDirectories, name, true)
}

// rule is one line of a rule file.
type rule struct {
	glob
	isNegated, isForDirectories bool
	// isForPaths is set if glob applies to the whole path, and not only to the last name.
	isForPaths bool
	// namesRepository is set if the last name in glob is literally that of a Git repository.
	namesRepository bool
}

func parseRules(lines []string) (rules []rule) {
	for _, line := range lines {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var parsed rule
		line, parsed.isNegated = strings.CutPrefix(trimTrailingSpaces(line), "!")
		line, parsed.isForDirectories = strings.CutSuffix(line, "/")
		parsed.isForPaths, parsed.namesRepository = strings.Contains(line, "/"), hasRepositoryName(line)
		var isValid bool
		if parsed.glob, isValid = compileGlob(strings.TrimPrefix(line, "/"), parsed.isForPaths); isValid && line != "" {
			rules = append(rules, parsed)
		}
	}
	return rules
}

// trimTrailingSpaces keeps a space that a backslash escapes.
func trimTrailingSpaces(line string) string {
	trimmed := strings.TrimRight(line, " ")
	if backslashCount := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashCount%2 == 1 && trimmed != line {
		return trimmed + " "
	}
	return trimmed
}

// isExcluded applies the last of rules that matches.
func isExcluded(rules []rule, entryPath string, isDirectory bool) bool {
	_, name := slashpath.Split(entryPath)
	for index := len(rules) - 1; index >= 0; index-- {
		next, text := &rules[index], name
		if next.isForPaths {
			text = entryPath
		}
		if (isDirectory || !next.isForDirectories) && next.matchText(text) {
			return !next.isNegated
		}
	}
	return false
}
