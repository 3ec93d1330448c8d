package saverule

import (
	"slices"
	"strings"
)

// IsIndexer reports whether the executable called program reads files only to index, scan or preview them.
// Its reads do not make a version loaded.
func IsIndexer(program string) bool {
	prefixes := []string{"tracker-", "localsearch", "baloo_file", "recollindex", "tumblerd", "clamd", "clamscan", "mdworker", "mds_stores", "QuickLook", "SearchProtocolHost", "MsMpEng"}
	return strings.Contains(program, "thumbnailer") || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(program, prefix) })
}
