package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// writeClips saves fileCount files in film/clips and returns their names in listing order.
func writeClips(t testing.TB, server *apitest.Server, fileCount int) (names []string) {
	project, err := server.Node.ResolveProject(t.Context(), apitest.Project)
	testutil.RequireNoError(t, err)
	batch, err := server.Node.Namespace().NewBatch(t.Context(), project, namespace.BatchOptions{})
	testutil.RequireNoError(t, err)
	defer batch.Close()
	for index := range fileCount {
		names = append(names, fmt.Sprintf("clip-%05d.mov", index))
		testutil.RequireNoError(t, batch.AddFile(t.Context(), "clips/"+names[index], strings.NewReader(names[index]), namespace.PutOptions{}))
	}
	_, err = batch.Commit(t.Context())
	testutil.RequireNoError(t, err)
	return names
}

func TestDirectoryIsPagedAndShowsRemoteChanges(t *testing.T) {
	servers := startPeers(t, 2)
	names := writeClips(t, servers[0], 230)
	page := openPage(t, servers[0], "film", "clips")
	page.waitForEntries(names[:100]...)
	page.activateControls("Next")
	page.waitForEntries(names[100:200]...)
	page.checkView("paged")
	page.runActions(chromedp.KeyEvent(kb.Enter)) // The new page's "Next" has the focus.
	page.waitForEntries(names[200:]...)
	servers[1].WriteFile("film/clips/remote.mov", "remote")
	page.waitForEntries(append(names[200:], "remote.mov")...)
	page.activateControls("Previous")
	page.waitForEntries(names[100:200]...)
	page.activateControls("Search this folder")
	page.submitText("#view [name=name]", "00229")
	page.waitForEntries("clip-00229.mov")
}

// BenchmarkOpenLargeDirectory times a load of the whole page, until the directory's first rows have been painted.
func BenchmarkOpenLargeDirectory(b *testing.B) {
	server := apitest.StartMesh(b, 1)[0]
	names := writeClips(b, server, 50_000)
	page := openPage(b, server, "film", "clips")
	for b.Loop() {
		page.runActions(chromedp.Reload())
		page.waitForEntries(names[:100]...)
		page.evaluateScript(`() => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)))`)
	}
}

func TestEntriesAreCreatedRenamedDeletedAndRestored(t *testing.T) {
	server := startPeers(t, 1)[0]
	page := openPage(t, server, "film")
	page.waitForText("#view", "This folder is empty")
	page.checkView("empty")
	page.activateControls("New folder")
	for name, expected := range map[string]string{"..": "cannot be “.” or “..”", "a/b": "contain “/”"} {
		page.submitText("dialog input", name)
		page.waitForText("dialog", expected)
	}
	page.submitText("dialog input", " "+markup+" ")
	page.activateControls(markup)
	directory := "film/" + markup
	server.WriteFile(directory+"/a.txt", "a")
	server.WriteFile(directory+"/b.txt", "b")

	page.activateControls("a.txt", "Rename")
	page.waitForResult("a", `() => { const { value, selectionStart, selectionEnd } = document.activeElement; return value.slice(selectionStart, selectionEnd); }`)
	page.submitText("dialog input", "b.txt")
	page.waitForText("dialog", "already exists")
	page.checkView("rename")
	page.submitText("dialog input", markup+".txt")
	page.waitForEntries(markup+".txt", "b.txt")
	page.waitForText("#details h2", markup+".txt")
	testutil.RequireEqual(t, "b", server.ReadFile(directory+"/b.txt"))

	page.activateControls("Delete", "Delete")
	page.waitForEntries("b.txt")
	testutil.RequireEqual(t, []string{"b.txt"}, listNames(t, server, directory))
	page.activateControls("Deleted files", markup+".txt")
	page.waitForText("#details", "Deleted by peer0")
	page.checkView("deleted")
	page.activateControls("Restore " + markup + ".txt")
	page.waitForText("#view", "No deleted files")
	testutil.RequireEqual(t, "a", server.ReadFile(directory+"/"+markup+".txt"))

	page.activateControls("film", "Details of "+markup, "Delete", "Delete")
	page.waitForText("#view", "This folder is empty")
	page.activateControls("Deleted files", "Restore "+markup)
	page.waitForText("#view", "No deleted files")
	testutil.RequireEqual(t, []string{markup + ".txt", "b.txt"}, listNames(t, server, directory))
}

func TestTagsAreEditedAndSearched(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/Interview.braw", "interview")
	server.WriteFile("film/day 1/"+markup, "other")
	_, err := server.UpdateMetadata(t.Context(), "film/Interview.braw", apitype.MetadataUpdate{Attributes: map[string]*string{"<b>lens": new(markup)}})
	testutil.RequireNoError(t, err)
	page := openPage(t, server, "film", "Interview.braw")
	page.submitText("#details [name=tag]", markup)
	page.waitForText(".tags", markup)
	page.waitForText("#details dl", "<b>lens", markup)
	testutil.RequireEqual(t, []string{markup}, getEntry(t, server, "film/Interview.braw").Tags)
	page.runActions(chromedp.KeyEvent(kb.Escape))
	page.waitForResult("Interview.braw", `() => document.activeElement.textContent`)

	page.runActions(chromedp.KeyEvent("/"))
	page.submitText("#header input:focus", "<IMG")
	page.waitForEntries(markup, "Interview.braw") // The second has it as a tag.
	page.checkView("search")
	page.submitText("#view [name=min_size]", "large")
	page.waitForText("[role=alert]", "“large”")
	page.submitText("#view [name=min_size]", "1 MB")
	page.waitForText("#view", "Nothing found")
	page.activateControls("film", markup)
	page.waitForEntries("Interview.braw")
	page.activateControls("Interview.braw", "Remove tag "+markup)
	page.waitForText("#view", "Nothing found")
	testutil.RequireEqual(t, []string{}, getEntry(t, server, "film/Interview.braw").Tags)
}

func TestEarlierVersionIsDownloadedAndRestored(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/cut.edl", "first cut")
	server.WriteFile("film/cut.edl", "second cut")
	page := openPage(t, server, "film", "cut.edl")
	page.waitForText("#details", "second cut", "Current", "peer0 · 9 B", "peer0 · 10 B")
	page.checkView("history")
	page.activateControls("Preview the version of ")
	page.waitForText("dialog .preview", "first cut")
	page.waitForText("dialog .diff", "first cut", "second cut")
	page.checkView("old-version")
	page.activateControls("Cancel")
	page.evaluateScript(`() => document.querySelector('ol li:last-child button:last-child').click()`)
	testutil.RequireEqual(t, "first cut", page.takeDownload(".edl"))
	page.activateControls("Restore the version of ")
	page.waitForText(".preview", "first cut")
	testutil.RequireEqual(t, "first cut", server.ReadFile("film/cut.edl"))
}

func TestConflictsAreResolvedInEachWay(t *testing.T) {
	servers := startPeers(t, 2)
	paths := []string{"film/1 " + markup + ".txt", "film/2.txt", "film/3.txt"}
	page := openPage(t, servers[0], "Activity", "Pause syncing")
	page.waitForText("#header", "No device connected")
	for _, path := range paths {
		servers[0].WriteFile(path, "left")
		servers[1].WriteFile(path, "right")
	}
	page.activateControls("Resume syncing", "Conflicts")
	page.waitForText("#view", markup, "2.txt", "3.txt", "peer0", "peer1")
	servers[0].SyncProjects()
	page.checkView("conflicts")
	otherContent := map[string]string{"left": "right", "right": "left"}
	expected := map[string]string{
		paths[0]: servers[0].ReadFile(paths[0]), paths[1]: otherContent[servers[0].ReadFile(paths[1])],
		paths[2]: servers[0].ReadFile(paths[2]), "film/4.txt": otherContent[servers[0].ReadFile(paths[2])],
	}
	page.activateControls("Other version")
	page.waitForText(".preview", otherContent[expected[paths[0]]])
	page.activateControls("Keep current")
	page.waitForText("#view h2", "2.txt")
	page.activateControls("Keep other")
	page.waitForText("#view h2", "3.txt")
	page.activateControls("Keep both")
	page.submitText("dialog input", "4.txt")
	page.waitForText("#view", "No conflicts")
	for path, content := range expected {
		testutil.RequireEqual(t, content, servers[0].ReadFile(path))
	}
}

func TestDirectoryDeletedDuringItsMoveIsRestored(t *testing.T) {
	servers := startPeers(t, 2)
	servers[0].WriteFile("film/old/clip", "clip")
	servers[1].SyncProjects()
	servers[1].Stop()
	_, err := servers[0].Move(t.Context(), "film/old", "film/new")
	testutil.RequireNoError(t, err)
	servers[0].Stop()
	server := servers[1].Restart()
	_, err = server.Delete(t.Context(), "film/old", client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
	servers[0].Restart()
	page := openPage(t, server, "Conflicts", "Restore")
	page.waitForText("#view", "No conflicts")
	testutil.RequireEqual(t, "clip", server.ReadFile("film/new/clip"))
}
