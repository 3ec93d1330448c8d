package main

import (
	"path"
	"regexp"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPackagedManualLinksOnlyToItsOwnFiles(t *testing.T) {
	source, err := readSource(t.Context(), "")
	testutil.RequireNoError(t, err)
	linkPattern := regexp.MustCompile(`\]\(([^:#)]+)[#)]`)
	for _, page := range source.manual {
		if path.Ext(page.path) != ".md" {
			continue
		}
		for _, match := range linkPattern.FindAllSubmatch(page.data, -1) {
			target := path.Join(path.Dir(page.path), string(match[1]))
			if !slices.ContainsFunc(source.manual, func(other file) bool { return other.path == target }) {
				t.Errorf("%s links to %s, which the release lacks", page.path, target)
			}
		}
	}
}
