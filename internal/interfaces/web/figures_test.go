package web_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
)

func TestActivityThatOpensDuringATransferHasItsTotalAndNoEstimateWhileItStalls(t *testing.T) {
	servers := startPeers(t, 2)
	offerFiles(t, servers, 10, 3_000_000, 16_000_000)
	page := openPage(t, servers[0], "Activity")
	page.waitForProgress("Transfer of film", 6_000_000)
	openPage(t, servers[0], "Activity").waitForText("#view", "of 30 MB")
	page.waitForResult("false", `() => document.querySelector('.transfer').innerText.includes('left')`)
}

func TestSortedSearchShowsTheBestOfAllMatches(t *testing.T) {
	server := startPeers(t, 1)[0]
	var namesAndContents []string
	for index := range 500 {
		namesAndContents = append(namesAndContents, fmt.Sprintf("take %d.mov", index), strings.Repeat("x", 1+index))
	}
	server.ImportFiles("film/clips", namesAndContents...)
	page := openPage(t, server)
	page.submitText("#header input", "take")
	const getEnds = `() => [...document.querySelectorAll('.entry-name')].map((link) => link.textContent).filter((_, index) => index % 199 === 0)`
	page.waitForResult("take 0.mov,take 199.mov", getEnds)
	page.activateControls("Sort by size")
	page.waitForResult("take 499.mov,take 300.mov", getEnds)
}

func TestTextOfAnyExtensionIsComparedWithBothSidesOfALongChange(t *testing.T) {
	server := startPeers(t, 1)[0]
	for _, word := range []string{"before", "after"} {
		var text strings.Builder
		for index := range 5000 {
			fmt.Fprintf(&text, "%s\t%d\n", word, index)
		}
		server.WriteFile(apitest.Project+"/budget.tsv", text.String())
	}
	page := openPage(t, server, "Changes", "Differences")
	page.waitForResult("5000,5000", `() => ['removed', 'added'].map((name) => document.querySelectorAll('.diff .' + name).length)`)
}
