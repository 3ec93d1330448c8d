// Package scrub finds damaged blobs, names the files that they affect and has them repaired.
package scrub

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// maxRecordedDamage bounds the remembered refs. The files of further ones are reported as missing.
	maxRecordedDamage = 100_000
	// loggingDelay lets one search for affected files cover the damage that is found together.
	loggingDelay = time.Second
	// DefaultRepairTimeout is how long a report waits for repairs, which continue afterwards.
	DefaultRepairTimeout = 10 * time.Second
)

// Options holds the dependencies and settings of a Scrubber.
type Options struct {
	Catalog   *catalog.Catalog
	Content   *completeness.Tracker
	Fold      *fold.Fold
	Retention *retention.Service
	Store     *store.Store
	Syncer    Syncer
	Logger    *slog.Logger
	// CountMissingClaims returns the size of a project's gap. Only Verify needs it.
	CountMissingClaims func(claim.ProjectID) int
	// RecoveredDamage is what the store's recovery found.
	RecoveredDamage []store.Damage
	// BytesPerSecond limits the background scrub. 0 disables it.
	BytesPerSecond int64
	// StartDelay is the least time until the first background pass. 0 selects the default.
	StartDelay time.Duration
}

// damageSet holds damaged blobs and their kinds.
type damageSet map[blob.Ref]store.Kind

// Scrubber is safe for concurrent use.
type Scrubber struct {
	options Options
	tasks   *workqueue.Group
	logging *workqueue.Queue
	// restoreMutex serializes the reads of quarantined records. It precedes mutex.
	restoreMutex sync.Mutex

	mutex sync.Mutex
	// unlogged awaits logAffectedFiles, and unreported a Verify that finds it repaired.
	unlogged, unreported damageSet
	// restoreGeneration identifies the last call of scheduleRestoreLocked.
	restoreGeneration uint64
}

// Start returns a running scrubber, which logs and repairs the files of all damage that the store
// finds from now on, in a read or in a scrub.
func Start(options Options) *Scrubber {
	s := &Scrubber{options: options, tasks: workqueue.NewGroup(), unlogged: damageSet{}, unreported: damageSet{}}
	s.logging = s.tasks.NewQueue()
	options.Content.SetDamageHandler(s.recordDamage)
	for _, damage := range options.RecoveredDamage {
		s.recordDamage(damage)
	}
	s.mutex.Lock()
	s.scheduleRestoreLocked(0)
	s.mutex.Unlock()
	s.tasks.RunAfter(packCheckInterval, s.checkPacks)
	if options.BytesPerSecond > 0 {
		s.scheduleFirstPass()
	}
	return s
}

// Close stops the background work.
func (s *Scrubber) Close() { s.tasks.Close() }

func (s *Scrubber) recordDamage(damage store.Damage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unlogged) == 0 {
		s.scheduleRestoreLocked(minRestoreDelay)
		s.tasks.RunAfter(loggingDelay, func() { s.logging.Submit(0, s.logAffectedFiles) })
	}
	for _, set := range []damageSet{s.unlogged, s.unreported} {
		if len(set) < maxRecordedDamage {
			set[damage.Ref] = damage.Kind
		}
	}
}

func (s *Scrubber) logAffectedFiles() {
	s.mutex.Lock()
	damaged := maps.Clone(s.unlogged)
	clear(s.unlogged)
	s.mutex.Unlock()
	search := s.newSearch()
	s.logFailure("find the files of damaged blobs", search.addDamagedFiles(s.tasks.Context(), damaged))
	ctx, cancel := context.WithTimeout(s.tasks.Context(), DefaultRepairTimeout)
	defer cancel()
	for _, file := range search.repairFiles(ctx) {
		s.options.Logger.Warn("a file had damaged blobs", "path", file.Path, "claim", file.Claim, "is_current", file.Current, "is_repaired", file.Repaired)
	}
}

func (s *Scrubber) logFailure(operation string, err error) {
	if err != nil && s.tasks.Context().Err() == nil {
		s.options.Logger.Error(operation, "error", err)
	}
}
