package namespace

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestListingByPrefix(t *testing.T) {
	a, _, copyName := newConflictPair(t)
	a.putFiles(fileMap{"cue": "1", "cut-2/clip": "2", "cut-3": "3", "cutter": "4", "day": "5", "caf\u00e9": "6"})
	a.deleteTree("cut-3")
	a.deleteTree("day")
	for _, testCase := range []struct {
		options  ListOptions
		expected []string
	}{
		{ListOptions{Prefix: "cut", Limit: 1}, []string{"cut-2", "cut.mov", copyName, "cutter"}},
		{ListOptions{Prefix: "cut.m"}, []string{"cut.mov", copyName}},
		{ListOptions{Prefix: "cafe\u0301"}, []string{"caf\u00e9"}},
		{ListOptions{Prefix: "cut", IsDeleted: true}, []string{"cut-3"}},
		{ListOptions{Prefix: "b"}, nil},
	} {
		var actual []string
		for options, hasMore := testCase.options, true; hasMore; hasMore = options.Cursor != "" {
			page, err := a.ListEntries(a.ctx, a.project, "", options)
			testutil.RequireErrorIs(t, nil, err)
			for _, entry := range page.Entries {
				actual = append(actual, entry.Name)
			}
			options.Cursor = page.NextCursor
		}
		testutil.RequireEqual(t, testCase.expected, actual)
	}
}

func TestConflictCopiesOfANameAndOfItsDerivedNameAreDistinct(t *testing.T) {
	a, b := newPair(t, nil)
	once := getConflictName("x", "v1")
	twice := getConflictName(once, "v1")
	for _, name := range []string{"x", once} {
		a.putText(name+"/inner", "v2")
		b.putText(name, "v1")
	}
	mergePeers(a, b)
	a.expectFiles(fileMap{"x/inner": "v2", once + "/inner": "v2", twice: "v1", getConflictName(twice, "v1"): "v1"})
}
