// Package merger merges concurrent edits of text files and tables, and records the results.
//
// For each file with several content heads and a matching name, the service:
//
//  1. Waits until no head has arrived for debounceInterval, and then for this device's turn.
//  2. Computes the merge, and writes a record if the fold would list it.
//  3. Computes the bytes of a listed record itself if they do not arrive.
//
// A record depends only on the heads and is written only if it changes the listing, so the claims stop
// when the edits do. docs/documents.md has the rules.
package merger

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// maxLookupCount is the number of changed permanodes above which a project's conflict candidates are scanned instead.
	maxLookupCount = 1024
	// minEventInterval and eventIdleFactor bound the share of time that examining events takes during an import.
	minEventInterval = 100 * time.Millisecond
	eventIdleFactor  = 10
	maxEventInterval = 2 * time.Second
)

// Options holds the dependencies of a Service.
type Options struct {
	Self      claim.DeviceID
	Bus       *event.Bus
	Catalog   *catalog.Catalog
	Content   *completeness.Tracker
	Engine    *replication.Engine
	Fold      *fold.Fold
	Namespace *namespace.Namespace
	Retention *retention.FetchPlanner
	Transport *transport.Transport
	Logger    *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	options Options
	group   *workqueue.Group
	// computeMutex allows one computation at a time, which bounds their memory and CPU use.
	computeMutex sync.Mutex

	// mutex guards the maps and their values.
	mutex sync.Mutex
	files map[fileID]*fileState
	// awaitsResult has the files that list a merge whose bytes are missing.
	awaitsResult map[fileID]bool
	// recomputations has the records whose bytes are being recomputed. A value is true if another attempt was requested.
	recomputations map[recordID]bool
}

type fileID struct {
	project   claim.ProjectID
	permanode blob.Ref
}

// Start returns a running service. The caller closes it.
func Start(options Options) *Service {
	s := &Service{options: options, group: workqueue.NewGroup(), files: map[fileID]*fileState{}, awaitsResult: map[fileID]bool{}, recomputations: map[recordID]bool{}}
	options.Namespace.SetMerger(s)
	events := options.Bus.Subscribe(event.Filter{Types: []event.Type{event.Applied, event.TreeComplete}}, maxLookupCount)
	s.group.Go(func() {
		defer events.Close()
		s.watchEvents(events)
	})
	return s
}

// Close cancels the computations and waits for them.
func (s *Service) Close() {
	s.group.Close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.files {
		s.removeFileLocked(id)
	}
}

func (s *Service) watchEvents(subscription *event.Subscription) {
	ctx := s.group.Context()
	for s.examineProjects(); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
			return
		case <-subscription.Ready():
		}
		startTime := time.Now()
		if events, hasOverflowed := subscription.TakeEvents(); hasOverflowed {
			s.examineProjects()
		} else {
			s.examineEvents(events)
		}
		_ = timing.Sleep(ctx, min(minEventInterval+eventIdleFactor*time.Since(startTime), maxEventInterval)) // The loop checks ctx.
	}
}

func (s *Service) examineProjects() {
	for project := range s.options.Catalog.ListSubscriptions() {
		s.examineFiles(project, nil)
	}
}

func (s *Service) examineEvents(events []event.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changes := map[claim.ProjectID][]blob.Ref{}
	for _, change := range events {
		for _, permanode := range change.Permanodes {
			id := fileID{project: change.Project, permanode: permanode}
			isRoot := permanode.IsZero() && change.Project != s.options.Catalog.ProjectID()
			if isRoot || s.options.Fold.MayHaveBecomeContended(permanode) || s.files[id] != nil || s.awaitsResult[id] {
				changes[change.Project] = append(changes[change.Project], permanode)
			}
		}
	}
	for project, permanodes := range changes {
		// The attributes of the root change the patterns.
		if len(permanodes) > maxLookupCount || slices.Contains(permanodes, blob.Ref{}) {
			permanodes = nil
		}
		s.examineFilesLocked(project, permanodes)
	}
}

// examineFiles updates the state of permanodes or, if that is nil, of all files of the project.
func (s *Service) examineFiles(project claim.ProjectID, permanodes []blob.Ref) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.examineFilesLocked(project, permanodes)
}

// examineFilesLocked takes its snapshot under the mutex, so no state is replaced by an older one.
func (s *Service) examineFilesLocked(project claim.ProjectID, permanodes []blob.Ref) {
	err := s.options.Fold.Read(project, func(view *fold.View) error {
		if permanodes == nil {
			permanodes = slices.Collect(view.ScanConflictCandidates())
			for id := range s.files {
				if id.project == project {
					permanodes = append(permanodes, id.permanode)
				}
			}
		}
		slices.SortFunc(permanodes, blob.Ref.Compare)
		selector := s.newSelector(view)
		for _, permanode := range slices.Compact(permanodes) {
			s.examineFileLocked(selector, fileID{project: project, permanode: permanode})
		}
		return nil
	})
	if err != nil {
		s.options.Logger.Error("cannot look for files to merge", "project", project, "error", err)
	}
}

func (s *Service) examineFileLocked(selector *selector, id fileID) {
	versions := selector.listCandidateVersions(id.permanode)
	if len(versions) < 2 {
		s.removeFileLocked(id)
	} else {
		s.updateFileLocked(id, versions)
	}
	delete(s.awaitsResult, id)
	for _, version := range versions {
		if version.IsMerge() && s.isResultAwaited(id.project, version) {
			s.awaitsResult[id] = true
			s.requestResultLocked(recordID{fileID: id, claim: version.Claim})
		}
	}
}
