package offload

import (
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
)

// isIgnored reports whether the patterns of any history that contains the entry exclude it.
func (j *job) isIgnored(name string, isDirectory bool) bool {
	return slices.ContainsFunc(j.scopes, func(current *scope) bool {
		relativePath, isWithin := strings.CutPrefix(name, current.prefix)
		return isWithin && current.history.IsIgnored(relativePath, isDirectory)
	})
}

// addIgnorePatterns excludes from the new generations what a copy of the card may lack: the system files that synced
// folders omit, and the symlinks that lead to no file of the card. It adds no pattern that would hide an earlier record,
// because the directory hashes of that generation would then stop matching.
func (j *job) addIgnorePatterns() {
	patterns := ignore.ListSystemPatterns()
	for _, file := range j.card.files {
		if file.hashedFile == nil {
			patterns = append(patterns, mhl.FormatPathPattern(file.name[len(j.findScope(file.name).prefix):]))
		}
	}
	for _, current := range j.scopes {
		patterns = slices.DeleteFunc(patterns, current.history.HasRecordMatching)
	}
	for _, current := range j.scopes {
		current.history.AddIgnorePatterns(patterns)
	}
}
