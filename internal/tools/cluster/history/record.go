// Package history defines history.jsonl: all that the clients of a cluster run sent and received, and
// the faults that were applied meanwhile.
package history

import (
	"math"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// Time is a Unix time in microseconds from the operating system's clock, which clock offsets do not affect.
type Time int64

// Never is later than every recorded time.
const Never Time = math.MaxInt64

// Now returns the current time.
func Now() Time { return ConvertTime(time.Now()) }

// ConvertTime converts a time.Time.
func ConvertTime(value time.Time) Time { return Time(value.UnixMicro()) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns the duration from earlier to t. Neither may be Never.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t-earlier) * time.Microsecond }

// Record is one line. Exactly one field is set.
type Record struct {
	Header       *Header       `json:"header,omitempty"`
	Milestone    *Milestone    `json:"milestone,omitempty"`
	Request      *Request      `json:"request,omitempty"`
	Fault        *Fault        `json:"fault,omitempty"`
	Crash        *Crash        `json:"crash,omitempty"`
	Events       *EventBatch   `json:"events,omitempty"`
	Confirmation *Confirmation `json:"confirmation,omitempty"`
	Observation  *Observation  `json:"observation,omitempty"`
	Usage        *Usage        `json:"usage,omitempty"`
	Machine      *Machine      `json:"machine,omitempty"`
	ClaimSize    *ClaimSize    `json:"claim_size,omitempty"`
	Action       *Action       `json:"action,omitempty"`
	// Claim and Entry define the next claim id and entry id. Ids count from 0 after each header.
	Claim *Claim         `json:"claim,omitempty"`
	Entry *apitype.Entry `json:"entry,omitempty"`
}

// Header is the first record of one runner's history.
type Header struct {
	schedule.Header
	// LocalPeers are the peers that this runner drove.
	LocalPeers []int `json:"local_peers"`
}

// Phase is a part of a run.
type Phase string

// The phases, in order.
const (
	// PhaseSetup runs the steps with time_ms -1 and waits until they have converged.
	PhaseSetup Phase = "setup"
	// PhaseLoad starts at time_ms 0 and includes the wait for convergence.
	PhaseLoad Phase = "load"
	// PhaseSettled starts when the peers have converged or the wait has timed out.
	PhaseSettled Phase = "settled"
	// PhaseIdle is an optional measurement of peers that receive no requests.
	PhaseIdle Phase = "idle"
	// PhaseAudit reads every listing on every running subscriber, and every file on up to eight keepers.
	PhaseAudit Phase = "audit"
	// PhaseDone marks a complete history.
	PhaseDone Phase = "done"
)

// Milestone is the start of a phase on one runner.
type Milestone struct {
	Phase Phase `json:"phase"`
	Time  Time  `json:"time_us"`
	// RunnerCPUSeconds is the CPU time that the runner has used so far.
	RunnerCPUSeconds float64 `json:"runner_cpu_s"`
}

// Execution is a step with its times.
type Execution struct {
	Phase Phase `json:"phase"`
	// StepIndex is the position in the time-ordered schedule. It is -1 in the audit.
	StepIndex int `json:"step"`
	schedule.Step
	Scheduled Time `json:"scheduled_us"`
	Start     Time `json:"start_us"`
	End       Time `json:"end_us"`
}

// Fault is an applied fault, which took effect between Start and End. A restart ends when the API
// answers. Each runner of a run on several machines records its own copy of a partition or heal.
type Fault = Execution

// Outcome classifies the end of a request.
type Outcome string

// The outcomes.
const (
	// OutcomeOK is a complete 2xx response.
	OutcomeOK Outcome = "ok"
	// OutcomeRefused is an API error, whose class is in Code.
	OutcomeRefused Outcome = "refused"
	// OutcomeIndeterminate is a missing or aborted response. A mutation may or may not have been saved.
	OutcomeIndeterminate Outcome = "indeterminate"
	// OutcomeUnsent means that the run ended while the request was still queued.
	OutcomeUnsent Outcome = "unsent"
)

// ReadKind tells apart the two requests of a read step.
type ReadKind string

// A read step gets the entry and then, if that is not a directory, the bytes.
const (
	ReadEntry ReadKind = "entry"
	ReadBytes ReadKind = "bytes"
)

// Request is one API request and its response.
type Request struct {
	Execution
	ReadKind ReadKind          `json:"read_kind,omitempty"`
	Outcome  Outcome           `json:"outcome"`
	Code     apitype.ErrorCode `json:"code,omitempty"`
	Message  string            `json:"message,omitempty"`
	// Claim is the claim of a mutation, which is empty if nothing changed, or that of the bytes read.
	Claim string `json:"claim,omitempty"`
	// Body describes the whole file of a put, whatever the outcome, or the bytes that a read received.
	Body *Body `json:"body,omitempty"`
	// Entry is the response to a put or a ReadEntry, without Entries. Its NextCursor is set if Children
	// is only the first page. The audit reads all pages.
	Entry *apitype.Entry `json:"entry,omitempty"`
	// Children are shared between requests and must not be modified. The Writer stores them as
	// ChildIDs, and History.Merge resolves those.
	Children []*apitype.Entry `json:"children,omitempty"`
	ChildIDs []int            `json:"child_ids,omitempty"`
	// IsPaged reports that Children came from several responses, and so not from one snapshot.
	IsPaged bool `json:"paged,omitempty"`
	// StateBefore and StateAfter enclose a ReadEntry with RecordsState, within Start and End. Each is
	// nil if the peer did not report it.
	StateBefore *ClaimState `json:"state_before,omitempty"`
	StateAfter  *ClaimState `json:"state_after,omitempty"`
}

// ClaimState is what a peer reported about its claims of one project.
type ClaimState struct {
	State       apitype.State `json:"state"`
	Count       int64         `json:"claim_count"`
	Fingerprint string        `json:"claim_fingerprint"`
}

// Body describes the bytes of a file.
type Body struct {
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	// Ref and IsPrevious come from the response headers of a read.
	Ref        string `json:"ref,omitempty"`
	IsPrevious bool   `json:"previous,omitempty"`
}

// Crash is the end of a peer's process that the schedule did not ask for.
type Crash struct {
	Peer    int    `json:"peer"`
	Time    Time   `json:"time_us"`
	Message string `json:"message"`
}

// Claim is a claim that an event named.
type Claim struct {
	Ref     string `json:"ref"`
	Project string `json:"project"`
}

// ClaimSize is the length of an acknowledged claim's blob.
type ClaimSize struct {
	Ref  string `json:"ref"`
	Size int64  `json:"size"`
}

// EventBatch holds events of one type from one peer's stream. Event i names the claim with id
// ClaimIDs[i] and occurred at Base+Offsets[i]. A batch of type "lost" has no events. Events around a
// kill, and between a restart and its End, may be absent.
type EventBatch struct {
	Peer     int               `json:"peer"`
	Type     apitype.EventType `json:"type"`
	Base     Time              `json:"base_us"`
	ClaimIDs []int32           `json:"claim_ids"`
	Offsets  []Time            `json:"offsets_us"`
}

// Confirmation is the result of a read that directly followed the "readable" event of Claim on Peer.
type Confirmation struct {
	Peer  int    `json:"peer"`
	Claim string `json:"claim"`
	End   Time   `json:"end_us"`
	// IsMatch reports that the read showed the write's effect.
	IsMatch bool              `json:"match"`
	Outcome Outcome           `json:"outcome"`
	Code    apitype.ErrorCode `json:"code,omitempty"`
	// ListedRef is the content ref of the file that the read found at a deleted path. Its claim does not
	// identify the put, because a delete or move repeats a version in a claim of its own.
	ListedRef string `json:"listed_ref,omitempty"`
}

// Observation is a peer's state of a project, polled after the runner's last write, heal or restart
// ended. A state is recorded when it differs from the previous one, and Time is that of the response.
type Observation struct {
	Peer int  `json:"peer"`
	Time Time `json:"time_us"`
	apitype.Project
}

// Usage is a sample of a peer's counters, which start at zero with each process. The byte counts are current only
// at a Boundary, and just before a kill or a final pause.
type Usage struct {
	Peer int  `json:"peer"`
	Time Time `json:"time_us"`
	// StartCount distinguishes the peer's successive processes.
	StartCount int `json:"start_count"`
	// Boundary is set in the samples that are taken from all running peers when that phase starts.
	Boundary Phase `json:"boundary,omitempty"`

	LinkCount            int     `json:"link_count"`
	StoredBytes          int64   `json:"stored_bytes"`
	SentBytes            int64   `json:"sent_bytes"`
	ReceivedBytes        int64   `json:"received_bytes"`
	ReconcileBytes       int64   `json:"reconcile_bytes"`
	SentContentBytes     int64   `json:"sent_content_bytes"`
	ReceivedContentBytes int64   `json:"received_content_bytes"`
	CPUSeconds           float64 `json:"cpu_s"`
	MaxRSSBytes          int64   `json:"max_rss_bytes"`
	// PSSBytes is measured only at a Boundary.
	PSSBytes int64 `json:"pss_bytes,omitempty"`
}

// Machine is a sample of the counters of a runner's machine and of its households' links.
type Machine struct {
	Time Time `json:"time_us"`
	MachineUsage
	// Links is not empty.
	Links []LinkTraffic `json:"links"`
}

// MachineUsage holds the counters of a whole machine. The CPU times are sums over its cores.
type MachineUsage struct {
	BusySeconds float64 `json:"busy_s"`
	IdleSeconds float64 `json:"idle_s"`
	// StealSeconds is the time that a hypervisor gave to others.
	StealSeconds float64 `json:"steal_s"`
	// DiskSeconds is the time in which the busiest disk had requests.
	DiskSeconds float64 `json:"disk_s"`
}

// LinkTraffic counts the bytes that a household's devices have sent to their router, and received from it.
type LinkTraffic struct {
	Household     int   `json:"household"`
	SentBytes     int64 `json:"sent_bytes"`
	ReceivedBytes int64 `json:"received_bytes"`
}
