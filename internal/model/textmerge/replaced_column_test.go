package textmerge

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPartlyReplacedColumnConflictsBelowATitleAsWideAsTheHeader(t *testing.T) {
	const base = "crew,may\nname,paid\na,yes\nb,no\nc,no\n"
	_, err := Merge(FormatTable, []byte(base), []byte("crew,may\nname,vegan\na,no\nb,no\nc,no\n"), []byte(base+"d,yes\n"))
	testutil.RequireErrorIs(t, ErrConflict, err)
}

// The old and the new column draw their values independently from one distribution.
func TestReplacedColumnConflictsBelowAnyTitle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, title := range []string{"", "crew,\n", "crew,may\n", "film,pier\nweek,3\n"} {
		for _, names := range [][2]string{{"paid", "vegan"}, {"day 1", "day 2"}} {
			for _, values := range [][]string{{"yes", "no"}, {"x", ""}, {"yes", "no", "maybe"}, {"0", "0", "0", "0", "10", "25", "90"}, strings.Fields("1 2 3 4 5 6 7 8 9")} {
				for range 100 {
					var oldRows, newRows string
					for row := range 4 + random.IntN(20) {
						oldRows += fmt.Sprintf("%c,%s\n", 'a'+row, values[random.IntN(len(values))])
						newRows += fmt.Sprintf("%c,%s\n", 'a'+row, values[random.IntN(len(values))])
					}
					base, replaced := title+"name,"+names[0]+"\n"+oldRows, title+"name,"+names[1]+"\n"+newRows
					if merged, err := Merge(FormatTable, []byte(base), []byte(replaced), []byte(base+"z,"+values[0]+"\n")); err == nil && oldRows != newRows {
						t.Errorf("base %q: expected a conflict, actual %q", base, merged)
					}
				}
			}
		}
	}
}

// The same bytes are also a table with the header "crew,may", in which one member has updated all numbers.
func TestReplacedColumnWithANumberAsNameConflictsBelowAWideTitle(t *testing.T) {
	const base = "crew,may\nname,2025\na,1\nb,2\n"
	merged, err := Merge(FormatTable, []byte(base), []byte("crew,may\nname,2026\na,4\nb,5\n"), []byte(base+"c,3\n"))
	var violation error
	if err == nil {
		violation = fmt.Errorf("expected a conflict, actual %q", merged)
	}
	testutil.ExpectFailure(t, violation)
}

// The same bytes are also a list of items, of which one has no cost yet.
func TestRowsStayUnderHeadingsThatLookLikeUnfilledRows(t *testing.T) {
	const base, group = "item,cost\nlens,20\n", "Catering,\nlunch,9\n"
	merged, err := Merge(FormatTable, []byte(base), []byte(base+group), []byte(base+"filter,7\n"))
	var violation error
	if err == nil && !strings.Contains(string(merged), group) {
		violation = fmt.Errorf("expected a conflict or the whole group, actual %q", merged)
	}
	testutil.ExpectFailure(t, violation)
}

// The same bytes are also a table with a header, whose column "1200" was replaced.
func TestEditsOfDifferentRowsMergeWithoutAHeader(t *testing.T) {
	_, err := Merge(FormatTable, []byte("camera,1200\nsound,800\nlight,450\ntravel,950\n"), []byte("camera,1300\nsound,850\nlight,450\ntravel,950\n"), []byte("camera,1200\nsound,800\nlight,450\ntravel,990\n"))
	testutil.ExpectFailure(t, err)
}

// Each heading has the form of a scene with an empty note, such as "Pickup,beach,1," or "A12,beach,,".
func TestRowsStayUnderHeadingsThatLookLikePartlyFilledRows(t *testing.T) {
	const base = "scene,set,pages,notes\n11,hall,1,rain\n"
	for name, headings := range map[string][2]string{
		"three values": {"Day 2,Tue,pier,\n", "Day 3,Wed,inn,\n"},
		"code as key":  {"Day2,Tue,,\n", "Day3,Wed,,\n"},
	} {
		t.Run(name, func(t *testing.T) {
			group := headings[0] + "21,beach,1,sun\n"
			merged, err := Merge(FormatTable, []byte(base), []byte(base+group), []byte(base+headings[1]+"31,yard,2,fog\n"))
			if err == nil && !strings.Contains(string(merged), group) {
				t.Errorf("expected a conflict or the whole group, actual %q", merged)
			}
		})
	}
}
