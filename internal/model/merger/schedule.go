package merger

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// debounceInterval is how long nothing of a file must have arrived before a merge. Only the author of the primary
	// version limits that wait, to maxDebounceDuration: while another device still receives, the author probably does too.
	debounceInterval    = 500 * time.Millisecond
	maxDebounceDuration = 10 * time.Second
	// The turns of the author and of the first two subscribers that step in are minTurnInterval apart, plus
	// turnDurationPerByte for the versions that a merge has to fetch and read.
	minTurnInterval     = 3 * time.Second
	turnDurationPerByte = 100 * time.Nanosecond
	maxTurnCount        = 8
	// pendingTimeout is how long a merge counts as pending without progress.
	pendingTimeout = 30 * time.Second
	// A failed attempt is repeated after a delay that doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
)

// fileState is the progress of a file that has several listed versions.
type fileState struct {
	// digest identifies the listed versions. settledDigest is that of the last ones with nothing to merge,
	// and mergeableDigest that of the last ones that were found to merge.
	digest, settledDigest, mergeableDigest blob.Ref
	// isIncomplete is set if the last attempt lacked a claim or content, and hasNewEvent if one may have arrived since it began.
	isIncomplete, hasNewEvent bool
	// isWatched is set once a caller has asked whether the merge is pending. This device then finds
	// that out without waiting for its turn. isInFolder also lets it fetch the content for that.
	isWatched, isInFolder bool
	// mergedCount is the greatest number of inputs of a listed record so far.
	mergedCount int

	// pendingTime and debounceTime are the starts of pendingTimeout and maxDebounceDuration, or zero.
	pendingTime, debounceTime time.Time
	// readyTime is the end of the debounce or of the delay after a failure. This device's turn is turnDelay later.
	readyTime             time.Time
	turnDelay, retryDelay time.Duration

	attemptTimer, timeoutTimer *time.Timer
	// cancelAttempt is nil unless an attempt is running.
	cancelAttempt context.CancelFunc
}

func computeDigest(versions []fold.Head) blob.Ref {
	var claims []byte
	for index := range versions {
		claims = append(claims, versions[index].Claim[:]...)
	}
	return blob.ComputeRef(claims)
}

func stopTimer(timer *time.Timer) {
	if timer != nil {
		timer.Stop()
	}
}

func (f *fileState) isPending(digest blob.Ref) bool {
	return digest != f.settledDigest && (f.pendingTime.IsZero() || time.Since(f.pendingTime) < pendingTimeout)
}

func (s *Service) updateFileLocked(id fileID, versions []fold.Head) {
	file, now := s.files[id], time.Now()
	if file == nil {
		file = &fileState{}
		s.files[id] = file
	}
	digest := computeDigest(versions)
	if file.hasNewEvent = true; digest != file.digest {
		file.turnDelay = s.computeTurnDelay(id, versions)
		if file.turnDelay > 0 && file.cancelAttempt != nil {
			file.cancelAttempt()
		}
	}
	for _, version := range versions {
		if len(version.Inputs) > file.mergedCount {
			file.mergedCount, file.pendingTime, file.debounceTime = len(version.Inputs), time.Time{}, time.Time{}
		}
	}
	if file.pendingTime.IsZero() && digest != file.settledDigest {
		stopTimer(file.timeoutTimer)
		file.pendingTime, file.timeoutTimer = now, s.group.RunAfter(pendingTimeout, func() { s.publishEnd(id) })
	}
	file.digest, file.debounceTime = digest, cmp.Or(file.debounceTime, now)
	if file.readyTime = now.Add(debounceInterval); file.turnDelay == 0 {
		file.readyTime = timing.SelectEarliest(file.readyTime, file.debounceTime.Add(maxDebounceDuration))
	}
	s.scheduleAttemptLocked(id, file)
}

func (s *Service) removeFileLocked(id fileID) {
	file := s.files[id]
	if file == nil {
		return
	}
	delete(s.files, id)
	stopTimer(file.attemptTimer)
	if stopTimer(file.timeoutTimer); file.cancelAttempt != nil {
		file.cancelAttempt()
	}
	s.publishEnd(id)
}

func (s *Service) publishEnd(id fileID) {
	s.options.Bus.Publish(event.Event{Type: event.MergeEnded, Project: id.project, Permanodes: []blob.Ref{id.permanode}})
}

// computeTurnDelay returns how long this device leaves a merge to others. The author of the primary version
// is first. The keepers, the hosts and the followers come next, each in the order of a hash.
//
// No device knows exactly which others are online. So it skips those that it has failed to dial, and each
// turn admits twice as many devices as the one before.
func (s *Service) computeTurnDelay(id fileID, versions []fold.Head) time.Duration {
	author, turnInterval := versions[0].Author, minTurnInterval
	if author == s.options.Self {
		return 0
	}
	for _, version := range versions {
		if value := version.Content(); isMergeableContent(value) {
			turnInterval += time.Duration(value.Root.Size) * time.Duration(max(1, len(version.Inputs))) * turnDurationPerByte
		}
	}
	subscribers := slices.DeleteFunc(s.options.Catalog.ListSubscribers(id.project), func(subscriber catalog.Subscriber) bool {
		return s.options.Catalog.GetRole(subscriber.Device, id.project) != catalog.RoleWrite
	})
	ownIndex := slices.IndexFunc(subscribers, func(subscriber catalog.Subscriber) bool { return subscriber.Device == s.options.Self })
	if ownIndex < 0 || len(s.options.Transport.ListLinks()) == 0 {
		return turnInterval
	}
	earlierCount, ownKey := 0, computeTurnKey(subscribers[ownIndex], id.permanode)
	for _, other := range subscribers {
		if other.Device != author && computeTurnKey(other, id.permanode).Compare(ownKey) < 0 && s.options.Transport.GetDialError(other.Device) == nil {
			earlierCount++
		}
	}
	return time.Duration(float64(turnInterval) * min(1+math.Log2(float64(1+earlierCount)), maxTurnCount))
}

func computeTurnKey(subscriber catalog.Subscriber, permanode blob.Ref) blob.Ref {
	key := blob.ComputeRef(append(permanode[:], subscriber.Device[:]...))
	switch {
	case subscriber.IsKeeper():
		key[0] = 0
	case subscriber.IsHost:
		key[0] = 1
	default:
		key[0] = 2
	}
	return key
}

func (s *Service) scheduleAttemptLocked(id fileID, file *fileState) {
	stopTimer(file.attemptTimer)
	if file.cancelAttempt != nil {
		return
	}
	if file.digest == file.settledDigest && (!file.isIncomplete || !file.hasNewEvent) {
		file.debounceTime = time.Time{}
		return
	}
	startTime := file.readyTime
	if !file.isWatched || file.digest == file.mergeableDigest {
		startTime = startTime.Add(file.turnDelay)
	}
	file.attemptTimer = s.group.RunAfter(time.Until(startTime), func() {
		if next := s.beginAttempt(id, file); next != nil {
			s.finishAttempt(file, next, next.run())
		}
	})
}

// beginAttempt returns nil if the file was removed, has an attempt already, or has changed since the timer fired.
func (s *Service) beginAttempt(id fileID, file *fileState) *attempt {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.files[id] != file || file.cancelAttempt != nil || time.Now().Before(file.readyTime) {
		return nil
	}
	next := &attempt{computation: computation{Service: s, id: id, mayFetch: file.isInFolder}, isOwnTurn: time.Since(file.readyTime) >= file.turnDelay}
	next.ctx, file.cancelAttempt = context.WithCancel(s.group.Context())
	if file.hasNewEvent = false; next.isOwnTurn {
		file.debounceTime = time.Time{}
	}
	return next
}

func (s *Service) finishAttempt(file *fileState, finished *attempt, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id, isCanceled := finished.id, finished.ctx.Err() != nil
	file.cancelAttempt()
	file.cancelAttempt = nil
	switch {
	case s.files[id] != file:
		return
	case isCanceled:
	case errors.Is(err, errcode.NotSubscribed) || (err == nil && finished.digest.IsZero()):
		s.removeFileLocked(id)
		return
	case errors.Is(err, errcode.CatchingUp):
		file.readyTime = time.Now().Add(minRetryDelay)
	case err != nil:
		file.retryDelay = min(max(2*file.retryDelay, minRetryDelay), maxRetryDelay)
		file.readyTime = time.Now().Add(file.retryDelay)
		s.options.Logger.Warn("cannot merge a file", "project", id.project, "name", finished.name, "error", err)
	case finished.isMergeable:
		if file.mergeableDigest, file.settledDigest = finished.digest, (blob.Ref{}); finished.isOwnTurn {
			file.readyTime = time.Now().Add(debounceInterval) // The event of the record normally comes first.
		}
	default:
		file.settledDigest, file.isIncomplete, file.retryDelay = finished.digest, finished.isIncomplete, 0
		if file.digest == file.settledDigest {
			file.pendingTime = time.Time{}
		}
		s.publishEnd(id)
	}
	if err == nil && finished.digest != file.digest {
		file.readyTime = time.Now().Add(debounceInterval)
	}
	s.scheduleAttemptLocked(id, file)
}

func (s *Service) watchFileLocked(id fileID, file *fileState) {
	if !file.isWatched {
		file.isWatched = true
		s.scheduleAttemptLocked(id, file)
	}
}

// IsPending reports, for a synced folder, whether the versions that view lists for permanode may be about to merge.
// If it returns true, event.MergeEnded or event.Applied is published for permanode when that changes.
func (s *Service) IsPending(project claim.ProjectID, view *fold.View, permanode blob.Ref) bool {
	id, versions := fileID{project: project, permanode: permanode}, s.newSelector(view).listCandidateVersions(permanode)
	if len(versions) < 2 {
		return false
	}
	digest := computeDigest(versions)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file := s.files[id]; file == nil || file.digest != digest {
		s.examineFilesLocked(project, []blob.Ref{permanode})
	}
	file := s.files[id]
	if file == nil {
		s.publishEnd(id) // The view is out of date.
		return true
	}
	s.watchFileLocked(id, file)
	file.isInFolder = true
	return file.isPending(digest)
}

// WaitForMerges returns once no merge of the project is pending, or with the error of ctx. hasWaited reports whether one was.
func (s *Service) WaitForMerges(ctx context.Context, project claim.ProjectID) (hasWaited bool, err error) {
	s.examineFiles(project, nil)
	err = timing.PollUntil(ctx, minEventInterval, minEventInterval, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isDone := true
		for id, file := range s.files {
			if id.project == project && file.isPending(file.digest) {
				s.watchFileLocked(id, file)
				isDone, hasWaited = false, true
			}
		}
		return isDone
	})
	return hasWaited, err
}
