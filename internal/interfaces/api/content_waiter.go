package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// samplesPerTimeout is the number of samples without progress after which a contentWaiter is idle.
const samplesPerTimeout = 60

// contentWaiter is the idle timeout that all waits of one request share. Only content of the request's own trees,
// or content that is queued ahead of them, resets it.
// It counts samples, which are taken during waits, so the time between two waits does not count.
type contentWaiter struct {
	peer           *peer.Peer
	project        claim.ProjectID
	sampleInterval time.Duration
	// fallbackDeadline ends the waits for which the request accepts a previous version.
	fallbackDeadline time.Time

	mutex sync.Mutex
	// lastSamples has the last sample of each unfinished download.
	lastSamples     map[tree.Root]fetch.Progress
	sampleTime      time.Time
	idleSampleCount int
	// visitEntries, if set, visits all incomplete entries of the request. They are requested halfway through the timeout,
	// because a device that lacks the awaited ones may have the others.
	visitEntries func(visit func(namespace.Entry))
}

func (s *Server) newContentWaiter(project claim.ProjectID) *contentWaiter {
	return &contentWaiter{
		peer: s.peer, project: project, sampleInterval: s.idleTimeout / samplesPerTimeout, fallbackDeadline: time.Now().Add(s.idleTimeout),
		lastSamples: map[tree.Root]fetch.Progress{},
	}
}

// waitForEntry is namespace.OpenOptions.WaitOnDemand.
func (w *contentWaiter) waitForEntry(ctx context.Context, entry namespace.Entry, hasFallback bool) {
	if !entry.IsComplete && !hasFallback {
		w.peer.Retention().MakeRoomForFetch(ctx, entry.Content.Root.Size)
	}
	for w.countIdleSamples(ctx) < samplesPerTimeout && (!hasFallback || time.Now().Before(w.fallbackDeadline)) {
		if err := w.pollEntry(ctx, entry); !errors.Is(err, errcode.Incomplete) && !errors.Is(err, errcode.DiskFull) {
			return
		}
	}
}

// pollEntry waits for entry for one sample interval, and adds it to the sampled trees.
func (w *contentWaiter) pollEntry(ctx context.Context, entry namespace.Entry) error {
	err := w.fetchEntry(ctx, entry, w.sampleInterval)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err != nil {
		w.addTreeLocked(entry.Content.Root)
	} else if !entry.IsComplete {
		w.idleSampleCount = 0
	}
	return err
}

// fetchEntry requests entry, whose download continues after timeout.
func (w *contentWaiter) fetchEntry(ctx context.Context, entry namespace.Entry, timeout time.Duration) error {
	file, err := w.peer.Namespace().OpenEntry(ctx, w.project, entry, namespace.OpenOptions{Wait: timeout})
	if err != nil {
		return err
	}
	return file.Close()
}

func (w *contentWaiter) addTreeLocked(root tree.Root) {
	if _, isSampled := w.lastSamples[root]; !isSampled {
		w.lastSamples[root] = fetch.Progress{}
	}
}

// countIdleSamples takes a sample if one is due, and returns the number of samples since the last progress.
func (w *contentWaiter) countIdleSamples(ctx context.Context) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.sampleTime) < w.sampleInterval {
		return w.idleSampleCount
	}
	w.idleSampleCount++
	for root, previous := range w.lastSamples {
		if progress, isUnfinished := w.peer.Replication().GetProgress(w.project, root); !isUnfinished {
			delete(w.lastSamples, root)
			if isComplete, _ := w.peer.Content().IsComplete(w.project, root); isComplete { // The read reports the error.
				w.idleSampleCount = 0
			}
		} else if w.lastSamples[root] = progress; progress.Exceeds(previous) {
			w.idleSampleCount = 0
		}
	}
	if w.idleSampleCount >= samplesPerTimeout/2 && w.visitEntries != nil {
		w.visitEntries(func(entry namespace.Entry) {
			if w.fetchEntry(ctx, entry, time.Nanosecond) != nil {
				w.addTreeLocked(entry.Content.Root)
			}
		})
		w.visitEntries = nil
	}
	w.sampleTime = time.Now()
	return w.idleSampleCount
}
