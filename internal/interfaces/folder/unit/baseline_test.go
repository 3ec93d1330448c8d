//go:build linux

package unit

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEditOfAVersionWhoseManifestIsGoneIsConcurrent(t *testing.T) {
	author, _ := createFixtures(t)
	author.writeFiles(fileMap{"event": "1", "Render Files/frame": "rendered"})
	_, f := createFixtures(t)
	var requested []tree.Root
	f.known, f.options.RequestTrees = author.readVersion(), func(roots []tree.Root) { requested = roots }
	f.writeFiles(fileMap{"event": "edited"})
	info, err := f.Stat(f.getLocation(), nil)
	testutil.RequireNoError(t, err)
	_, err = f.Read(t.Context(), f.getLocation(), leaf.ReadOptions{Expected: info.StatSignature}, f.writer)
	testutil.RequireErrorText(t, "waiting for another device", err)
	testutil.RequireEqual(t, []tree.Root{author.known.Bundle.Manifest}, requested)

	f.fetchDeadlines.Store(author.known.Root, time.Time{})
	testutil.RequireEqual(t, true, f.IsConcurrent(author.known, f.readVersion()))
}
