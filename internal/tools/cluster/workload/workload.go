// Package workload generates schedules. Equal options give equal schedules.
package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	householdsName = "households"

	minPeerCount    = 3
	maxDuration     = time.Hour
	maxEditRate     = 10_000
	maxChunkRate    = 1_000_000
	maxDocumentRate = 100
	maxAuthorScale  = 100
	// fullPeerCount is the size at which the workloads have their nominal project counts and rates.
	fullPeerCount = 1000
	chunkSize     = 4096
)

// Options size a workload.
type Options struct {
	Seed      uint64
	PeerCount int
	// Duration is the length of the load. 0 selects the workload's.
	Duration time.Duration
	// EditRate is the number of small edits a second. 0 selects the workload's rate for PeerCount.
	EditRate float64
	// ChunkRate is the mean number of new bulk chunks a second. 0 selects the workload's rate for PeerCount.
	ChunkRate  float64
	Households HouseholdOptions
}

// Workload is a named shape of load and faults.
type Workload struct {
	Name        string
	Description string
	build       func(*builder)
}

// ListWorkloads returns all workloads.
func ListWorkloads() []Workload {
	return []Workload{
		{householdsName, "the main job: edits and footage among households on home links, with hosts and churn", buildHouseholds},
		{"shoot-week", "small edits beside footage, with 10% of the peers down or cut off", buildShootWeek},
		{"shoot-week-hosts", "shoot-week, and a fifth of the peers are also hosts of all projects", buildHostedShootWeek},
		{"mass-kill", "shoot-week, and 20% of the peers die at once at half time", buildMassKill},
		{"three-way", "shoot-week, split three ways from half time until the end", buildThreeWay},
		{"site-outage", "shoot-week, with every third peer cut off for the middle third of the time", buildSiteOutage},
		{"hot-folder", "tag and file changes in one directory, with a third of the writers each cut off", buildHotFolder},
		{"hot-folder-split", "hot-folder with that third cut off together", buildSplitHotFolder},
		{"hot-folder-uneven", "hot-folder without a partition, in which one client makes a fifth of the changes", buildUnevenHotFolder},
		{"sequential-saves", "shoot-week, and one client saves 600 files of 12 KiB a second in sequence", buildSequentialSaves},
		{"retagging", "shoot-week, and one client makes 150 changes a second in a hot folder whose writers return with backlogs", buildRetagging},
		{"busy-client", "shoot-week, and one client saves, renames and deletes 300 small files a second between its edits", buildBusyClient},
		{"idle-projects", "rare edits in hundreds of small projects, with half of the peers asleep", buildIdleProjects},
		{"card-offloads", "shoot-week with footage in bursts of 12 times the mean rate, and small files among the clips", buildCardOffloads},
		{"cut-off-group", "edits among five peers that are cut off together, in a project that every peer keeps", buildCutOffGroup},
		{"one-project", "4 KiB edits in a project that every peer keeps", buildOneProject},
		{"one-project-busy", "one-project beside 300 new files a second", buildOneProjectBusy},
		{"large-file", "one 200 MiB clip in 2 MiB chunks for all peers, beside small edits", buildLargeFile},
		{"cooperative", "edits and clips in 2 MiB chunks, with half of the peers paused and peer 0 killed at the peak", buildCooperative},
		{"reorganize", "directory moves, moves between projects and recursive deletes, with outages", buildReorganize},
		{"faults", "contended edits and many reads under kills, pauses, partitions, lost disks and wrong clocks", buildFaults},
		{"faults-uneven", "faults, with most requests on a few peers", buildUnevenFaults},
		{"features", "faults with many followers, beside evictions, confirmed saves, restores, merges, revocations and synced folders", buildFeatures},
		{"command-faults", "evictions, confirmed saves, restores, merges and conflict resolutions, under partitions that keep changing", buildCommandFaults},
		{"folder-faults", "synced folders alone, with four times the lost disks and short outages of faults", buildFolderFaults},
		{"new-subscribers", "peers that start to follow projects and read them while they catch up, under the same faults", buildNewSubscribers},
		{"pool", "hosts that are killed, wiped, restored, cut off, full, revoked and leaving, under writes and evictions", buildPool},
		{"locks", "races for locks, and editors that save stale versions in synced folders, under kills, pauses and partitions", buildLocks},
		{"mixed", "faults, beside synced folders, bundles, merges, the pool, evictions, purges and prunes on the same files", buildMixed},
		{"theft", "a stolen administrator device with accomplices, backdating and late relays, and the recovery from it", buildTheft},
		{"path-races", "random operations on a few file and directory names, under the same faults", buildPathRaces},
		{"power-cuts", "the edits of faults, mostly in projects with one keeper, for outages caused from outside", buildPowerCuts},
	}
}

// Generate returns the schedule of the workload with the given name.
func Generate(name string, options Options) (*schedule.Schedule, error) {
	if strings.EqualFold(householdsName, strings.TrimSpace(name)) {
		options.Duration = cmp.Or(options.Duration, nominalDuration)
	} else if options.Households != (HouseholdOptions{}) {
		return nil, fmt.Errorf("the options of the workload %s do not apply to %q", householdsName, name)
	}
	options.Duration = cmp.Or(options.Duration, time.Minute)
	if err := options.validateRanges(); err != nil {
		return nil, err
	}
	var names []string
	for _, workload := range ListWorkloads() {
		if strings.EqualFold(workload.Name, strings.TrimSpace(name)) {
			b := newBuilder(options, rand.New(rand.NewPCG(options.Seed, 0)))
			workload.build(b)
			b.addOutageSteps()
			b.SortSteps()
			return &b.Schedule, b.Normalize()
		}
		names = append(names, workload.Name)
	}
	return nil, fmt.Errorf("unknown workload %q, expected one of %s", name, strings.Join(names, ", "))
}

func (o Options) validateRanges() error {
	isInRange := func(value, limit float64) bool { return value >= 0 && value <= limit }
	switch {
	case o.PeerCount < minPeerCount || o.PeerCount > schedule.MaxPeerCount:
		return fmt.Errorf("peer count is %d, expected %d to %d", o.PeerCount, minPeerCount, schedule.MaxPeerCount)
	case o.Duration < time.Second || o.Duration > maxDuration:
		return fmt.Errorf("duration is %s, expected 1s to %s", o.Duration, maxDuration)
	case !isInRange(o.EditRate, maxEditRate):
		return fmt.Errorf("edit rate is %v, expected 0 to %d", o.EditRate, maxEditRate)
	case !isInRange(o.ChunkRate, maxChunkRate):
		return fmt.Errorf("chunk rate is %v, expected 0 to %d", o.ChunkRate, maxChunkRate)
	case !isInRange(o.Households.DocumentRate, maxDocumentRate):
		return fmt.Errorf("document rate is %v, expected 0 to %d", o.Households.DocumentRate, maxDocumentRate)
	case !isInRange(o.Households.AuthorScale, maxAuthorScale):
		return fmt.Errorf("author scale is %v, expected 0 to %d", o.Households.AuthorScale, maxAuthorScale)
	}
	return nil
}
