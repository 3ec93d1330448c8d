package textmerge

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The same bytes are also a table with the header "crew,may", in which one member has edited two rows.
func TestPartlyReplacedColumnConflictsBelowATitleAsWideAsTheHeader(t *testing.T) {
	const base = "crew,may\nname,paid\na,yes\nb,no\nc,no\n"
	merged, err := Merge(FormatTable, []byte(base), []byte("crew,may\nname,vegan\na,no\nb,no\nc,no\n"), []byte(base+"d,yes\n"))
	var violation error
	if err == nil {
		violation = fmt.Errorf("expected a conflict, actual %q", merged)
	}
	testutil.ExpectFailure(t, violation)
}

// The same bytes are also a table with a header, whose column "1200" was replaced.
func TestEditsOfDifferentRowsMergeWithoutAHeader(t *testing.T) {
	_, err := Merge(FormatTable, []byte("camera,1200\nsound,800\nlight,450\ntravel,950\n"), []byte("camera,1300\nsound,850\nlight,450\ntravel,950\n"), []byte("camera,1200\nsound,800\nlight,450\ntravel,990\n"))
	testutil.ExpectFailure(t, err)
}
