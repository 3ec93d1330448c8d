package fetch

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestSearchesForManyAuthorsAreDelayedAndKeepTheirScope(t *testing.T) {
	const manyAuthors = maxAuthorsPerRetry + 1
	var limiter searchLimiter
	for _, step := range []struct {
		elapsed     time.Duration
		search      holderSearch
		authorCount int
		isAdmitted  bool
		expected    SearchScope
	}{
		{0, holderSearch{}, maxAuthorsPerRetry, true, SearchAuthors},
		{0, holderSearch{scope: SearchNewContent}, manyAuthors, false, SearchNewContent},
		{busySearchInterval - 1, holderSearch{}, manyAuthors, false, SearchNewContent},
		{busySearchInterval, holderSearch{}, manyAuthors, true, SearchNewContent},
		{busySearchInterval, holderSearch{}, manyAuthors, false, SearchAuthors},
		{busySearchInterval, holderSearch{hasReader: true}, manyAuthors, true, SearchAuthors},
	} {
		actual, isAdmitted := limiter.admitSearch(claim.ProjectID{}, step.search, step.authorCount, time.Unix(0, 0).Add(step.elapsed))
		testutil.RequireEqual(t, step.isAdmitted, isAdmitted)
		testutil.RequireEqual(t, step.expected, actual.scope)
	}
}
