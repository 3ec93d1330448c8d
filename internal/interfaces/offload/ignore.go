package offload

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/ignore"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// isIgnored reports whether the patterns of any history that contains the entry exclude it.
func (j *job) isIgnored(name string, isDirectory bool) bool {
	return slices.ContainsFunc(j.scopes, func(current *scope) bool {
		relativePath, isWithin := strings.CutPrefix(name, current.prefix)
		return isWithin && current.history.IsIgnored(relativePath, isDirectory)
	})
}

// addIgnorePatterns excludes from the new generations what a copy of the card may lack: the files that synced
// folders omit or rewrite, and the symlinks that lead to no file of the card. It adds no pattern that would hide an earlier record,
// because the directory hashes of that generation would then stop matching.
func (j *job) addIgnorePatterns() {
	patterns := slices.Concat(ignore.ListSystemPatterns(), saverule.ListTemporaryPatterns(), []string{localfs.ReservedPrefix + "*"})
	bundlePatterns := bundle.NewPatterns(nil)
	for _, file := range j.card.files {
		if file.hashedFile == nil || j.card.isPartOfOpenDatabase(file) || isTransientMember(file.name, bundlePatterns) {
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

// isPartOfOpenDatabase reports whether file is a sidecar file of SQLite or a database that has one. A folder syncs only their image.
func (c *card) isPartOfOpenDatabase(file *cardFile) bool {
	return file.isSidecar() || slices.ContainsFunc(sqlitefile.ListSuffixes(), func(suffix string) bool {
		other := c.filesByName[file.name+suffix]
		return other != nil && other.isSidecar()
	})
}

func (f *cardFile) isSidecar() bool {
	if _, hasSuffix := sqlitefile.CutSuffix(f.name); !hasSuffix {
		return false
	}
	root, err := os.OpenRoot(filepath.Dir(f.localPath))
	if err != nil {
		return false
	}
	defer root.Close()
	isSidecar, _ := sqlitefile.IsSidecar(sqlitefile.RootDirectory{Root: root}, filepath.Base(f.localPath)) // The import reports a read error.
	return isSidecar
}

// isTransientMember reports whether a folder omits the file called name from a bundle.
func isTransientMember(name string, patterns bundle.Patterns) bool {
	for directory, rest, hasRest := strings.Cut(name, "/"); hasRest; directory, rest, hasRest = strings.Cut(rest, "/") {
		if patterns.MatchName(directory) {
			return bundle.IsTransient(directory, rest)
		}
	}
	return false
}
