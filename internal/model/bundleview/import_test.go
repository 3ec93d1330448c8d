package bundleview_test

import (
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestImportKeepsAMemberThatChangedSinceItsStart(t *testing.T) {
	for _, test := range []struct {
		isWhole     bool
		changedPath string
		expected    []map[string]int64
	}{
		{true, "x", []map[string]int64{{"x": 8}, {"x": 5, "y": 3}}},
		{false, "x", []map[string]int64{{"x": 8, "y": 3}, {"x": 5, "y": 3}}},
		{false, "y", []map[string]int64{{"x": 8, "y": 5}}},
	} {
		f, _ := createFixture(t, "x", "y")
		started, err := f.StartImport(t.Context(), f.project, bundleview.ImportOptions{Root: library, IsWhole: test.isWhole})
		testutil.RequireNoError(t, err)
		t.Cleanup(started.Close)
		testutil.RequireNoError(t, f.putMember(test.changedPath, "newer", namespace.PutOptions{}))
		_, err = started.AddFile(t.Context(), library+"/x", strings.NewReader("imported"), namespace.PutOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, started.Commit(t.Context(), func(namespace.Entry) {}))
		testutil.RequireEqual(t, test.expected, f.listSizes())
	}
}

func TestWholeBundleIsReplacedUnderANameThatMatchesNoPattern(t *testing.T) {
	f, _ := createFixture(t, "x")
	for _, name := range []string{"first", "second"} {
		started, err := f.StartImport(t.Context(), f.project, bundleview.ImportOptions{Root: "backup", IsWhole: true})
		testutil.RequireNoError(t, err)
		t.Cleanup(started.Close)
		_, err = started.AddFile(t.Context(), "backup/"+name, strings.NewReader(name), namespace.PutOptions{})
		testutil.RequireNoError(t, err)
		var saved namespace.Entry
		testutil.RequireNoError(t, started.Commit(t.Context(), func(entry namespace.Entry) { saved = entry }))
		testutil.RequireEqual(t, int64(len(name)), saved.Content.Bundle.Size)
	}
}
