package scenario

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWrongClocksAreReportedAndDoNotReorderEdits(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	cluster, devices := startDevices(t, 3, launcher.Options{Peers: []launcher.PeerSpec{{Index: 0}, {Index: 1, ClockOffset: year}, {Index: 2, ClockOffset: -year}}})
	editInTurn := func(label string) {
		for _, index := range []int{1, 2, 0} {
			devices[index].putText("film/cut", fmt.Sprint(label, index))
			requireFiles(t, cluster, fileSet{"film/cut": fmt.Sprint(label, index)})
		}
	}
	editInTurn("wrong clocks ")
	for _, reporter := range devices {
		reporter.waitForWarning("clock", true)
	}
	for index := range devices {
		cluster.Peer(index).ClockOffset = 0
		cluster.RestartPeer(index)
	}
	editInTurn("corrected clocks ")
	for _, reporter := range devices {
		reporter.waitForWarning("clock", false)
	}
}

func TestThreeOfflineEditsGiveThreeVariantsAndOneResolutionClearsThem(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 10, launcher.Options{})
	devices[0].putText("film/cut.edl", "base")
	cluster.WaitForProject("film")
	for _, member := range devices {
		member.setOffline(true)
	}
	variants := []string{"first", "second", "third"}
	for index, text := range variants {
		devices[3*index].putText("film/cut.edl", text)
	}
	random := rand.New(rand.NewPCG(1, 0))
	for _, index := range random.Perm(len(devices)) {
		devices[index].setOffline(false)
		cluster.RestartPeer(random.IntN(len(devices)))
	}
	cluster.WaitForProject("film")
	resolver := devices[7]
	files := resolver.readFiles("film")
	testutil.RequireEqual(t, variants, slices.Sorted(maps.Values(files)))
	requireFiles(t, cluster, files)

	delete(files, "film/cut.edl")
	copyPaths := slices.Sorted(maps.Keys(files))
	for index, resolution := range []apitype.Resolution{apitype.ResolutionDiscard, apitype.ResolutionKeep} {
		_, err := resolver.ResolveConflict(t.Context(), apitype.ResolveRequest{Path: copyPaths[index], Resolution: resolution})
		resolver.requireNoError(err)
	}
	requireFiles(t, cluster, fileSet{"film/cut.edl": files[copyPaths[1]]})
}

func TestFilesAddedOfflineSurviveTheRenameAndDeleteOfTheirDirectories(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 3, launcher.Options{})
	organizer, writer := devices[0], devices[1]
	organizer.importFiles(fileSet{"film/day1/seen": "kept", "film/day2/seen": "deleted"})
	cluster.WaitForProject("film")
	writer.setOffline(true)
	expected := fileSet{"film/monday/seen": "kept"}
	for name, text := range generateFiles("", 100, 2000) {
		writer.putText("film/day1/"+name, text)
		writer.putText("film/day2/"+name, name)
		expected["film/monday/"+name], expected["film/day2/"+name] = text, name
	}
	organizer.movePath("film/day1", "film/monday")
	organizer.deletePath("film/day2")
	writer.setOffline(false)
	requireFiles(t, cluster, expected)
}

func TestFilesAddedOnlineAreDeletedOnlyIfTheDeleterSawThem(t *testing.T) {
	t.Parallel()
	cluster, devices := startDevices(t, 3, launcher.Options{})
	organizer, writer := devices[0], devices[1]
	events, err := organizer.OpenEvents(t.Context(), client.EventOptions{Project: "film", Types: []apitype.EventType{apitype.EventApplied}})
	organizer.requireNoError(err)
	defer events.Close()
	var deletion apitype.Mutation
	var commands errgroup.Group
	unseenNames := map[string]string{} // By claim.
	for index := range 100 {
		name := fmt.Sprint(index)
		writer.putText("film/day1/"+name, name)
		unseenNames[writer.putText("film/day2/"+name, name).Claim] = name
		if index == 20 {
			cluster.WaitForProject("film")
			commands.Go(func() (err error) {
				if _, err = organizer.Move(t.Context(), "film/day1", "film/monday"); err == nil {
					deletion, err = organizer.Delete(t.Context(), "film/day2", client.DeleteOptions{Recursive: true})
				}
				return err
			})
		}
	}
	organizer.requireNoError(commands.Wait())
	for applied := (apitype.Event{}); applied.Claim != deletion.Claim; delete(unseenNames, applied.Claim) {
		applied, err = events.ReadEvent()
		organizer.requireNoError(err)
	}
	cluster.WaitForProject("film")
	files := organizer.readFiles("film")
	for index := range 100 { // A file saved after the rename had arrived creates day1 again.
		name := fmt.Sprint(index)
		testutil.RequireEqual(t, name, files["film/monday/"+name]+files["film/day1/"+name])
	}
	for _, name := range unseenNames {
		testutil.RequireEqual(t, name, files["film/day2/"+name])
	}
	testutil.RequireEqual(t, "", files["film/day2/20"])
	requireFiles(t, cluster, files)
}
