package fetch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSearchesForManyAuthorsAreDelayedAndKeepTheirScope(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const manyAuthors = maxAuthorsPerSearch + 1
		var limiter searchLimiter
		wide := Search{Scope: SearchNewContent, Roots: []tree.Root{{Size: 1}}}
		for _, step := range []struct {
			delay       time.Duration
			search      Search
			authorCount int
			isAdmitted  bool
			expected    Search
		}{
			{0, Search{}, maxAuthorsPerSearch, true, Search{}},
			{0, wide, manyAuthors, false, wide},
			{busySearchInterval - 1, Search{}, manyAuthors, false, wide},
			{1, Search{}, manyAuthors, true, wide},
			{0, Search{}, manyAuthors, false, Search{}},
			{0, Search{HasReader: true}, manyAuthors, true, Search{HasReader: true}},
		} {
			time.Sleep(step.delay)
			testutil.RequireEqual(t, step.isAdmitted, limiter.admitSearch(claim.ProjectID{}, &step.search, step.authorCount))
			testutil.RequireEqual(t, step.expected, step.search)
		}
	})
}
