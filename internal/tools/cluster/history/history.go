package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// History holds the records of all runners of one run. Every peer index and id in it is in range.
// Requests and Faults are ordered by Start, and Observations and Usages by Time.
type History struct {
	schedule.Header
	// RecordedPeers are the local peers of the merged runners, in ascending order.
	RecordedPeers []int
	RunnerCount   int

	Milestones    []*Milestone
	Requests      []*Request
	Faults        []*Fault
	Crashes       []*Crash
	Confirmations []*Confirmation
	Observations  []*Observation
	Usages        []*Usage
	Machines      []*Machine
	ClaimSizes    []*ClaimSize
	Actions       []*Action
	// The ClaimIDs of Events are indexes into Claims, and ClaimIDs maps a ref to that index.
	Events   []*EventBatch
	Claims   []Claim
	ClaimIDs map[string]int32
}

// ReadFiles merges the history files of one run.
func ReadFiles(paths ...string) (*History, error) {
	result := &History{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(result.Merge(file), file.Close()); err != nil {
			return nil, fmt.Errorf("history %s: %w", path, err)
		}
	}
	return result, nil
}

// Merge adds the records of input, which holds one runner's history or several concatenated ones.
func (h *History) Merge(input io.Reader) error {
	var section *sectionReader
	err := schedule.ScanLines(input, func(line []byte) error {
		var record Record
		if err := json.Unmarshal(line, &record); err != nil {
			return err
		}
		if record.Header != nil {
			section = &sectionReader{history: h}
			return h.addHeader(record.Header)
		}
		if section == nil {
			return errors.New("the first record is not a header")
		}
		return section.addRecord(record)
	})
	if err == nil && section == nil {
		return errors.New("the history is empty")
	}
	slices.SortStableFunc(h.Requests, func(a, b *Request) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(h.Faults, func(a, b *Fault) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(h.Observations, func(a, b *Observation) int { return cmp.Compare(a.Time, b.Time) })
	slices.SortStableFunc(h.Usages, func(a, b *Usage) int { return cmp.Compare(a.Time, b.Time) })
	return err
}

// GetPhaseStart returns the earliest start of phase on any runner, or Never.
func (h *History) GetPhaseStart(phase Phase) Time {
	start := Never
	for _, milestone := range h.Milestones {
		if milestone.Phase == phase {
			start = min(start, milestone.Time)
		}
	}
	return start
}

// ValidateCompleteness fails unless the history covers every peer and every runner ran to its end.
func (h *History) ValidateCompleteness() error {
	if len(h.RecordedPeers) != len(h.Peers) {
		return fmt.Errorf("the history covers %d of %d peers: pass the histories of all machines", len(h.RecordedPeers), len(h.Peers))
	}
	counts := map[Phase]int{}
	for _, milestone := range h.Milestones {
		counts[milestone.Phase]++
	}
	for _, phase := range []Phase{PhaseLoad, PhaseDone} {
		if counts[phase] != h.RunnerCount {
			return fmt.Errorf("the history is truncated: %d of %d runners reached the phase %q", counts[phase], h.RunnerCount, phase)
		}
	}
	return nil
}

func (h *History) addHeader(header *Header) error {
	if err := header.Normalize(); err != nil {
		return err
	}
	if h.RunnerCount == 0 {
		h.Header, h.ClaimIDs = header.Header, map[string]int32{}
	} else if !reflect.DeepEqual(h.Header, header.Header) {
		return errors.New("the header is from a different schedule than the previous history")
	}
	h.RunnerCount++
	for _, peer := range header.LocalPeers {
		index, isRecorded := slices.BinarySearch(h.RecordedPeers, peer)
		if isRecorded {
			return fmt.Errorf("peer %d is also in a previous history", peer)
		}
		if err := validateIndex("peer", peer, len(h.Peers)); err != nil {
			return err
		}
		h.RecordedPeers = slices.Insert(h.RecordedPeers, index, peer)
	}
	return nil
}

// sectionReader resolves the ids of the records that follow one header.
type sectionReader struct {
	history  *History
	claimIDs []int32
	entries  []*apitype.Entry
}

func (s *sectionReader) addRecord(record Record) error {
	h, peer := s.history, 0
	switch {
	case record.Request != nil:
		return s.addRequest(record.Request)
	case record.Events != nil:
		return s.addEvents(record.Events)
	case record.Fault != nil:
		h.Faults = append(h.Faults, record.Fault)
		return record.Fault.Validate(len(h.Peers))
	case record.Claim != nil:
		s.addClaim(*record.Claim)
	case record.Entry != nil:
		s.entries = append(s.entries, record.Entry)
	case record.Milestone != nil:
		h.Milestones = append(h.Milestones, record.Milestone)
	case record.Action != nil:
		h.Actions = append(h.Actions, record.Action)
	case record.Machine != nil:
		return s.addMachine(record.Machine)
	case record.ClaimSize != nil:
		h.ClaimSizes = append(h.ClaimSizes, record.ClaimSize)
	case record.Crash != nil:
		h.Crashes, peer = append(h.Crashes, record.Crash), record.Crash.Peer
	case record.Confirmation != nil:
		h.Confirmations, peer = append(h.Confirmations, record.Confirmation), record.Confirmation.Peer
	case record.Observation != nil:
		h.Observations, peer = append(h.Observations, record.Observation), record.Observation.Peer
	case record.Usage != nil:
		h.Usages, peer = append(h.Usages, record.Usage), record.Usage.Peer
	default:
		return errors.New("unknown record type")
	}
	return validateIndex("peer", peer, len(h.Peers))
}

func (s *sectionReader) addMachine(machine *Machine) error {
	if len(machine.Links) == 0 {
		return errors.New("machine has no links")
	}
	for _, link := range machine.Links {
		if err := validateIndex("household", link.Household, len(s.history.Households)); err != nil {
			return err
		}
	}
	s.history.Machines = append(s.history.Machines, machine)
	return nil
}

func (s *sectionReader) addClaim(claim Claim) {
	h := s.history
	id, isKnown := h.ClaimIDs[claim.Ref]
	if !isKnown {
		id = int32(len(h.Claims))
		h.ClaimIDs[claim.Ref] = id
		h.Claims = append(h.Claims, claim)
	}
	s.claimIDs = append(s.claimIDs, id)
}

func (s *sectionReader) addRequest(request *Request) error {
	if !request.Operation.IsRequest() {
		return fmt.Errorf("operation %q is not a request", request.Operation)
	}
	for _, id := range request.ChildIDs {
		if err := validateIndex("entry id", id, len(s.entries)); err != nil {
			return err
		}
		request.Children = append(request.Children, s.entries[id])
	}
	if slices.Contains(request.Children, nil) {
		return errors.New("children has a null entry")
	}
	request.ChildIDs = nil
	s.history.Requests = append(s.history.Requests, request)
	return request.Validate(len(s.history.Peers))
}

func (s *sectionReader) addEvents(batch *EventBatch) error {
	if len(batch.ClaimIDs) != len(batch.Offsets) {
		return fmt.Errorf("events has %d claim ids and %d offsets", len(batch.ClaimIDs), len(batch.Offsets))
	}
	for index, id := range batch.ClaimIDs {
		if err := validateIndex("claim id", int(id), len(s.claimIDs)); err != nil {
			return err
		}
		batch.ClaimIDs[index] = s.claimIDs[id]
	}
	s.history.Events = append(s.history.Events, batch)
	return validateIndex("peer", batch.Peer, len(s.history.Peers))
}

func validateIndex(name string, index, count int) error {
	if index < 0 || index >= count {
		return fmt.Errorf("%s %d is not in 0 to %d", name, index, count-1)
	}
	return nil
}
