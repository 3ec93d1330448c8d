package fetch_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// crewLoad is the busiest project of the workload households, in simulated time.
type crewLoad struct {
	// rates has the link rate of each household, in bytes per second. Each has two keepers.
	rates                []int
	editsPerSecond       int
	hasFootage           bool
	hasSleepingForwarder bool
	maxEditTime          time.Duration
	// maxFootageRatio bounds the time of the footage over that of all saved bytes on a slow link.
	maxFootageRatio float64
}

const (
	crewLoadDuration = 8 * time.Second
	crewClipSize     = 16_000_000
	cableRate        = 12_500_000
)

// siteRoundTrips is in milliseconds. Household N is at site N modulo 4.
var siteRoundTrips = [4][4]time.Duration{{15, 30, 70, 150}, {30, 15, 60, 140}, {70, 60, 15, 80}, {150, 140, 80, 15}}

func TestCrewGetsEditsQuicklyAndFootageAtTheLinkRate(t *testing.T) {
	mixed := slices.Concat(slices.Repeat([]int{homeRate}, 7), slices.Repeat([]int{cableRate}, 3), []int{fiberRate, fiberRate})
	for name, load := range map[string]crewLoad{
		"footage":            {mixed, 8, true, false, 600 * time.Millisecond, 2},
		"sleeping forwarder": {mixed, 8, true, true, 1500 * time.Millisecond, 2.5},
		"only slow links":    {slices.Repeat([]int{homeRate}, 6), 4, true, false, time.Second, 2.2},
		"overload":           {[]int{homeRate, homeRate, homeRate, fiberRate}, 60, false, false, 8 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, 2*len(load.rates), tree.DefaultMeanChunkSize, load.run)
		})
	}
}

// savedVersion is one save of the load.
type savedVersion struct {
	path     string
	claim    blob.Ref
	saveTime time.Time
}

func (l crewLoad) run(t *testing.T, mesh *simtest.Mesh) {
	households := l.createHouseholds(mesh)
	project := mesh.CreateProject("film")
	activateProject(mesh, project, mesh.Nodes[0])
	keepers, sleepers := mesh.Nodes, []*simtest.Node(nil)
	if l.hasSleepingForwarder {
		keepers, sleepers = mesh.Nodes[:len(mesh.Nodes)-2], mesh.Nodes[len(mesh.Nodes)-2:]
	}
	var subscriptions []*event.Subscription
	for _, keeper := range keepers {
		subscriptions = append(subscriptions, keeper.Bus.Subscribe(event.Filter{Project: project, Types: []event.Type{event.Readable}}, 1<<16))
	}
	startTime := time.Now()
	edits, clips, savedBytes := l.saveFiles(mesh, project, keepers, sleepers)
	mesh.WaitUntilSynced(project, keepers...)

	var editTimes, footageTimes []time.Duration
	for _, subscription := range subscriptions {
		events, _ := subscription.TakeEvents()
		readableTimes := map[blob.Ref]time.Time{}
		for _, readable := range events {
			readableTimes[readable.Claim] = readable.Time
		}
		editTimes = append(editTimes, measureEdits(edits, readableTimes)...)
		for _, clip := range clips {
			footageTimes = append(footageTimes, readableTimes[clip.claim].Sub(startTime))
		}
	}
	slices.Sort(editTimes)
	var receivedBytes int64
	for _, household := range households[:len(keepers)/2] {
		receivedBytes += household.ReceivedBytes()
	}
	requireAtMost(t, "p99 of edits", l.maxEditTime, editTimes[len(editTimes)*99/100])
	requireAtMost(t, "footage ratio", l.maxFootageRatio, slices.Max(append(footageTimes, 0)).Seconds()*homeRate/float64(savedBytes))
	requireAtMost(t, "downlink bytes for each needed one", 1.25, float64(receivedBytes)/float64(savedBytes*(len(keepers)/2-1)))
}

func (l crewLoad) createHouseholds(mesh *simtest.Mesh) (households []*simtest.Household) {
	for sourceIndex, source := range mesh.Nodes {
		for destinationIndex, destination := range mesh.Nodes {
			mesh.SetConditions(source, destination, simtest.Conditions{Delay: siteRoundTrips[sourceIndex/2%4][destinationIndex/2%4] * time.Millisecond / 2})
		}
	}
	for index, rate := range l.rates {
		households = append(households, mesh.CreateHousehold(rate, mesh.Nodes[2*index:][:2]...))
	}
	return households
}

// saveFiles saves a clip on the first keeper, and edits of 4 to 300 kB on all. Each keeper rewrites three files.
func (l crewLoad) saveFiles(mesh *simtest.Mesh, project claim.ProjectID, keepers, sleepers []*simtest.Node) (edits, clips []savedVersion, savedBytes int) {
	random, editCount := rand.New(rand.NewPCG(1, 2)), l.editsPerSecond*int(crewLoadDuration/time.Second)
	save := func(author *simtest.Node, path string, size int) savedVersion {
		savedBytes += size
		return savedVersion{path, author.PutFile(project, path, testutil.GenerateBytes(savedBytes, size)).Claim, time.Now()}
	}
	if l.hasFootage {
		clips = append(clips, save(keepers[0], "clip", crewClipSize))
	}
	for index := range editCount {
		for _, sleeper := range sleepers {
			if index == editCount/3 {
				sleeper.FallAsleep()
			}
		}
		author := keepers[random.IntN(len(keepers))]
		edits = append(edits, save(author, author.Name+"-"+strconv.Itoa(random.IntN(3)), int(4000*math.Pow(75, random.Float64()))))
		mesh.Advance(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(l.editsPerSecond)))
	}
	return edits, clips, savedBytes
}

// measureEdits returns, for each edit, the time until it or a later version of its file was readable.
func measureEdits(edits []savedVersion, readableTimes map[blob.Ref]time.Time) (durations []time.Duration) {
	earliestTimes := map[string]time.Time{}
	for _, edit := range slices.Backward(edits) {
		if earliest, hasLater := earliestTimes[edit.path]; !hasLater || readableTimes[edit.claim].Before(earliest) {
			earliestTimes[edit.path] = readableTimes[edit.claim]
		}
		durations = append(durations, earliestTimes[edit.path].Sub(edit.saveTime))
	}
	return durations
}
