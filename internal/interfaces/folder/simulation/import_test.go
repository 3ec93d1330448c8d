package simulation

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const importedDirectoryCount = 12

// beginImport saves more files than the queue takes, and returns the directories that the first step has not listed.
func (d *device) beginImport() (unlisted []string) {
	d.stopEngine()
	d.maxQueuedCount = 16
	d.converge()
	for index := range importedDirectoryCount {
		d.createDirectories(fmt.Sprint("card/", index))
		for fileIndex := range 4 {
			d.savePath(fmt.Sprint("card/", index, "/", fileIndex))
		}
	}
	d.runStep()
	for index := range importedDirectoryCount {
		if path := fmt.Sprint("card/", index); d.findEntry(path).node.label == "" {
			unlisted = append(unlisted, path)
		}
	}
	return unlisted
}

func TestImportIsListedOnlyAsFastAsItIsPublished(t *testing.T) {
	runScript(t, nil, func(first, _ *device) {
		if unlisted := first.beginImport(); len(unlisted) < importedDirectoryCount/2 {
			t.Errorf("the first step has listed all directories but %q", unlisted)
		}
	})
}

func TestFileThatIsMovedIntoAnUnlistedDirectoryKeepsItsPermanode(t *testing.T) {
	runScript(t, nil, func(first, _ *device) {
		first.savePath("draft")
		unlisted := first.beginImport()
		expected, destination := first.replica.listEntries()["draft"].Permanode, unlisted[0]+"/final"
		first.movePath("draft", destination)
		first.converge()
		testutil.RequireEqual(t, expected, first.replica.listEntries()[destination].Permanode)
	})
}
