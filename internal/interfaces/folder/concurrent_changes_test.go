//go:build linux

package folder_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (d *device) listConflictKinds() (kinds []apitype.ConflictKind) {
	d.requireNoError(d.node.Namespace().ListConflicts(d.T.Context(), d.project, func(conflict namespace.Conflict) error {
		kinds = append(kinds, conflict.Kind)
		return nil
	}))
	slices.Sort(kinds)
	return kinds
}

// changeConcurrently publishes what change does to both folders while a is offline, and then syncs them.
func changeConcurrently(a, b *device, change func()) {
	a.setConnected(false)
	change()
	a.scanFolder()
	b.scanFolder()
	a.setConnected(true)
	syncDevices(a, b)
}

func TestRenameOverAnEqualFileSurvivesADeleteOfThatFile(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"clip": "v1", "copy": "v1"})
	changeConcurrently(a, b, func() {
		a.RenamePath("copy", "clip")
		b.RemovePath("clip")
	})
	expectFiles(snapshot{"clip": "v1"}, a, b)
	testutil.RequireEqual(t, []apitype.ConflictKind{apitype.ConflictLostDelete}, b.listConflictKinds())
}

func TestOppositeResolutionsOfADocumentAreNotMerged(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"script.txt": "scene\nending\n"})
	edits := []string{"scene\nending A\n", "scene\nending B\n"}
	changeConcurrently(a, b, func() {
		a.WriteFile("script.txt", edits[0])
		a.scanFolder()
		b.WriteFile("script.txt", edits[1])
	})
	copyName := formatConflictName("script.txt", edits[0])
	expectFiles(snapshot{"script.txt": edits[1], copyName: edits[0]}, a, b)
	changeConcurrently(a, b, func() {
		a.RenamePath(copyName, "script.txt")
		b.RemovePath(copyName)
	})
	expectContents(edits, a, b)
}

func TestDeleteInAStoppedFolderIsConcurrentWithLaterPutsAndTags(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"confirmed": "v1", "tagged": "v2", "seen": "v1"})
	confirmFile := func(path string) {
		batch, err := b.node.Namespace().NewBatch(t.Context(), b.project, namespace.BatchOptions{ConfirmUnchanged: true})
		b.requireNoError(err)
		defer batch.Close()
		b.requireNoError(batch.AddFile(t.Context(), path, strings.NewReader("v1"), namespace.PutOptions{}))
		_, err = batch.Commit(t.Context())
		b.requireNoError(err)
	}
	confirmFile("seen")
	b.addTag("seen", "red")
	syncDevices(a, b)
	a.stopSync()
	for path := range a.readFiles() {
		a.RemovePath(path)
	}
	confirmFile("confirmed")
	b.addTag("tagged", "red")
	a.waitForClaimsOf(b)
	a.startSync()
	expectFiles(snapshot{"confirmed": "v1"}, a, b)
	testutil.RequireEqual(t, []apitype.ConflictKind{apitype.ConflictLostDelete, apitype.ConflictLostMetadata}, b.listConflictKinds())
}
