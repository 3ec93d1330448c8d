package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestChangesToBothSidesOfAConflictAreAllPublished(t *testing.T) {
	for _, commands := range []string{
		"rm a/file, rm COPY", "rm a", "mv a/file b, rm COPY", "mv COPY b, rm a/file", "mv a/file b, mv COPY c", "rm a/file, save COPY",
		"mv a/file b, mkdir c, mv COPY c/d", "mv a/file b, mv COPY a/file", "mv a/file b, rm a", "mv COPY b, rm a",
	} {
		for variant := range 4 {
			isEdit, isStopped := variant&1 != 0, variant&2 != 0
			t.Run(fmt.Sprintf("%s/edit=%t,stopped=%t", commands, isEdit, isStopped), func(t *testing.T) {
				runScript(t, []string{"a"}, func(first, second *device) {
					if isEdit {
						first.savePath("a/file")
						first.converge()
					}
					for _, d := range first.devices {
						d.savePath("a/file")
						d.runFor(convergenceDuration)
					}
					if first.converge(); isStopped {
						first.stopEngine()
					}
					first.runCommands(strings.ReplaceAll(commands, "COPY", listEntries(first.disk.root, "")[2].path))
					expected := first.describeFiles()
					first.converge()
					testutil.RequireEqual(t, expected, second.describeFiles())
				})
			})
		}
	}
}
