package namespace

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeepBesideAPartialMergeRetainsTheThirdEdit(t *testing.T) {
	steps := []string{"0 put 100", "0 put 200", "0 put 030", "0123 merge"}
	runHistory(t, steps...).expectDocuments("230", "100")
	actual, _ := runHistory(t, append(steps, "01234 keep 100")...).listDocuments()
	var violation error
	if expected := []string{"130"}; !slices.Equal(expected, actual) {
		violation = fmt.Errorf("expected the documents %q, actual %q", expected, actual)
	}
	testutil.ExpectFailure(t, violation)
}

func TestMoveDuringAPendingMergeMovesBothVersions(t *testing.T) {
	expected := fileMap{"moved.txt": formatDocument("120")}
	runHistory(t, "0 put 100", "0 put 020", "012 merge", "0123 move").expectFiles(expected)
	var violation error
	if actual := runHistory(t, "0 put 100", "0 put 020", "012 move").listFiles(); !maps.Equal(expected, actual) {
		violation = fmt.Errorf("expected the files %q, actual %q", expected, actual)
	}
	testutil.ExpectFailure(t, violation)
}
