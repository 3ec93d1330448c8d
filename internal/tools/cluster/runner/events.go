package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

const (
	eventBatchSize = 256
	// maxAppliedEvents is the largest expected number of "applied" events that are recorded. They
	// are only a diagnostic, and would double the cost of observing a larger run.
	maxAppliedEvents = 2_000_000
	// confirmationProbability is the share of "readable" events that a read confirms.
	confirmationProbability = 0.01
)

func (r *runner) selectEventTypes() []apitype.EventType {
	eventCount := 0
	for _, step := range r.schedule.Steps {
		if step.Operation.IsMutation() && !step.IsSetup() {
			eventCount += len(r.subscribers[step.Project].Keepers)
		}
	}
	if eventCount > maxAppliedEvents {
		return []apitype.EventType{apitype.EventReadable}
	}
	return []apitype.EventType{apitype.EventReadable, apitype.EventApplied}
}

// openEvents records the events of the peer's current process until that or ctx ends.
func (r *runner) openEvents(ctx context.Context, driver *peerDriver) error {
	stream, err := driver.Client().OpenEvents(ctx, client.EventOptions{Types: r.eventTypes})
	if err != nil {
		return fmt.Errorf("open the event stream of %s: %w", driver.Name, err)
	}
	r.observers.Go(func() {
		defer stream.Close()
		r.recordEvents(ctx, driver, stream)
	})
	return nil
}

func (r *runner) recordEvents(ctx context.Context, driver *peerDriver, stream *client.EventStream) {
	batches := map[apitype.EventType][]apitype.Event{}
	for {
		event, err := stream.ReadEvent()
		if err != nil {
			break
		}
		if event.Type == apitype.EventLost {
			r.history.WriteRecord(history.Record{Events: &history.EventBatch{Peer: driver.Index, Type: event.Type, Base: history.Now()}})
		}
		if event.Project == "" {
			continue
		}
		r.eventCount.Add(1)
		if !driver.HasProcess() {
			event.TimeUnixNano = time.Now().UnixNano() // The peer has another machine's clock.
		}
		if event.Type == apitype.EventReadable && r.schedule.Peers[driver.Index].Capacity > 0 {
			r.hostCopies.addCopy(event.Claim, driver.Index)
		}
		if event.Type == apitype.EventReadable && rand.Float64() < confirmationProbability {
			r.observers.Go(func() { r.confirmEvent(ctx, driver, event) })
		}
		batches[event.Type] = append(batches[event.Type], event)
		if batch := batches[event.Type]; len(batch) == eventBatchSize {
			r.history.WriteEvents(driver.Index, batch)
			batches[event.Type] = batch[:0]
		}
	}
	for _, batch := range batches {
		if len(batch) > 0 {
			r.history.WriteEvents(driver.Index, batch)
		}
	}
}

// drainEvents waits until the streams have been silent for a moment, so that no event stays in a socket.
func (r *runner) drainEvents(ctx context.Context) error {
	const silenceDuration, maxRounds = 250 * time.Millisecond, 40
	for range maxRounds {
		eventCount := r.eventCount.Load()
		if err := timing.Sleep(ctx, silenceDuration); err != nil || eventCount == r.eventCount.Load() {
			return err
		}
	}
	return nil
}

// confirmEvent reads the target of the write that produced claim. It skips the writer's own event, and
// a claim that no response named.
func (r *runner) confirmEvent(ctx context.Context, driver *peerDriver, event apitype.Event) {
	write := r.acknowledged.waitForWrite(ctx, event.Claim)
	if write == nil || write.Peer == driver.Index {
		return
	}
	isMatch, listedRef, err := readEffect(ctx, driver.Client(), write, event.Project)
	confirmation := &history.Confirmation{Peer: driver.Index, Claim: event.Claim, End: history.Now(), IsMatch: isMatch, ListedRef: listedRef}
	confirmation.Outcome, confirmation.Code = history.ClassifyError(err)
	r.history.WriteRecord(history.Record{Confirmation: confirmation})
}

// readEffect reports whether a peer serves the effect of write in project.
func readEffect(ctx context.Context, api *client.Client, write *history.Request, project string) (isMatch bool, listedRef string, err error) {
	remotePath := slashpath.Join(write.Project, write.Path)
	if write.Operation.HasContent() {
		body, _, err := downloadFile(ctx, api, remotePath, client.ReadOptions{Version: write.Claim})
		return err == nil && body.SHA256 == write.Body.SHA256, "", err
	}
	operation := write.Operation
	if write.DestinationProject != "" && write.DestinationProject != project {
		operation = schedule.Delete // The claim in the other project arrives independently.
	} else if operation == schedule.Move {
		remotePath = getDestination(write.Step)
	}
	entry, err := api.GetEntry(ctx, remotePath, client.ListOptions{Limit: 1})
	switch operation {
	case schedule.Delete:
		return errors.Is(err, apitype.CodeNotFound), entry.Ref, err
	case schedule.Move:
		return err == nil, "", err
	}
	return err == nil && slices.Contains(entry.Tags, write.Tag) == (write.Operation == schedule.Tag), "", err
}
