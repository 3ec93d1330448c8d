package textmerge

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReplacedColumnConflictsAlthoughTheHeaderHasADigit(t *testing.T) {
	const base = "name,phone1,paid\na,a,yes\nb,b,no\nc,c,no\nd,d,yes\n"
	merged, err := Merge(FormatTable, []byte(base), []byte("name,phone1,vegan\na,a,no\nb,b,no\nc,c,yes\nd,d,yes\n"), []byte(base+"e,e,yes\n"))
	var violation error
	if err == nil {
		violation = fmt.Errorf("expected a conflict, actual %q", merged)
	}
	testutil.ExpectFailure(t, violation)
}

func TestRenamedColumnMergesAlthoughRowsShareTheirFirstField(t *testing.T) {
	const base = "scene,take,note,lens\n1,1,dark,35\n1,2,soft,50\n2,1,ok,24\n"
	_, err := Merge(FormatTable, []byte(base), []byte("scene,take,remark,lens\n1,2,soft,85\n2,1,ok,24\n"), []byte(base+"3,1,new,18\n"))
	testutil.ExpectFailure(t, err)
}
