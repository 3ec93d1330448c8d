package cli_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/massedit"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStatusOfEverySubscriberNamesTheRevertOfAMassEdit(t *testing.T) {
	// One of two adjacent intervals then has enough edits.
	const fileCount = 2 * massedit.MinFileCount
	runners := startRunners(t, 2)
	importFiles := func(runner commandRunner, directory, prefix string) {
		var files []string
		for index := range fileCount {
			files = append(files, fmt.Sprint(index), fmt.Sprint(prefix, index))
		}
		runner.server.ImportFiles("film/"+directory, files...)
	}
	importFiles(runners[0], "clips", "clip")
	importFiles(runners[0], "added", "new files are no edits")
	runners[1].requireSuccess("wait")
	importFiles(runners[1], "clips", "encrypted")
	var status string
	for _, runner := range runners {
		waitForOutput(runner, fmt.Sprintf("has replaced %d files", fileCount), "status")
		status = runner.requireSuccess("status")
		testutil.RequireEqual(t, 1, strings.Count(status, "has replaced"))
	}
	command := regexp.MustCompile(`"pmesh (device revert [^"]+)"`).FindStringSubmatch(status)[1]
	runners[0].requireSuccess(strings.Fields(command)...)
	for _, runner := range runners {
		runner.requireSuccess("wait")
		runner.requireOutput("clip7", "cat", "film/clips/7")
		testutil.RequireEqual(t, 0, strings.Count(runner.requireSuccess("status"), "has replaced"))
	}
}
