//go:build linux

package folder_test

import (
	"errors"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStalledRewriteInPlaceIsNotPublished(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"clip": "old old"})
	file := a.openForWriting("clip")
	_, err := file.WriteString("new")
	a.requireNoError(err)
	a.waitForStatus(apitype.FolderSyncing, "clip", "open for writing")
	a.WriteFile("later", "v1")
	b.waitForFiles(snapshot{"clip": "old old", "later": "v1"})
	_, err = file.WriteString(" new")
	a.requireNoError(errors.Join(err, file.Close()))
	expectFiles(snapshot{"clip": "new new", "later": "v1"}, a, b)
	testutil.RequireEqual(t, []string{"new new", "old old"}, a.listHistory("clip"))
}
