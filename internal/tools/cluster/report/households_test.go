package report

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// newHouseholdFixture puts peer 0 on an uplink of 1 MB/s, and peers 1 and 2 behind one downlink of 0.5 MB/s, 20 ms away.
func newHouseholdFixture() *fixture {
	f := newFixture()
	f.Households = []schedule.Household{{Site: "a", UploadMbit: 8, DownloadMbit: 8}, {Site: "b", UploadMbit: 8, DownloadMbit: 4}}
	f.RoundTrips = []schedule.RoundTrip{{Sites: [2]string{"b", "a"}, MS: 40}}
	f.Peers[1].Household, f.Peers[2].Household = 1, 1
	return f
}

func TestEditsAreDividedIntoStages(t *testing.T) {
	f := newHouseholdFixture()
	f.addPut(1000, "edit", 100, 400).Size = 10_000
	f.addPut(2000, "document", 2500, 2500).Size = 2_000_000
	f.addPut(3000, "clip", 9000, 9000).Size = schedule.MaxEditSize + 1
	f.Events = append(f.Events, &history.EventBatch{Peer: 1, Type: "applied", ClaimIDs: []int32{1}, Offsets: []history.Time{convertTime(2050)}})
	report := f.buildReport(t)
	checkEqual(t, "p50 and p99", [2]float64{400, 2500}, [2]float64{*report.EditP50MS, *report.EditP99MS})
	edits := report.Households.FindPhase("edit")
	checkEqual(t, "edits", report.Latencies["edit_readable"], edits.Measured)
	checkEqual(t, "limits", Distribution{Count: 4, P50: 40, P90: 4020, P99: 4020, Max: 4020}, edits.Limit)
	checkEqual(t, "document", 500, report.Households.FindPhase("document_minus_upload").Measured.Max)
	checkEqual(t, "stages of the slowest", [...]float64{2, 48, 2450, 0, 0}, report.Households.SlowestEdits[0].StageMS)
	checkEqual(t, "samples that waited for the first copy", 1, report.Households.Stages[2].SlowestCount)
	checkEqual(t, "size of the slowest", "larger", report.Households.Groups["size"][0].Value)

	f.addPut(4000, "lost", 10, 0)
	checkEqual(t, "p99 with an unfinished edit", NeverEnded, *f.buildReport(t).EditP99MS)
}

func TestClipsAreComparedWithTheirLinks(t *testing.T) {
	f := newHouseholdFixture()
	for peer := range f.Peers {
		f.Peers[peer].Capacity = 1
	}
	f.addPut(1000, "first", 30_000, 31_000).Size = 10e6
	f.addPut(2000, "second", 50_000, 55_000).Size = 10e6
	for index, byteCount := range []int64{1e6, 31e6} {
		f.Machines = append(f.Machines, &history.Machine{
			Time: convertTime(60_000 * index), MachineUsage: history.MachineUsage{BusySeconds: float64(index), IdleSeconds: float64(3 * index)},
			Links: []history.LinkTraffic{{Household: 0, SentBytes: byteCount}, {Household: 1, ReceivedBytes: byteCount}},
		})
	}
	result := f.buildReport(t).Households
	firstCopy := result.FindPhase("clip_first_copy")
	checkEqual(t, "first copies", [2]float64{30_000, 50_000}, [2]float64{firstCopy.Measured.P50, firstCopy.Measured.Max})
	checkEqual(t, "their limits", [2]float64{10_000, 19_000}, [2]float64{firstCopy.Limit.P50, firstCopy.Limit.Max})
	checkEqual(t, "two hosts of three", NeverEnded, result.FindPhase("clip_on_three_hosts").Measured.P50)
	checkEqual(t, "households", []HouseholdFootage{{Household: 1, DownloadMbit: 4, CompleteMS: 56_000, LimitMS: 40_000}}, result.LastHouseholds)
	checkEqual(t, "bytes per useful byte", 1.5, result.LinkBytesPerUsefulByte)
	checkEqual(t, "uploaded copies", 1.5, result.AuthorUploadCopies.Max)
	checkEqual(t, "machines", MachineShares{Busy: 0.25, Idle: 0.75}, result.Machines)
	checkEqual(t, "links", []LinkClass{{UploadMbit: 8, UploadShare: 0.25, DownloadShare: 0.5, DownloadFullShare: 0.5}}, result.Links)
}

func TestOnlyFootageOfHouseholdsGetsItsTransferTime(t *testing.T) {
	// The last write ends at 1 s, and the downlink needs 100 s for the clip.
	const clipSize = 50e6
	for name, testCase := range map[string]struct {
		newFixture                      func() *fixture
		size                            int64
		claimsMS, contentMS, violations int
	}{
		"content in time":    {newHouseholdFixture, clipSize, 61_000, 190_000, 0},
		"late content":       {newHouseholdFixture, clipSize, 61_000, 192_000, 1},
		"late claims":        {newHouseholdFixture, clipSize, 92_000, 93_000, 1},
		"late edit":          {newHouseholdFixture, schedule.MaxEditSize, 61_000, 92_000, 1},
		"without households": {newFixture, clipSize, 61_000, 92_000, 1},
	} {
		f := testCase.newFixture()
		f.addPut(1000, "file", 10, 10).Size = testCase.size
		for peer := range f.Peers {
			f.addObservation(testCase.claimsMS, peer, 2, int64(peer/2))
		}
		f.addObservation(testCase.contentMS, 2, 2, 0)
		checkEqual(t, name, testCase.violations, f.buildReport(t).ViolationCount)
	}
}
