package check

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	testProject  = "film"
	otherProject = "archive"
)

// recorder builds the history of three peers that keep every project. Each call happens after the previous one.
type recorder struct {
	history.History
	now     history.Time
	phase   history.Phase
	project string
}

// scenario is a history and the promise that it breaks, or "" if it is legal.
type scenario struct {
	name     string
	expected Promise
	record   func(*recorder)
}

func runScenarios(t *testing.T, scenarios []scenario) {
	t.Helper()
	for _, testCase := range scenarios {
		t.Run(testCase.name, func(t *testing.T) {
			r := newRecorder()
			testCase.record(r)
			actual := FindViolations(&r.History)
			isReported := slices.ContainsFunc(actual, func(violation Violation) bool { return violation.Promise == testCase.expected })
			if testCase.expected == "" && len(actual) > 0 || testCase.expected != "" && !isReported {
				t.Errorf("expected the violation %q, actual %v", testCase.expected, actual)
			}
		})
	}
}

func newRecorder() *recorder {
	r := &recorder{project: testProject}
	r.Projects, r.RunnerCount, r.ClaimIDs = []string{testProject, otherProject}, 1, map[string]int32{}
	for peer := range 3 {
		r.Peers = append(r.Peers, schedule.Peer{Peer: peer, Keeps: schedule.Keeps{All: true}})
	}
	r.startPhase(history.PhaseLoad)
	return r
}

func (r *recorder) advanceTime() history.Time {
	r.now = r.now.Add(time.Millisecond)
	return r.now
}

func (r *recorder) startPhase(phase history.Phase) {
	r.phase = phase
	r.Milestones = append(r.Milestones, &history.Milestone{Phase: phase, Time: r.advanceTime()})
}

func (r *recorder) newExecution(step schedule.Step) history.Execution {
	step.Project = r.project
	return history.Execution{Phase: r.phase, StepIndex: len(r.Requests) + len(r.Faults), Step: step, Start: r.advanceTime(), End: r.advanceTime()}
}

func (r *recorder) addFaults(peer int, operations ...schedule.Operation) {
	for _, operation := range operations {
		r.Faults = append(r.Faults, new(r.newExecution(schedule.Step{Operation: operation, Peer: peer})))
	}
}

func (r *recorder) isolatePeer(peer int) {
	r.Faults = append(r.Faults, new(r.newExecution(schedule.Step{Operation: schedule.Partition, Groups: [][]int{{peer}}})))
}

// addRequest adds a successful request. A mutation gets a claim and its author's event.
func (r *recorder) addRequest(step schedule.Step) *history.Request {
	request := &history.Request{Execution: r.newExecution(step), Outcome: history.OutcomeOK}
	r.Requests = append(r.Requests, request)
	if step.Operation.IsMutation() {
		request.Claim = fmt.Sprint("claim-", len(r.Claims))
		r.ClaimIDs[request.Claim] = int32(len(r.Claims))
		r.Claims = append(r.Claims, history.Claim{Ref: request.Claim, Project: r.project})
		r.applyClaims(step.Peer, request)
	}
	return request
}

func (r *recorder) addEvents(peer int, eventType apitype.EventType, writes ...*history.Request) {
	for _, write := range writes {
		r.Events = append(r.Events, &history.EventBatch{
			Peer: peer, Type: eventType, Base: r.advanceTime(), ClaimIDs: []int32{r.ClaimIDs[write.Claim]}, Offsets: []history.Time{0},
		})
	}
}

func (r *recorder) applyClaims(peer int, writes ...*history.Request) {
	r.addEvents(peer, apitype.EventApplied, writes...)
}

// putFile saves new bytes. All puts of a path report the same permanode.
func (r *recorder) putFile(peer int, target string) *history.Request {
	put := r.addRequest(schedule.Step{Operation: schedule.Put, Peer: peer, Path: target})
	put.Body = &history.Body{Size: int64(100 + put.StepIndex), SHA256: fmt.Sprint("hash-", put.StepIndex), Ref: fmt.Sprintf("%012x", put.StepIndex)}
	put.Entry = &apitype.Entry{
		Name: path.Base(target), Type: apitype.TypeFile, Permanode: target, Ref: put.Body.Ref, Size: put.Body.Size, Claim: put.Claim, Complete: true,
	}
	return put
}

// putEverywhere saves a file on peer 0 and applies its claim on the others.
func (r *recorder) putEverywhere(target string) *history.Request {
	put := r.putFile(0, target)
	r.applyClaims(1, put)
	r.applyClaims(2, put)
	return put
}

func (r *recorder) deletePath(peer int, target string) *history.Request {
	return r.addRequest(schedule.Step{Operation: schedule.Delete, Peer: peer, Path: target})
}

func (r *recorder) movePath(peer int, source, destination string) *history.Request {
	return r.addRequest(schedule.Step{Operation: schedule.Move, Peer: peer, Path: source, Destination: destination})
}

func (r *recorder) changeTag(peer int, operation schedule.Operation) *history.Request {
	return r.addRequest(schedule.Step{Operation: operation, Peer: peer, Path: "a", Tag: "raw"})
}

func (r *recorder) readEntry(peer int, target string, entry *apitype.Entry) *history.Request {
	read := r.addRequest(schedule.Step{Operation: schedule.Read, Peer: peer, Path: target})
	read.ReadKind, read.Entry = history.ReadEntry, new(*entry)
	return read
}

func (r *recorder) readBytes(peer int, put *history.Request) *history.Request {
	read := r.addRequest(schedule.Step{Operation: schedule.Read, Peer: peer, Path: put.Path})
	read.ReadKind, read.Body = history.ReadBytes, new(*put.Body)
	return read
}

func (r *recorder) listDirectory(peer int, target string, children ...*apitype.Entry) *history.Request {
	read := r.readEntry(peer, target, newDirectory(target))
	read.Children = children
	return read
}

func (r *recorder) refuseRead(peer int, target string, code apitype.ErrorCode) *history.Request {
	return refuseRequest(r.listDirectory(peer, target), code)
}

// observeState adds the last observation of a peer, and starts the audit.
func (r *recorder) observeState(peer int, state apitype.Project) {
	state.Name, state.Mode = r.project, apitype.ModeKeep
	r.Observations = append(r.Observations, &history.Observation{Peer: peer, Time: r.advanceTime(), Project: state})
	r.startPhase(history.PhaseAudit)
}

func refuseRequest(request *history.Request, code apitype.ErrorCode) *history.Request {
	request.Outcome, request.Code, request.Claim, request.Entry = history.OutcomeRefused, code, "", nil
	return request
}

func dropResponse(request *history.Request) {
	request.Outcome, request.Claim, request.Entry = history.OutcomeIndeterminate, "", nil
}

func setClaimState(read *history.Request, state apitype.State, count int64, fingerprint string) {
	read.StateBefore = &history.ClaimState{State: state, Count: count, Fingerprint: fingerprint}
	read.StateAfter = read.StateBefore
}

func newDirectory(name string) *apitype.Entry {
	return &apitype.Entry{Name: name, Type: apitype.TypeDirectory, Complete: true}
}

func renameEntry(put *history.Request, name string) *apitype.Entry {
	entry := *put.Entry
	entry.Name = name
	return &entry
}

func newConflictCopy(put *history.Request) *apitype.Entry {
	entry := renameEntry(put, put.Entry.Name+".conflict-"+put.Entry.Ref)
	entry.Conflict = true
	return entry
}
