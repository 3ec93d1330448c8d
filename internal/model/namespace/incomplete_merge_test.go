package namespace

import (
	"strings"
	"testing"
)

func TestKeepBesideAPartialMergeRetainsTheThirdEdit(t *testing.T) {
	const partial = "0 put 100, 0 put 200, 0 put 030, 0123 merge"
	for name, test := range map[string]struct{ steps, expected string }{
		"no keep":                      {partial, "230 100"},
		"a keep":                       {partial + ", 01234 keep 100", "130"},
		"two keeps":                    {partial + ", 01234 keep 100, 01234 keep 100", "130"},
		"the opposite discard":         {partial + ", 01234 delete 100, 01234 keep 100", "130 230"},
		"an edit of the third version": {partial + ", 01234 keep 100, 03 put 044", "144"},
		"a revert of the keep":         {partial + ", 01234 keep 100, 012345 revert 5", "230 100"},
		"a revert of the third edit":   {partial + ", 01234 keep 100, 012345 revert 3", "100"},
		"inputs with a common edit":    {"0 put 100, 0 put 030, 02 put 230, 02 put 034, 01234 merge, 012345 keep 100", "134"},
		"another copy was discarded":   {"0 put 100, 0 put 400, 0 put 200, 0 put 030, 01234 merge, 012345 delete 400, 0123456 keep 100", "130"},
		"another copy stays":           {"0 put 100, 0 put 400, 0 put 200, 0 put 030, 01234 merge, 012345 keep 100", "130 400"},
		"a second keep":                {"0 put 100, 0 put 400, 0 put 200, 0 put 030, 01234 merge, 012345 keep 100, 0123456 keep 400", "430"},
		"all inputs overlap":           {"0 put 110, 0 put 200, 0 put 030, 0123 merge, 01234 keep 110", "110"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runHistory(t, strings.Split(test.steps, ", ")...).expectDocuments(strings.Fields(test.expected)...)
		})
	}
}

func TestMoveDuringAPendingMergeMovesBothVersions(t *testing.T) {
	runHistory(t, "0 put 100", "0 put 020", "012 merge", "0123 move").expectFiles(fileMap{"moved.txt": formatDocument("120")})
	runHistory(t, "0 put 100", "0 put 020", "012 move").expectFiles(fileMap{"moved.txt": formatDocument("120")})
	runHistory(t, "0 put 100", "0 put 200", "012 move").expectFiles(fileMap{documentPath: formatDocument("100"), "moved.txt": formatDocument("200")})
}
