package web_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLogListsChangesWithTheirDifferencesSideBySide(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/notes/scene.txt", "one\ntwo\nthree\nfour\n")
	update := apitype.MetadataUpdate{AddTags: []string{markup}}
	for index := range 98 {
		update.AddTags = append(update.AddTags, fmt.Sprint("tag", index))
	}
	_, err := server.UpdateMetadata(t.Context(), "film/notes", update)
	testutil.RequireNoError(t, err)
	server.WriteFile("film/notes/scene.txt", "one\r\n2\r\n"+markup+"\r\nthree\r\n")
	page := openPage(t, server, "film", "Recent changes")
	page.waitForText("#view", "edited film/notes/scene.txt", "added the tag “"+markup+"” to film/notes")
	page.checkView("log")
	page.activateControls("Differences")
	page.waitForResult("1 one|1 one,2-two|2+2,|3+"+markup+",3 three|4 three,4-four|",
		`() => [...document.querySelectorAll('dialog .line-pair')].map((row) => [...row.children].map((side) => side.textContent).join('|'))`)
	page.waitForResult("true,true", `() => [...document.querySelectorAll('.line-pair .added')].map((side) => side.offsetLeft > side.parentNode.offsetLeft)`)
	page.checkView("log-differences")
	page.activateControls("Close", "Older changes")
	page.waitForText("#view", "added film/notes/scene.txt")
	page.waitForResult("2", `() => document.querySelectorAll('#view li').length`)
	page.submitText("#view input[name=member]", "nobody")
	page.waitForText("#view", "No member is called “nobody”")
}
