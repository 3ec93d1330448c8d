package web_test

import (
	"archive/tar"
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// selectEntries clicks the checkboxes of the named entries. A name that starts with "+" is clicked with Shift.
func (p *tab) selectEntries(names ...string) {
	p.t.Helper()
	for _, name := range names {
		p.waitForResult("true", `(name) => {
			const checkbox = [...document.querySelectorAll('.selector input')].find((input) => input.ariaLabel === 'Select ' + name.replace(/^\+/, ''));
			return checkbox?.dispatchEvent(new MouseEvent('click', { bubbles: true, shiftKey: name.startsWith('+') }));
		}`, name)
	}
}

func (p *tab) waitForVisibleRow(name string) {
	p.t.Helper()
	p.waitForResult("true", `(name) => {
		const link = [...document.querySelectorAll('.entry-name')].find((candidate) => candidate.textContent === name);
		const { x, y, height } = link.getBoundingClientRect();
		return document.elementFromPoint(x + 1, y + height / 2) === link;
	}`, name)
}

func listArchive(t *testing.T, content string) (names []string) {
	archive := tar.NewReader(strings.NewReader(content))
	for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
		testutil.RequireNoError(t, err)
		names = append(names, header.Name)
	}
	return names
}

func TestLargeDirectoryIsSortedAndKeepsItsPosition(t *testing.T) {
	server := startPeers(t, 1)[0]
	names := writeClips(t, server, 230)
	server.WriteFile("film/clips/Take 10.mov", "the largest of the clips")
	server.WriteFile("film/clips/take 9.mov", "small")
	names = append(names, "take 9.mov", "Take 10.mov")
	page := openPage(t, server, "film", "clips", "Next")
	page.waitForEntries(names[100:200]...)
	page.evaluateScript(`() => new Promise((resolve) => {
		document.querySelector('main').addEventListener('scrollend', resolve);
		document.querySelector('[data-path$="00170.mov"]').scrollIntoView({ block: 'center' });
	})`)
	page.runActions(chromedp.Reload())
	page.waitForEntries(names[100:200]...)
	page.waitForVisibleRow("clip-00170.mov")
	page.waitForText(".pager", "101–200 of 232 files (3.25 kB)")
	page.submitText(".pager input", "3")
	page.waitForEntries(names[200:]...)

	page.submitText("#header input", "00188")
	page.activateControls("film/clips")
	page.waitForVisibleRow("clip-00188.mov")
	page.activateControls("Close details")
	page.waitForEntries(names[100:200]...)

	page.activateControls("Sort by size")
	slices.Reverse(names)
	page.waitForEntries(append([]string{"Take 10.mov"}, names[2:101]...)...)
	page.activateControls("Sort by name", "Sort by name")
	page.runActions(chromedp.Reload())
	page.waitForEntries(names[:100]...)
}

func TestSelectedEntriesAreTaggedDownloadedMovedAndDeleted(t *testing.T) {
	server := startPeers(t, 1)[0]
	for _, path := range []string{"a.mov", "b.mov", "c.mov", "d.mov", "audio/tone.wav", markup + "/b.mov"} {
		server.WriteFile("film/"+path, path)
	}
	page := openPage(t, server, "film")
	page.selectEntries("audio", "+c.mov")
	page.waitForText(".selection-bar", "4 items selected")
	page.activateControls("Tag selected")
	page.submitText("dialog input", "select")
	page.waitForText("#toasts", "Added the tag “select” to 4 items")
	testutil.RequireEqual(t, [][]string{{"select"}, {}}, [][]string{getEntry(t, server, "film/c.mov").Tags, getEntry(t, server, "film/d.mov").Tags})
	page.checkView("selection")
	page.activateControls("Download selected")
	testutil.RequireEqual(t, []string{"audio/", "audio/tone.wav", "a.mov", "b.mov", "c.mov"}, listArchive(t, page.takeDownload(".tar")))

	page.activateControls("Move selected")
	page.waitForText(".picker", markup)
	page.checkView("move")
	page.activateControls("Open " + markup)
	page.waitForText(".picker", "No folders here")
	page.activateControls("Move here")
	page.waitForText("#toasts", "Moved 3 items", "1 item failed", "“b.mov” already exists")
	testutil.RequireEqual(t, []string{"a.mov", "audio", "b.mov", "c.mov"}, listNames(t, server, "film/"+markup))
	testutil.RequireEqual(t, markup+"/b.mov", server.ReadFile("film/"+markup+"/b.mov"))

	page.waitForText(".selection-bar", "1 item selected")
	page.selectEntries("d.mov")
	page.activateControls("Delete selected", "Delete")
	page.waitForText("#toasts", "Deleted 2 items")
	testutil.RequireEqual(t, []string{markup}, listNames(t, server, "film"))
}

func TestFileIsMovedIntoANewDirectoryOfAnotherProject(t *testing.T) {
	server := startPeers(t, 1)[0]
	_, err := server.CreateProjects(t.Context(), "trailer")
	testutil.RequireNoError(t, err)
	server.WriteFile("film/logo.txt", "logo")
	page := openPage(t, server, "film", "logo.txt", "Move", "Parent folder", "Open trailer")
	page.waitForText(".picker strong", "trailer")
	page.submitText("dialog input", "titles")
	page.waitForText("#toasts", "Moved “logo.txt” to “trailer/titles”")
	testutil.RequireEqual(t, "logo", server.ReadFile("trailer/titles/logo.txt"))
	page.waitForText("#view", "This folder is empty")
}

func TestSearchMatchesTagsAndIgnoresAccents(t *testing.T) {
	server := startPeers(t, 1)[0]
	for _, name := range []string{"Été 10.mov", "été 9.mov", "pier.mov", "notes.txt"} {
		server.WriteFile("film/"+name, name)
	}
	_, err := server.UpdateMetadata(t.Context(), "film/pier.mov", apitype.MetadataUpdate{AddTags: []string{"Exterior"}})
	testutil.RequireNoError(t, err)
	page := openPage(t, server)
	for text, expected := range map[string][]string{"ete": {"été 9.mov", "Été 10.mov"}, "exterior": {"pier.mov"}, "*.txt": {"notes.txt"}} {
		page.submitText("#header input", text)
		page.waitForEntries(expected...)
	}
}

func TestBundleIsBrowsedAsADirectoryAndRestoredAsAFile(t *testing.T) {
	server := startPeers(t, 1)[0]
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: "cut.fcpbundle/events.txt"}))
	testutil.RequireNoError(t, writer.Close())
	_, err := server.PutTree(t.Context(), "film", &archive)
	testutil.RequireNoError(t, err)
	server.WriteFile("film/cut.fcpbundle/events.txt", "second cut")
	page := openPage(t, server, "film")
	page.waitForText("#view", "Bundle", "10 B")
	page.activateControls("cut.fcpbundle", "events.txt")
	page.waitForText("#details", "second cut", "those of the bundle")
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[multiple]"), []string{writeLocalFile(t, t.TempDir(), "extra", "extra")}))
	page.waitForText("#toasts", "Nothing was uploaded", "part of a bundle")
	page.activateControls("cut.fcpbundle")
	page.waitForText("#details", "syncs as one version", "Current")
	page.checkView("bundle")
	page.activateControls("Restore the version of ")
	page.waitForText("#toasts", "Restored")
	testutil.RequireEqual(t, "", server.ReadFile("film/cut.fcpbundle/events.txt"))
}

func TestTimeInTheFileTableHasTheExactTimeAsItsTooltip(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/clip.bin", "clip")
	page := openPage(t, server, "film")
	page.waitForEntries("clip.bin")
	actual, err := time.Parse(time.RFC3339Nano, page.evaluateScript(`() => document.querySelector('td.optional [title]')?.title`))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, getEntry(t, server, "film/clip.bin").ModTime.UnixNano(), actual.UnixNano())
}

func TestSearchFindsATagWithAWildcardCharacter(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.ImportFiles("film", "5.mov", "five", "pier.mov", "pier")
	_, err := server.UpdateMetadata(t.Context(), "film/pier.mov", apitype.MetadataUpdate{AddTags: []string{"usable?", "5*"}})
	testutil.RequireNoError(t, err)
	page := openPage(t, server)
	page.submitText("#header input", "usable?")
	page.waitForEntries("pier.mov")
	page.submitText("#header input", "5*")
	page.waitForEntries("5.mov", "pier.mov")
}

func TestBundleAndItsDirectoryAreDeleted(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.ImportBundle("film/cut.fcpbundle", "events/first.txt", "first", "index", "index")
	page := openPage(t, server, "film", "cut.fcpbundle", "Details of events", "Delete")
	page.waitForText("dialog", "with everything inside")
	server.WriteFile("film/cut.fcpbundle/events/first.txt", "newer")
	page.activateControls("Delete")
	page.waitForText("#toasts", "“events” is still there")
	testutil.RequireEqual(t, "newer", server.ReadFile("film/cut.fcpbundle/events/first.txt"))
	page.activateControls("Delete", "Delete")
	page.waitForEntries("index")
	page.activateControls("film", "Details of cut.fcpbundle", "Delete", "Delete")
	page.waitForText("#view", "This folder is empty")
}
