package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/engine"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/leaf"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// maxInlineSize lets a job transfer the larger of the two file sizes.
	maxInlineSize = 12
)

// errCrash is the value of the panic that kills an engine.
var errCrash = errors.New("crash")

// device is a peer with one folder.
type device struct {
	*world
	name      string
	disk      *disk
	replica   *replica
	statePath string
	folderID  string
	copyID    string
	backup    *backup

	// engine and records are nil while the peer is stopped.
	engine   *engine.Engine
	records  *state.Store
	cancel   context.CancelFunc
	jobs     []func()
	nextTime time.Time
	// interruption runs before the access with which accessCountdown reaches zero.
	interruption    func()
	accessCountdown int
	// uncommitted has the changes of the claim that the engine is about to commit.
	uncommitted []namespace.Change
	causes      causes
	// status describes the engine when it was last stopped.
	status string
}

type backup struct {
	state  []byte
	files  *inode
	claims []*claim.Claim
	causes causes
}

func (d *device) getTime() time.Time { return time.Unix(0, d.disk.getTime()) }

func (d *device) Submit(_ int64, _ bool, run func()) { d.jobs = append(d.jobs, run) }

func (d *device) SubmitBatch(run func()) { d.jobs = append(d.jobs, run) }

func (d *device) openState() *state.Store {
	records, err := state.Open(d.statePath, state.Options{SkipsSync: true})
	testutil.RequireNoError(d.t, err)
	return records
}

func (d *device) addFolder() {
	d.disk.beforeAccess = func() {
		if d.accessCountdown--; d.accessCountdown == 0 {
			d.interruption()
		}
	}
	testutil.RequireNoError(d.t, os.RemoveAll(d.statePath))
	records := d.openState()
	testutil.RequireNoError(d.t, errors.Join(engine.InitializeFolder(d.folderID, d.disk.openInode(d.disk.root), records), records.Close()))
}

// runGuarded calls run, and stops the peer if that crashes or fails.
func (d *device) runGuarded(run func() error) {
	defer func() {
		if cause := recover(); cause == any(errCrash) {
			d.logEvent("%s crashes", d.name)
			d.killEngine()
		} else if cause != nil {
			d.reportViolation("%s panics: %v\n%s", d.name, cause, debug.Stack())
			d.dropEngine()
		}
	}()
	if err := run(); err != nil {
		d.reportViolation("%s is paused: %v", d.name, err)
		d.dropEngine()
	}
}

func (d *device) startEngine() {
	d.records, d.replica.events, d.replica.completions = d.openState(), nil, nil
	d.disk.remount()
	ctx, cancel := context.WithCancel(context.Background())
	d.cancel = cancel
	d.runGuarded(func() (err error) {
		d.engine, err = engine.New(ctx, engine.Options{
			ID: d.folderID, Incarnation: fmt.Sprint(d.replica.incarnation), CopyID: d.copyID,
			State: d.records, Project: d.replica, OpenRoot: d.disk.openRoot, Leaves: leaf.Files{}, Watcher: d.disk, Jobs: d,
			Now: d.getTime, ClaimTimeout: 2 * time.Second, WorkerCount: 1, MaxInlineSize: maxInlineSize, MaxQueuedCount: d.maxQueuedCount,
		})
		if d.records.Header.Recovery == state.RecoveryRestored && !d.causes.wasRestored {
			d.reportViolation("%s takes its disk or its state for a backup", d.name)
		}
		return err
	})
}

func (d *device) dropEngine() {
	if d.engine != nil && d.violation != nil {
		d.status = fmt.Sprintf("%+v", d.engine.GetStatus())
	}
	if d.records != nil {
		testutil.RequireNoError(d.t, d.records.Close())
	}
	d.engine, d.records, d.jobs, d.nextTime, d.accessCountdown = nil, nil, nil, time.Time{}, 0
}

func (d *device) killEngine() {
	d.noteCrash()
	d.dropEngine()
}

func (d *device) stopEngine() {
	if d.engine != nil {
		testutil.RequireNoError(d.t, d.engine.Close())
	}
	d.dropEngine()
}

func (d *device) hasInput() bool {
	return d.engine == nil || len(d.jobs)+len(d.disk.events)+len(d.replica.events)+len(d.replica.completions) > 0 || d.disk.hasOverflowed || !d.clock.Before(d.nextTime)
}

// runStep starts a stopped peer, or runs one job and one step.
func (d *device) runStep() {
	if d.engine == nil {
		d.startEngine()
		return
	}
	d.runGuarded(func() (err error) {
		if len(d.jobs) > 0 {
			run := d.jobs[0]
			d.jobs = d.jobs[1:]
			run()
		}
		d.nextTime, err = d.engine.Step()
		return err
	})
}

// runFor advances the clock by duration, or until the peer crashes.
func (d *device) runFor(duration time.Duration) {
	endTime := d.clock.Add(duration)
	for stepCount := 0; d.violation == nil; stepCount++ {
		if !d.hasInput() {
			if d.nextTime.After(endTime) {
				break
			}
			d.clock = d.nextTime
		}
		if d.runStep(); d.engine == nil {
			return
		}
		if stepCount == maxStepCount {
			d.reportViolation("%s does not become idle: %+v", d.name, d.engine.GetStatus())
		}
	}
	if d.clock.Before(endTime) {
		d.clock = endTime
	}
	if d.isSynced() && !d.causes.hasLostEvents {
		d.checkEquality()
	}
}

func (d *device) isSynced() bool {
	if d.hasInput() {
		return false
	}
	actual, _ := d.engine.GetProgress().GetState()
	return actual == apitype.FolderSynced
}

func (d *device) takeBackup() {
	d.stopEngine()
	d.disk.syncAll()
	data, err := os.ReadFile(d.statePath)
	if !errors.Is(err, os.ErrNotExist) {
		testutil.RequireNoError(d.t, err)
	}
	d.backup = &backup{state: data, files: d.disk.copyTree(d.disk.root), claims: slices.Clone(d.replica.claims), causes: d.causes}
	d.backup.causes.putCounts, d.backup.causes.isTouched = maps.Clone(d.causes.putCounts), maps.Clone(d.causes.isTouched)
}

// The parts of a device that restoreBackup can put back.
const (
	partState = 1 << iota
	partStore
	partFiles
)

func (d *device) restoreBackup(parts int) string {
	if d.backup == nil {
		return "has no backup"
	}
	d.stopEngine()
	defer d.noteStateLoss()
	if parts&partState != 0 {
		testutil.RequireNoError(d.t, os.WriteFile(d.statePath, d.backup.state, 0o600))
	}
	if parts&partStore != 0 {
		// loseClaims covers the loss of what only this store had.
		d.devices[(slices.Index(d.devices, d)+1)%len(d.devices)].receiveAll(d)
		d.replica.restoreClaims(d.backup.claims)
	}
	if parts&partFiles != 0 {
		d.discardUnpublished()
		d.disk.syncAll()
		d.disk.root = d.disk.copyTree(d.backup.files)
	}
	if d.causes.restoredParts |= parts; d.causes.restoredParts&partFiles != 0 {
		d.reviveUnpublished(d.causes.restoredParts == partState|partStore|partFiles)
	}
	return fmt.Sprintf("restores state=%t store=%t files=%t", parts&partState != 0, parts&partStore != 0, parts&partFiles != 0)
}

// loseClaims takes from all stores and backups the claims since the last convergence, except for survivors. The folders stay.
func (w *world) loseClaims(survivors []*claim.Claim) {
	survivors = slices.Concat(w.convergedClaims, survivors)
	for _, d := range w.devices {
		d.stopEngine()
		d.replica.restoreClaims(survivors)
		d.backup = nil
	}
	w.logEvent("all devices stop, and their stores keep only %d claims", len(w.devices[0].replica.claims))
	w.noteClaimLoss()
}

func (d *device) receiveAll(source *device) {
	for _, stored := range source.replica.claims {
		d.replica.applyClaim(stored)
	}
	d.replica.fetchContent(source.replica)
}
