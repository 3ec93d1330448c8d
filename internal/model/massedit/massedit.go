// Package massedit notices a device that replaces the bytes of many files in a short time, as ransomware does.
//
// It only counts the claims that this process applies. It reads none until their author has touched enough files, and
// it examines only a sample of the edits, so its cost is independent of the size of a project.
package massedit

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// MinFileCount is the number of files that one device must replace within one interval of its own clock.
	MinFileCount = 500
	interval     = 10 * time.Minute
	// lifetime is how long after its write time an edit is reported.
	lifetime = 24 * time.Hour
	// maxTrackedCount bounds the files of one interval that are told apart. Each further edit counts as another file.
	maxTrackedCount = 4 * MinFileCount
	sampleSize      = 64
	eventCapacity   = 1 << 14
	batchDelay      = time.Second
)

// Options holds the dependencies of a Detector.
type Options struct {
	Bus       *event.Bus
	Fold      *fold.Fold
	ReadClaim func(blob.Ref) (*claim.Claim, error)
	Now       func() time.Time
}

// Source is the author of claims in one project.
type Source struct {
	Project claim.ProjectID
	Author  claim.DeviceID
}

// MassEdit describes the edits of one source, of which at least half are still listed and have new bytes.
type MassEdit struct {
	Source
	FileCount int
	// Since is the write time of the first edit.
	Since time.Time
}

// backlog has the unread claims of one source.
type backlog struct {
	claims []blob.Ref
	// permanodeCount includes the claims that have been read.
	permanodeCount int
	startTime      time.Time
}

type burstID struct {
	Source
	intervalIndex int64
}

type edit struct{ permanode, claim blob.Ref }

// burst has the edits of one source in one interval.
type burst struct {
	fileCount      int
	isCounted      map[blob.Ref]bool
	sample         []edit
	firstWriteTime int64
}

// Detector is safe for concurrent use.
type Detector struct {
	options Options
	events  *event.Subscription
	// backlogs belongs to Run.
	backlogs map[Source]*backlog

	mutex  sync.Mutex
	bursts map[burstID]*burst
}

// New returns a detector that sees the claims from now on. The caller calls Run.
func New(options Options) *Detector {
	events := options.Bus.Subscribe(event.Filter{Types: []event.Type{event.Applied}}, eventCapacity)
	return &Detector{options: options, events: events, backlogs: map[Source]*backlog{}, bursts: map[burstID]*burst{}}
}

// Run returns when ctx ends.
func (d *Detector) Run(ctx context.Context) {
	defer d.events.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.events.Ready():
		}
		if timing.Sleep(ctx, batchDelay) != nil {
			return
		}
		d.removeExpired()
		events, _ := d.events.TakeEvents() // An overflow only lowers the counts.
		for _, applied := range events {
			d.addEvent(applied)
		}
	}
}

func (d *Detector) removeExpired() {
	maps.DeleteFunc(d.backlogs, func(_ Source, unread *backlog) bool { return time.Since(unread.startTime) > 2*interval })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.bursts, func(_ burstID, edits *burst) bool { return d.isExpired(edits.firstWriteTime) })
}

func (d *Detector) isExpired(writeTime int64) bool {
	return d.options.Now().Sub(time.Unix(0, writeTime)).Abs() > lifetime
}

func (d *Detector) addEvent(applied event.Event) {
	source := Source{Project: applied.Project, Author: applied.Author}
	unread := d.backlogs[source]
	if unread == nil {
		unread = &backlog{startTime: applied.Time}
		d.backlogs[source] = unread
	}
	unread.claims = append(unread.claims, applied.Claim)
	if unread.permanodeCount += len(applied.Permanodes); unread.permanodeCount < MinFileCount {
		return
	}
	for _, ref := range unread.claims {
		if written, err := d.options.ReadClaim(ref); err == nil { // The project may have been dropped.
			d.addClaim(source, written)
		}
	}
	unread.claims = nil
}

func (d *Detector) addClaim(source Source, written *claim.Claim) {
	writeTime := written.WriteTime()
	if d.isExpired(writeTime) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	id := burstID{Source: source, intervalIndex: writeTime / int64(interval)}
	for _, operation := range written.Operations {
		if operation.Key != claim.KeyContent || operation.Value == nil || len(operation.Supersedes) == 0 || len(operation.ListRepeated()) > 0 {
			continue
		}
		if d.bursts[id] == nil {
			d.bursts[id] = &burst{isCounted: map[blob.Ref]bool{}, firstWriteTime: writeTime}
		}
		d.bursts[id].addEdit(edit{permanode: operation.Permanode, claim: written.Ref}, writeTime)
	}
}

// addEdit keeps a uniform sample of the files.
func (b *burst) addEdit(added edit, writeTime int64) {
	if b.firstWriteTime = min(b.firstWriteTime, writeTime); b.isCounted[added.permanode] {
		return
	}
	if b.fileCount++; len(b.isCounted) < maxTrackedCount {
		b.isCounted[added.permanode] = true
	}
	if len(b.sample) < sampleSize {
		b.sample = append(b.sample, added)
	} else if index := rand.IntN(b.fileCount); index < sampleSize {
		b.sample[index] = added
	}
}

// ListMassEdits returns one result for each source, oldest first.
func (d *Detector) ListMassEdits() []MassEdit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isReported := map[burstID]bool{}
	for id, edits := range d.bursts {
		if edits.fileCount >= MinFileCount && !d.isExpired(edits.firstWriteTime) && d.isInEffect(id, edits) {
			// The edits may have started in the previous interval, and ended in the next.
			for index := id.intervalIndex - 1; index <= id.intervalIndex+1; index++ {
				isReported[burstID{Source: id.Source, intervalIndex: index}] = true
			}
		}
	}
	results := map[Source]MassEdit{}
	for id := range isReported {
		if edits := d.bursts[id]; edits != nil {
			result, since := results[id.Source], time.Unix(0, edits.firstWriteTime)
			results[id.Source] = MassEdit{Source: id.Source, FileCount: result.FileCount + edits.fileCount, Since: timing.SelectEarliest(result.Since, since)}
		}
	}
	return slices.SortedFunc(maps.Values(results), func(a, b MassEdit) int { return cmp.Or(a.Since.Compare(b.Since), a.FileCount-b.FileCount) })
}

// isInEffect is false after a revert or a restore, and for the edits of a restore, a touch or a chmod.
func (d *Detector) isInEffect(id burstID, edits *burst) bool {
	replacedCount := 0
	err := d.options.Fold.Read(id.Project, func(view *fold.View) error {
		for _, sampled := range edits.sample {
			if hasNewBytes(view, id.Author, sampled) {
				replacedCount++
			}
		}
		return nil
	})
	return err == nil && 2*replacedCount >= len(edits.sample)
}

// hasNewBytes reports whether the file of sampled lists a version of author whose bytes it did not have before that edit.
func hasNewBytes(view *fold.View, author claim.DeviceID, sampled edit) bool {
	listed := view.ListGreatestVersions(sampled.permanode, 1)
	edited, _ := view.GetOperation(sampled.permanode, claim.KeyContent, sampled.claim)
	if len(listed) == 0 || listed[0].Author != author {
		return false
	}
	for earlier := range view.ScanHistory(sampled.permanode, claim.KeyContent) {
		if earlier.Timestamp < edited.Timestamp && earlier.Content().Root == listed[0].Content().Root {
			return false
		}
	}
	return true
}
