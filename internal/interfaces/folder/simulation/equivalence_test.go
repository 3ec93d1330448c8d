package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// describeOutcome returns the sorted contents of the project, and what its fold reports as conflicts.
func (d *device) describeOutcome() (outcome []string) {
	for _, listed := range d.replica.listEntries() {
		if !listed.Claim.IsZero() {
			outcome = append(outcome, d.contents[listed.Content.Root].data)
		}
		if listed.IsConflict {
			outcome = append(outcome, "copy")
		}
	}
	testutil.RequireNoError(d.t, d.replica.ReadMirror(d.t.Context(), func(mirror *namespace.Mirror) error {
		view := mirror.View()
		for permanode := range view.ScanConflictCandidates() {
			_, isListed := view.GetPath(permanode)
			locations := view.ListHeads(permanode, claim.KeyLocation)
			for kind, isReported := range map[string]bool{
				"deleted": view.IsDeletedDuringMove(permanode), "lost_delete": isListed && len(view.ListLostRemovals(permanode, claim.KeyContent)) > 0,
				"location": isListed && len(locations) > 1 && !slices.Equal(locations[0].Value, locations[1].Value),
			} {
				if isReported {
					outcome = append(outcome, kind)
				}
			}
		}
		return view.Err()
	}))
	slices.Sort(outcome)
	return outcome
}

// runConcurrentCommands lets the first device publish its commands before it gets the claims of the second or, if isStopped, afterwards.
func runConcurrentCommands(t *testing.T, commands [2]string, hasConflict, isStopped bool) (outcome []string) {
	runScript(t, []string{"d"}, func(first, _ *device) {
		first.runCommands("save d/f, save g")
		if first.converge(); hasConflict {
			for _, d := range first.devices {
				d.savePath("d/f")
				d.runFor(convergenceDuration)
			}
			first.converge()
		}
		copyPath := listEntries(first.disk.root, "")[2].path
		if isStopped {
			first.stopEngine()
		}
		for index, d := range first.devices {
			if d.runCommands(strings.NewReplacer("COPY", copyPath, "NEW", fmt.Sprint("new", index)).Replace(commands[index])); d.engine != nil {
				d.runFor(convergenceDuration)
			}
		}
		first.converge()
		outcome = first.describeOutcome()
	})
	return outcome
}

func TestChangesHaveOneOutcomeWhetherThePeerWasOfflineOrStopped(t *testing.T) {
	for hasConflict, commands := range map[bool][]string{
		false: {"rm d/f", "save d/f", "mv d/f d/NEW", "mv d/f NEW", "mv d/f NEW, save NEW", "rm d/f, mv g d/f", "rm d", "mv d NEW"},
		true:  {"rm d/f", "rm COPY", "rm d/f, mv COPY d/f", "mv d/f NEW", "mv COPY NEW"},
	} {
		for _, first := range commands {
			for _, second := range commands {
				t.Run(fmt.Sprintf("conflict=%t:%s|%s", hasConflict, first, second), func(t *testing.T) {
					pair := [2]string{first, second}
					testutil.RequireEqual(t, runConcurrentCommands(t, pair, hasConflict, false), runConcurrentCommands(t, pair, hasConflict, true))
				})
			}
		}
	}
}

func TestRenameTakesAlongAConflictThatTheDiskNeverHad(t *testing.T) {
	runScript(t, nil, func(first, _ *device) {
		first.savePath("draft")
		first.converge()
		for _, d := range first.devices {
			d.savePath("draft")
			d.runFor(convergenceDuration)
		}
		first.stopEngine()
		first.movePath("draft", "final")
		first.converge()
		entries := first.replica.listEntries()
		testutil.RequireEqual(t, 2, len(entries))
		for _, listed := range entries {
			testutil.RequireEqual(t, "final", listed.RealName)
		}
	})
}

func TestResolutionInAStoppedFolderKeepsExactlyWhatItsDiskKept(t *testing.T) {
	for _, pair := range [][2]string{{"rm d/f, mv COPY d/f", "save COPY"}, {"save COPY, rm d/f", "rm d/f, rm COPY"}} {
		testutil.RequireEqual(t, runConcurrentCommands(t, pair, true, false), runConcurrentCommands(t, pair, true, true))
	}
}

// In this history, a moved file is in the slot of an unread conflict copy that has a substitute name.
func TestSidesOfAConflictDoNotWaitForEachOther(t *testing.T) {
	r := &runner{t: t, stateDirectory: t.TempDir()}
	defer r.closeIndexes()
	testutil.RequireNoError(t, r.runHistory(generateHistory(12599)).violation)
}

func TestDeleteOfAFileWithAConflictNameSparesEqualBytesAtTheRealName(t *testing.T) {
	const name = "cut.conflict-0123456789ab"
	runScript(t, nil, func(first, second *device) {
		first.runCommands("save cut, save " + name)
		first.converge()
		first.runCommands("rm cut, mv " + name + " cut")
		expected := first.describeFiles()
		first.converge()
		testutil.RequireEqual(t, expected, second.describeFiles())
	})
}

// The resolution repeats the version that it keeps, and the fold lists that repeat beside a concurrent edit of the version.
func TestEditBesideAResolutionHasOneOutcomeWhetherThePeerWasOfflineOrStopped(t *testing.T) {
	var violation error
	pair := [2]string{"save d/f", "rm COPY"}
	if expected, actual := runConcurrentCommands(t, pair, true, true), runConcurrentCommands(t, pair, true, false); !slices.Equal(expected, actual) {
		violation = fmt.Errorf("expected %q, actual %q", expected, actual)
	}
	testutil.ExpectFailure(t, violation)
}
