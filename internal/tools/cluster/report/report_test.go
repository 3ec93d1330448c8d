package report

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const project = "film"

// fixture is a history of three keepers that are seen converged at 61 s. Its times are in milliseconds.
type fixture struct{ history.History }

func convertTime(timeMS int) history.Time { return history.Time(timeMS) * 1000 }

func newFixture() *fixture {
	f := &fixture{history.History{
		Header: schedule.Header{DurationMS: 10_000, ChunkSize: 1000, Projects: []string{project}}, RunnerCount: 1,
		Milestones: []*history.Milestone{{Phase: history.PhaseLoad}, {Phase: history.PhaseDone}}, ClaimIDs: map[string]int32{},
	}}
	for peer := range 3 {
		f.Peers = append(f.Peers, schedule.Peer{Peer: peer, Keeps: schedule.Keeps{All: true}})
		f.RecordedPeers = append(f.RecordedPeers, peer)
		f.addObservation(61_000, peer, 1, 0)
	}
	return f
}

func (f *fixture) addObservation(timeMS, peer int, claimCount, incompleteCount int64) {
	f.Observations = append(f.Observations, &history.Observation{Peer: peer, Time: convertTime(timeMS), Project: apitype.Project{
		Name: project, Mode: apitype.ModeKeep, ClaimCount: claimCount, ClaimFingerprint: fmt.Sprint(claimCount), IncompleteCount: incompleteCount,
	}})
}

func (f *fixture) newExecution(timeMS int, step schedule.Step) history.Execution {
	step.TimeMS, step.Project = float64(timeMS), project
	return history.Execution{
		Phase: history.PhaseLoad, StepIndex: len(f.Requests) + len(f.Faults), Step: step,
		Scheduled: convertTime(timeMS), Start: convertTime(timeMS + 1), End: convertTime(timeMS + 2),
	}
}

func (f *fixture) addFault(timeMS int, operation schedule.Operation, peer int, groups ...[]int) {
	fault := f.newExecution(timeMS, schedule.Step{Operation: operation, Peer: peer, Groups: groups})
	f.Faults = append(f.Faults, &fault)
}

// addPut adds a put by peer 0 that is readable on peers 1 and 2 after delaysMS. A delay of 0 is no event.
func (f *fixture) addPut(timeMS int, path string, delaysMS ...int) *history.Request {
	id := int32(len(f.Claims))
	claim := fmt.Sprint("claim-", id)
	f.Claims, f.ClaimIDs[claim] = append(f.Claims, history.Claim{Ref: claim, Project: project}), id
	for index, delayMS := range delaysMS {
		if delayMS > 0 {
			f.Events = append(f.Events, &history.EventBatch{
				Peer: index + 1, Type: apitype.EventReadable, ClaimIDs: []int32{id}, Offsets: []history.Time{convertTime(timeMS + delayMS)},
			})
		}
	}
	request := &history.Request{
		Execution: f.newExecution(timeMS, schedule.Step{Operation: schedule.Put, Path: path}), Outcome: history.OutcomeOK, Claim: claim,
		Entry: &apitype.Entry{Permanode: path, Ref: claim}, Body: &history.Body{SHA256: "written"},
	}
	f.Requests = append(f.Requests, request)
	return request
}

func (f *fixture) addAuditRead(peer int, read history.Request) {
	read.Execution = f.newExecution(70_000, schedule.Step{Operation: schedule.Read, Peer: peer})
	read.Phase, read.Outcome = history.PhaseAudit, history.OutcomeOK
	f.Requests = append(f.Requests, &read)
}

func (f *fixture) buildReport(t *testing.T) *Report {
	t.Helper()
	report, err := Build(&f.History)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func checkEqual[Value any](t *testing.T, name string, expected, actual Value) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func TestSampleEndsWithASupersedingValueOrNever(t *testing.T) {
	f := newFixture()
	f.addPut(1000, "a", 10, 0)
	f.addPut(1100, "a", 20, 30)
	f.addPut(1200, "large", 5000, 5000).Size = maxSmallEditSize + 1
	checkEqual(t, "superseded", Distribution{Count: 4, P50: 20, P90: 130, P99: 130, Max: 130}, f.buildReport(t).Latencies["small_edit_readable"])

	f.addPut(2000, "b", 10, 0)
	f.addPut(2005, "b", 10, 10).Peer = 1
	checkEqual(t, "p99 with a concurrent value", NeverEnded, *f.buildReport(t).SmallEditP99MS)
}

func TestPairsAreExcludedAroundOutages(t *testing.T) {
	f := newFixture()
	f.addFault(1000, schedule.Pause, 2)
	f.addFault(2000, schedule.Resume, 2)
	f.addFault(20_000, schedule.Partition, 0, []int{0, 2})
	f.addFault(21_000, schedule.Heal, 0)
	for _, testCase := range []struct{ timeMS, delayMS, expected int }{
		{900, 50, 0}, {900, 150, 1}, {10_900, 10, 1}, {11_100, 10, 0}, {20_500, 10, 1}, {29_900, 10, 1}, {30_100, 10, 0}, {900, 0, 2},
	} {
		f.Requests = nil
		f.addPut(testCase.timeMS, "a", testCase.delayMS, testCase.delayMS)
		report := f.buildReport(t)
		checkEqual(t, fmt.Sprint(testCase), [2]int{testCase.expected, 2 - testCase.expected}, [2]int{report.ExcludedPairCount, report.SampleCount})
		checkEqual(t, "p99 is omitted", testCase.expected == 2, report.SmallEditP99MS == nil)
	}
}

func TestConvergenceTimes(t *testing.T) {
	listing := func(name string) history.Request {
		return history.Request{ReadKind: history.ReadEntry, Entry: &apitype.Entry{}, Children: []*apitype.Entry{{Name: name, Complete: true}}}
	}
	for name, testCase := range map[string]struct {
		modify          func(*fixture)
		claims, content float64
		promises        []string
	}{
		"converged":      {func(*fixture) {}, 1, 1, nil},
		"late content":   {func(f *fixture) { f.addObservation(62_000, 1, 1, 3); f.addObservation(65_000, 1, 1, 0) }, 1, 5, nil},
		"after 90 s":     {func(f *fixture) { f.addObservation(62_000, 1, 1, 3); f.addObservation(151_000, 1, 1, 0) }, 1, 91, []string{"P5"}},
		"unequal claims": {func(f *fixture) { f.addObservation(62_000, 1, 2, 0) }, NeverEnded, NeverEnded, []string{"P5"}},
		"incomplete":     {func(f *fixture) { f.addObservation(62_000, 1, 1, 1) }, 1, NeverEnded, []string{"P5"}},
		"no answer":      {func(f *fixture) { f.Observations = f.Observations[1:] }, NeverEnded, NeverEnded, []string{"P5"}},
		"killed peer":    {func(f *fixture) { f.addObservation(62_000, 1, 2, 0); f.addFault(63_000, schedule.Kill, 1) }, 1, 1, nil},
		"no heal": {func(f *fixture) {
			f.addObservation(62_000, 1, 2, 0)
			f.addFault(0, schedule.Partition, 0, []int{1})
		}, NeverEnded, NeverEnded, nil},
		"unequal listings": {func(f *fixture) { f.addAuditRead(0, listing("a")); f.addAuditRead(1, listing("b")) }, NeverEnded, NeverEnded, []string{"P5"}},
		"wrong bytes": {func(f *fixture) {
			f.addAuditRead(0, history.Request{ReadKind: history.ReadBytes, Body: &history.Body{Ref: "claim-0", SHA256: "other"}})
		}, 1, NeverEnded, []string{"P2"}},
	} {
		f := newFixture()
		f.addPut(60_000, "a", 10, 10)
		testCase.modify(f)
		report := f.buildReport(t)
		var promises []string
		for _, violation := range report.Violations {
			promises = append(promises, violation.Promise)
		}
		checkEqual(t, name, [2]float64{testCase.claims, testCase.content}, [2]float64{report.ClaimConvergenceSeconds, report.ContentConvergenceSeconds})
		checkEqual(t, name, testCase.promises, promises)
	}
}

func TestTransferCountsDistinctBytesAcrossRestarts(t *testing.T) {
	f := newFixture()
	f.addPut(1000, "original").Content = schedule.Content{Size: 10_000, Seed: "1"}
	shifted := f.addPut(2000, "shifted")
	shifted.Peer, shifted.Content = 1, schedule.Content{Size: 12_000, Seed: "2", Shared: &schedule.Extent{Seed: "1", Offset: 2000, Length: 10_000}}
	f.ClaimSizes = []*history.ClaimSize{{Ref: shifted.Claim, Size: 500}}
	f.Usages = []*history.Usage{
		{Peer: 2, StartCount: 1, ReceivedBytes: 7000, Boundary: history.PhaseLoad},
		{Peer: 2, StartCount: 1, ReceivedBytes: 27_000, LinkCount: 1},
		{Peer: 2, StartCount: 2, ReceivedBytes: 10_000, LinkCount: 2, Boundary: history.PhaseSettled},
		{Peer: 2, StartCount: 2, ReceivedBytes: 99_000, MaxRSSBytes: 5, Boundary: history.PhaseDone},
	}
	report := f.buildReport(t)
	checkEqual(t, "missing bytes", 25_000, report.MissingBytes)
	checkEqual(t, "ratio", 1.2, report.ReceivedBytesPerMissingByte)
	checkEqual(t, "chunk rate", 1.2, report.NewChunksPerSecond)
	checkEqual(t, "links", 1.5, report.MeanLinkCount)
	checkEqual(t, "RSS", 5, report.MaxRSSBytes)
}

func TestConfirmationsNeedAnExplanation(t *testing.T) {
	f := newFixture()
	addConfirmation := func(write *history.Request, code apitype.ErrorCode) {
		f.Confirmations = append(f.Confirmations, &history.Confirmation{Peer: 1, Claim: write.Claim, End: convertTime(1050), Outcome: history.OutcomeRefused, Code: code})
	}
	addConfirmation(f.addPut(1000, "deleted/a", 10), apitype.CodeNotFound)
	addConfirmation(f.addPut(1000, "b", 10), apitype.CodeNotFound)
	addConfirmation(f.addPut(1000, "c", 10), apitype.CodeIncomplete)
	f.addPut(1005, "deleted", 10).Operation = schedule.Delete
	report := f.buildReport(t)
	checkEqual(t, "inconclusive, unconfirmed, violations", [3]int{1, 1, 1},
		[3]int{report.Confirmations.InconclusiveCount, report.Confirmations.UnconfirmedCount, report.ViolationCount})
}

func TestFileAfterDeleteNeedsAConcurrentVersion(t *testing.T) {
	for secondTimeMS, expected := range map[int][2]int{1005: {1, 0}, 1100: {0, 1}} {
		f := newFixture()
		first := f.addPut(1000, "a", 10, 10)
		f.addPut(secondTimeMS, "a", 10, 10).Peer = 2
		deletion := f.addPut(2000, "a", 10)
		deletion.Operation, deletion.Peer = schedule.Delete, 2
		f.Confirmations = []*history.Confirmation{{Peer: 1, Claim: deletion.Claim, End: convertTime(2050), Outcome: history.OutcomeOK, ListedRef: first.Entry.Ref}}
		actual := f.buildReport(t).Confirmations
		checkEqual(t, "conflicts, unconfirmed", expected, [2]int{actual.ConflictCount, actual.UnconfirmedCount})
	}
}
