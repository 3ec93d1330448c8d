//go:build linux

package unit

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestReceiverGetsTheUnicodeFormOfAMemberName(t *testing.T) {
	const decomposedName = "sce\u0300ne"
	sender, receiver := createFixtures(t)
	sender.writeFiles(fileMap{decomposedName: "clip"})
	testutil.RequireNoError(t, receiver.installVersion(sender.readVersion()))
	actual := readTree(t, receiver.path)
	testutil.RequireEqual(t, 1, len(actual))
	var violation error
	if actual[decomposedName] != "clip" {
		violation = fmt.Errorf("expected the member %+q, actual %+q", decomposedName, actual)
	}
	testutil.ExpectFailure(t, violation)
}
