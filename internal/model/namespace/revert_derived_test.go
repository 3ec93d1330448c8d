package namespace

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRevertUndoesTouchedVersionAndNamesEditedOne(t *testing.T) {
	editor, infected := newPeer(t, 'a', 10), newPeer(t, 'b', 20)
	editor.putFiles(fileMap{"touched": "good", "edited": "good", "restored": "good"})
	mergePeers(editor, infected)
	infected.putFiles(fileMap{"touched": "bad", "edited": "bad", "restored": "bad"})
	mergePeers(editor, infected)
	editor.publishAsFolder("touched", "bad", getEntryBase(editor.requireEntry("touched")))
	editor.publishAsFolder("edited", "bad, edited", getEntryBase(editor.requireEntry("edited")))
	editor.putText("restored", "good")

	summary, err := editor.RevertDevice(editor.ctx, editor.project, infected.device, time.Unix(0, 0))
	testutil.RequireNoError(t, err)
	editor.expectFiles(fileMap{"touched": "good", "edited": "bad, edited", "restored": "good"})
	testutil.RequireEqual(t, []string{"edited"}, summary.DerivedPaths)
}
