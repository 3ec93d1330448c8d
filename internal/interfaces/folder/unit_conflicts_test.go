//go:build linux

package folder_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/foldertest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// waitForClaimsOf does not need a running folder on d.
func (d *device) waitForClaimsOf(source *device) {
	d.T.Helper()
	testutil.WaitUntil(d.T, func() error {
		if expected, actual := source.summarizeClaims(), d.summarizeClaims(); actual != expected {
			return fmt.Errorf("expected the claims %v, actual %v", expected, actual)
		}
		return nil
	})
}

// listConflictCopies returns the names of the conflict copies in the project's root.
func (d *device) listConflictCopies() (names []string) {
	page, err := d.node.Namespace().ListEntries(d.T.Context(), d.project, "", namespace.ListOptions{})
	d.requireNoError(err)
	for _, entry := range page.Entries {
		if entry.IsConflict {
			names = append(names, entry.Name)
		}
	}
	return names
}

func (d *device) updateMetadata(path string, update namespace.MetadataUpdate) {
	_, err := d.node.Namespace().UpdateMetadata(d.T.Context(), d.project, path, update)
	d.requireNoError(err)
}

func TestPartialCopyOfABundleDoesNotTakeItsName(t *testing.T) {
	t.Parallel()
	for name, partial := range map[string]snapshot{
		"absent member":    {"settings": "v1"},
		"truncated member": {"settings": "v1", "event/data": "da"},
		"temporary file":   {"settings": "v1", "event/.data.Xq3f9A": "da"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startCarriedPair(t, name != "truncated member")
			a.WriteFiles(snapshot{library + "/settings": "v1", library + "/event/data": "data"})
			a.scanFolder()
			if name != "truncated member" {
				b.waitForClaimsOf(a)
			}
			for member, content := range partial {
				b.WriteFile(path.Join(library, member), content)
			}
			b.addFolder("")
			complete := snapshot{"settings": "v1", "event/data": "data"}
			expectLibraries([]snapshot{complete, partial}, a, b)
			testutil.RequireEqual(t, []any{complete, 1}, []any{a.listLibraries()[0], len(a.listConflictCopies())})
		})
	}
}

func TestPartialCopyDoesNotOutrankTheResolutionOfAConflict(t *testing.T) {
	a, b := startCarriedPair(t, true)
	complete := snapshot{"settings": "v1", "event/data": "data"}
	a.WriteFiles(snapshot{library + "/settings": "v1", library + "/event/data": "data"})
	for _, truncated := range []string{"d", "da"} {
		a.scanFolder()
		b.waitForClaimsOf(a)
		b.WriteFile(library+"/event/data", truncated)
		b.addFolder("")
		expectLibraries([]snapshot{complete, {"event/data": truncated}}, a, b)
		testutil.RequireEqual(t, complete, a.listLibraries()[0])
		b.requireNoError(b.manager.RemoveFolder(b.getFolder()))
		b.stopSync()
		b.RemovePath("")
		a.RemovePath(a.listConflictCopies()[0])
	}
}

func TestDirectoryThatGetsABundleNameKeepsItsTagsAndAConcurrentEdit(t *testing.T) {
	a, b := startPair(t, linux, snapshot{"draft/event/data": "0", "draft/settings": "0"})
	a.updateMetadata("draft/settings", namespace.MetadataUpdate{AddTags: []string{"final"}})
	b.setConnected(false)
	a.RenamePath("draft", library)
	b.WriteFile("draft/event/data", "BB")
	a.scanFolder()
	b.scanFolder()
	b.setConnected(true)
	syncDevices(a, b)
	for _, d := range []*device{a, b} {
		d.requireNoError(d.Compare(snapshot{library + "/event/data": "BB", library + "/settings": "0"}))
	}
	testutil.RequireEqual(t, []string{"final"}, b.getEntry(library+"/settings").Tags)
}

func TestEditOfADirectoryThatWasRenamedAndSavedAsABundleIsAConflict(t *testing.T) {
	t.Parallel()
	for name, isLate := range map[string]bool{"published offline": false, "found after the conversion": true} {
		t.Run(name, func(t *testing.T) {
			a, b := startPair(t, linux, snapshot{"draft/event/data": "0", "draft/settings": "0"})
			a.stopSync()
			b.stopSync()
			b.setConnected(isLate)
			a.RenamePath("draft", library)
			a.WriteFile(library+"/settings", "AA")
			b.WriteFile("draft/event/data", "BB")
			a.startSync()
			if a.scanFolder(); isLate {
				b.waitForClaimsOf(a)
			}
			b.startSync()
			b.scanFolder()
			b.setConnected(true)
			concurrent := snapshot{"event/data": "BB"}
			if isLate {
				concurrent["settings"] = "0"
			}
			expectLibraries([]snapshot{{"event/data": "0", "settings": "AA"}, concurrent}, a, b)
			for _, d := range []*device{a, b} {
				testutil.RequireEqual(t, []int{1, 2 + len(concurrent)}, []int{len(d.listConflictCopies()), len(d.readFiles())})
			}
		})
	}
}

func TestPartialCopyOfAPlainLibraryDoesNotConvertIt(t *testing.T) {
	t.Parallel()
	for name, partial := range map[string]snapshot{
		"absent member":    {"settings": "v1"},
		"truncated member": {"settings": "v1", "event/data": "da"},
		"large member":     {"media/clip": strings.Repeat("x", largeSize)},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startCarriedPair(t, true)
			complete := snapshot{"settings": "v1", "event/data": "data", "media/clip": strings.Repeat("x", largeSize)}
			for member, content := range complete {
				a.putFile(path.Join(library, member), content)
			}
			b.waitForClaimsOf(a)
			for member, content := range partial {
				b.WriteFile(path.Join(library, member), content)
			}
			b.addFolder("")
			syncDevices(a, b)
			for _, d := range []*device{a, b} {
				d.requireNoError(foldertest.Tree{Root: d.GetPath(library)}.Compare(complete))
			}
			expectedCopies := []snapshot{}
			if name == "truncated member" {
				expectedCopies = append(expectedCopies, partial)
			}
			testutil.RequireEqual(t, expectedCopies, a.listLibraries()[1:])
		})
	}
}
