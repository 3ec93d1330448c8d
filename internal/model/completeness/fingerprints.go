package completeness

import (
	"context"
	"errors"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// minStaleKeyCount is the number of changes of one content set that starts a background refresh.
	minStaleKeyCount = 4096
	// A background refresh waits until keys arrive at least minKeyInterval apart, which is above its CPU
	// time for one key among 70 million. During a faster ingest it would only slow the writers.
	minKeyInterval = 200 * time.Microsecond
	// maxRateWindow bounds the time over which that rate is measured, which grows with the work to do.
	maxRateWindow = 30 * time.Second
)

// insertIntoContentSet adds rows to the content set of project.
func (t *Tracker) insertIntoContentSet(tx *transaction, project claim.ProjectID, rows ...[]byte) error {
	contentSet := t.sets.GetContentSet(project)
	if contentSet.CountStaleKeys()+int64(len(rows)) >= minStaleKeyCount {
		t.refresher.RequestRun()
	}
	return contentSet.InsertAll(tx.batch, rows)
}

// refreshFingerprints keeps the content sets' fingerprints nearly current during an ingest. Otherwise
// the first status request or comparison after it would wait for a pass over a whole set.
func (t *Tracker) refreshFingerprints(ctx context.Context) error {
	projects, err := t.ListProjects()
	if err := errors.Join(err, t.waitForSlowIngest(ctx, projects)); err != nil {
		return err
	}
	for _, project := range projects {
		if contentSet := t.sets.GetContentSet(project); contentSet.CountStaleKeys() > 0 {
			err = errors.Join(err, contentSet.Refresh(ctx))
		}
	}
	return err
}

func (t *Tracker) waitForSlowIngest(ctx context.Context, projects []claim.ProjectID) error {
	estimateWork := func() (work time.Duration) {
		for _, project := range projects {
			work += time.Duration(t.sets.GetContentSet(project).CountStaleKeys()) * minKeyInterval
		}
		return work
	}
	for {
		work := estimateWork()
		window := min(max(work, minStaleKeyCount*minKeyInterval), maxRateWindow)
		if err := timing.Sleep(ctx, window); err != nil || estimateWork()-work <= window {
			return err
		}
	}
}
