// Package catchup owns what a device knows about the completeness of its claims: the store's
// incarnation, the incarnation at which each project was last reconciled, and a record of its last
// claims. All of it is outside the store, so it survives a wipe. Wait holds the rule by which a project
// may answer again. docs/protocol.md describes both.
package catchup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// Tracker is the catch-up state of one peer directory. It is safe for concurrent use.
//
// A change takes effect in memory even if it cannot be saved. The saved state then errs towards
// catching up again, and the next save repairs it.
type Tracker struct {
	directory string
	logger    *slog.Logger
	group     *workqueue.Group

	// fileMutex serializes the writes of both files, and is acquired before mutex.
	fileMutex sync.Mutex
	// savedState is the content of the state file.
	savedState []byte

	// mutex guards the fields below. It is never held during disk access.
	mutex  sync.Mutex
	state  state
	record record
	// flushTime is when the next flush is due, or zero.
	flushTime  time.Time
	flushTimer *time.Timer
}

// ProjectStatus describes the claims of one project on this device.
type ProjectStatus struct {
	// IsCatchingUp is set until the project is reconciled or accepted in the current incarnation.
	IsCatchingUp bool
	// IsAuthoritative is set if other devices may end their catching up with this one.
	IsAuthoritative bool
	// IsAccepted is set if only AcceptProject has ended the catching up.
	IsAccepted bool
	// WasReconciled is set if the project was reconciled since it was subscribed to, in any incarnation.
	WasReconciled bool
	// MayHaveLostClaims is set while the project has missing claims, or is catching up for another reason than a
	// new subscription.
	MayHaveLostClaims bool
	// MissingCount is the number of claims that the device is known to have had and lacks.
	MissingCount int
}

// Open loads the state of the peer in peerDirectory, before its store is opened. It migrates the files of
// format 1, and starts a new incarnation if the state is absent, damaged or a copy. It needs no free space.
func Open(peerDirectory string, logger *slog.Logger) (*Tracker, error) {
	t := &Tracker{directory: filepath.Join(peerDirectory, directoryName), logger: logger, group: workqueue.NewGroup()}
	if err := t.loadState(peerDirectory); err != nil {
		return nil, fmt.Errorf("load the catch-up state in %s: %w", t.directory, err)
	}
	t.loadRecord()
	err := t.replaceWitness()
	if err == nil {
		err = removeFormat1Files(peerDirectory, caughtUpFileName, writeTokenFileName, subscriptionsFileName)
	}
	t.logFailure(err)
	return t, nil
}

// Close saves the state, if the disk allows it.
func (t *Tracker) Close() {
	t.group.Close()
	t.logFailure(errors.Join(t.saveRecord(true), t.replaceWitness()))
}

func (t *Tracker) logFailure(err error) {
	if err != nil && !platform.IsReadOnlyDisk(err) { // The peer reports a read-only disk once.
		t.logger.Warn("saving the catch-up state failed", "error", err)
	}
}

// Incarnation returns the store's current incarnation.
func (t *Tracker) Incarnation() Incarnation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.Incarnation
}

// CopyID returns a value that changes when the peer directory may have been copied or restored, so that its files
// outside the store may be old too. It is empty until that first happens to a directory of format 1 or 2.
func (t *Tracker) CopyID() string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.CopyID
}

// RecordLoss starts a new incarnation, because the store is empty or may have lost a claim. Once it has
// returned nil, no later start uses the previous one.
func (t *Tracker) RecordLoss() error {
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.mutex.Lock()
	t.state.Incarnation = newIncarnation()
	t.mutex.Unlock()
	// A removal needs no free space. On a read-only disk, each start finds the same loss again.
	err := errors.Join(t.removeWitnessesLocked(""), removeFormat1Files(filepath.Dir(t.directory), caughtUpFileName, writeTokenFileName))
	if err != nil && !platform.IsReadOnlyDisk(err) {
		return fmt.Errorf("record the loss of claims: %w", err)
	}
	t.logFailure(t.replaceWitnessLocked())
	return nil
}

// GetStatus describes a project.
func (t *Tracker) GetStatus(id claim.ProjectID) ProjectStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	project, current := t.state.Projects[id], t.state.Incarnation
	status := ProjectStatus{
		IsCatchingUp: project.Reconciled != current, WasReconciled: project.Reconciled != Incarnation{} && !project.IsUnconfirmed,
		MissingCount: len(project.Missing),
	}
	status.IsAuthoritative = !status.IsCatchingUp && !project.IsUnconfirmed
	status.IsAccepted = !status.IsCatchingUp && project.IsAccepted
	status.MayHaveLostClaims = (status.IsCatchingUp && project.Subscribed != current) || status.MissingCount > 0
	return status
}

// GetWriteToken returns a value that changes whenever claims of a project may have been lost or dropped.
func (t *Tracker) GetWriteToken(id claim.ProjectID) []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	token := t.state.Incarnation
	if dropCount := t.state.Projects[id].DropCount; dropCount > 0 {
		return binary.AppendUvarint(token[:], dropCount)
	}
	return token[:]
}

// updateProjects applies update to the state of each of ids, with mutex held.
func (t *Tracker) updateProjects(ids []claim.ProjectID, update func(*projectState)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		project := t.state.Projects[id]
		update(&project)
		t.state.Projects[id] = project
	}
}

// MarkSubscribed records that the subscription to a project began in the current incarnation. One that was
// reconciled before, and not forgotten since, has only returned with the catalog.
func (t *Tracker) MarkSubscribed(id claim.ProjectID) {
	t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
		if project.Reconciled == (Incarnation{}) || project.Reconciled == t.state.Incarnation {
			project.Subscribed = t.state.Incarnation
		}
	})
}

// MarkReconciled ends the catching up of projects, unless incarnation is no longer the current one.
func (t *Tracker) MarkReconciled(incarnation Incarnation, ids ...claim.ProjectID) error {
	t.updateProjects(ids, func(project *projectState) {
		if incarnation == t.state.Incarnation {
			project.Reconciled, project.IsUnconfirmed, project.IsAccepted = incarnation, false, false
		}
	})
	return t.saveWithoutSupport(ids...)
}

// AcceptProject ends the catching up of a project and closes its gap. The project becomes authoritative
// only if hasClaims and the device was once caught up with it.
func (t *Tracker) AcceptProject(id claim.ProjectID, hasClaims bool) error {
	t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
		if project.Reconciled != t.state.Incarnation {
			project.IsUnconfirmed = project.IsUnconfirmed || !hasClaims || project.Reconciled == Incarnation{}
			project.IsAccepted = true
		}
		t.record.removeRanks(id, project.Missing)
		project.Reconciled, project.Missing = t.state.Incarnation, nil
	})
	if err := t.saveRecord(true); err != nil {
		return err
	}
	return t.saveWithoutSupport(id)
}

// ListProjects returns the projects that ForgetProjects would change, in no order.
func (t *Tracker) ListProjects() (ids []claim.ProjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, project := range t.state.Projects {
		if project.Reconciled != (Incarnation{}) || project.Subscribed != (Incarnation{}) {
			ids = append(ids, id)
		}
	}
	return ids
}

// ForgetProjects makes projects catch up when they are next subscribed to. Their last claims stay in the record.
func (t *Tracker) ForgetProjects(ids ...claim.ProjectID) error {
	t.updateProjects(ids, func(project *projectState) {
		*project = projectState{DropCount: project.DropCount + 1, Missing: project.Missing, Requirements: project.Requirements}
	})
	return t.saveWithoutSupport(ids...)
}

// DiscardLastClaims removes a project from the record and closes its gap, because the user has discarded its claims.
func (t *Tracker) DiscardLastClaims(id claim.ProjectID) error {
	t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
		delete(t.record, id)
		project.Missing = nil
	})
	if err := t.saveRecord(true); err != nil {
		return err
	}
	return t.saveState()
}

// HasLostDevices reports whether the device has lost all knowledge of the other devices, and has met none since.
func (t *Tracker) HasLostDevices() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.HasLostDevices
}

// SetLostDevices sets the result of HasLostDevices.
func (t *Tracker) SetLostDevices(hasLostDevices bool) {
	t.mutex.Lock()
	t.state.HasLostDevices = hasLostDevices
	t.mutex.Unlock()
	t.logFailure(t.saveState())
}

// RecordPatterns saves, for each project, whether it has bundle patterns of its own. True is final.
func (t *Tracker) RecordPatterns(hasPatterns map[claim.ProjectID]bool) {
	for id, isSet := range hasPatterns {
		t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
			project.ArePatternsKnown, project.HasPatterns = true, project.HasPatterns || isSet
		})
	}
	if len(hasPatterns) > 0 {
		t.logFailure(t.saveState())
	}
}

// HadDefaultPatterns reports whether a project is known to have had only the default bundle patterns.
func (t *Tracker) HadDefaultPatterns(id claim.ProjectID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.Projects[id].ArePatternsKnown && !t.state.Projects[id].HasPatterns
}

// Requirements maps each feature that a project needs and that this device lacked to the device that
// sent the claim with that need.
type Requirements map[string]claim.DeviceID

// GetRequirements returns a project's requirements, which the caller must not modify.
func (t *Tracker) GetRequirements(id claim.ProjectID) Requirements {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.state.Projects[id].Requirements
}

// AddRequirements records that claims of a project were refused for their features. If mustCatchUp, the
// project catches up once the features are available.
func (t *Tracker) AddRequirements(id claim.ProjectID, added Requirements, mustCatchUp bool) error {
	t.updateProjects([]claim.ProjectID{id}, func(project *projectState) {
		merged := Requirements{}
		maps.Copy(merged, project.Requirements)
		maps.Copy(merged, added)
		if project.Requirements = merged; !mustCatchUp {
			return
		}
		// Unless it has lost claims too, the project is now like a new subscription.
		if len(project.Missing) > 0 {
			project.Subscribed = Incarnation{}
		} else if project.Reconciled == t.state.Incarnation {
			project.Subscribed = t.state.Incarnation
		}
		project.Reconciled = Incarnation{}
	})
	return t.saveState()
}
