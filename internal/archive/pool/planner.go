package pool

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/overlay"
)

const (
	// The planner takes a step after each change, at least minStepInterval apart, and otherwise at busyInterval while it
	// has work and at idleInterval or less while it has none.
	minStepInterval = 20 * time.Millisecond
	busyInterval    = 250 * time.Millisecond
	idleInterval    = 2 * time.Second
	failureDelay    = 2 * time.Second
)

// projectPlan is the planner's state of one served project.
type projectPlan struct {
	id        claim.ProjectID
	name      string
	startTime time.Time
	// applicants has the hosts that accept the project, and chords the result of overlay.ListHostChords.
	applicants []applicant
	chords     [][]claim.DeviceID
	// isFormer is set if this host's access has ended.
	isFormer bool
	// flags has the roleFlags that this host announces.
	flags recordFlags
	// unreadySince is zero while this host has all claims, and rows for them.
	unreadySince time.Time
	// hasSeenAllLogs is set once each host has had a complete log or been unreachable.
	hasSeenAllLogs, isInformed bool
	withoutNeighborTime        time.Duration
	// coverageRevision is that of the ledger when the classifier was last compared with the group.
	coverageRevision uint64
	// routineTime is when routine downloads were last announced.
	routineTime time.Time
	ingestLag   lagMeter
	groupNeeds
}

// getFlags makes a host that is behind with its claims the last choice, so that its disk does not delay the copies of its share.
func (plan *projectPlan) getFlags() recordFlags {
	if plan.ingestLag.isBehind {
		return plan.flags | flagSurplus
	}
	return plan.flags
}

func (plan *projectPlan) canPlan() bool { return plan.isInformed && plan.unreadySince.IsZero() }

// planner decides what this host takes and releases. All of its state belongs to one goroutine, and is bounded.
type planner struct {
	*host
	key placement.HostKey
	// results carries the outcomes of background work, as functions for the planner's goroutine.
	results chan func() error
	hosting catalog.Hosting
	plans   map[projectKey]*projectPlan
	// hosts is the snapshot of the current step.
	hosts                      *snapshot
	stepTime, hostSaveTime     time.Time
	redirectTime, groupingTime time.Time
	hasGroupChanged            bool
	purgeRevision              uint64
	// checkedLossEpoch is that of the store when all announced copies were last known to be complete.
	checkedLossEpoch uint64

	own     ownLog
	scan    scanState
	taking  takingState
	release releaseState
	handoff handoffState
	sharing sharingState
}

func newPlanner(h *host) *planner {
	return &planner{
		host: h, key: h.ledger.self, results: make(chan func() error), stepTime: time.Now(),
		taking: newTakingState(), release: newReleaseState(), sharing: sharingState{nextTimes: map[treeKey]time.Time{}},
	}
}

func (p *planner) runSteps(ctx context.Context) {
	defer func() {
		for _, d := range p.taking.downloads {
			d.endReservation()
		}
	}()
	for ctx.Err() == nil {
		nextTime := time.Now().Add(p.ledger.scaleDelay(minStepInterval))
		if err := p.takeStep(ctx); err != nil {
			p.recoverFromError(err)
			_ = timing.Sleep(ctx, failureDelay)
		}
		_ = timing.SleepUntil(ctx, nextTime)
		holdsAdded := p.options.Queue.holdsAdded
		if p.taking.heldCount > 0 {
			holdsAdded = nil // Most are those of the unannounced copies.
		}
		select {
		case apply := <-p.results:
			p.applyResults(apply)
		case <-p.ledger.changed:
		case <-holdsAdded:
		case <-time.After(p.getStepInterval()):
		case <-ctx.Done():
		}
	}
}

// applyResults runs first, and every other result that is ready.
func (p *planner) applyResults(first func() error) {
	for apply := first; ; {
		if err := apply(); err != nil {
			p.recoverFromError(err)
		}
		select {
		case apply = <-p.results:
		default:
			return
		}
	}
}

// recoverFromError makes the next step restore the logs from the decision records.
func (p *planner) recoverFromError(err error) {
	p.logFailure("plan the copies of the pool", err)
	p.own.pending, p.own.needsSnapshots, p.own.isCounted = nil, true, false
}

func (p *planner) getStepInterval() time.Duration {
	hasWork := len(p.taking.downloads)-p.taking.heldCount+len(p.taking.queue)+len(p.release.queue)+len(p.handoff.victims) > 0 || p.scan.isRequested
	if hasWork && (len(*p.informedProjects.Load()) > 0 || len(p.options.Transport.ListLinks()) > 0) {
		return busyInterval
	}
	interval := min(idleInterval, p.options.RepairAfter/8)
	if p.taking.heldCount > 0 {
		interval = min(interval, routineIntervalRatio*p.ledger.getRoutineDelay()/2)
	}
	return max(busyInterval, interval)
}

// runInBackground runs work on another goroutine, and then its result on the planner's.
func (p *planner) runInBackground(work func(context.Context) (apply func() error)) {
	p.tasks.Go(func() {
		ctx := p.tasks.Context()
		apply := work(ctx)
		select {
		case p.results <- apply:
		case <-ctx.Done():
		}
	})
}

func (p *planner) takeStep(ctx context.Context) error {
	if err := p.observeMesh(); err != nil {
		return err
	}
	if p.hosts.hosts[p.key] == nil {
		return nil // The service is about to stop this host.
	}
	for _, runStage := range []func(context.Context) error{
		p.maintainLogs, p.finishDownloads, p.updateClassifiers, p.examineTrees, p.startDownloads, p.measureStuckTree, p.advanceHandoff,
		p.startRelease, p.adjustGroups,
	} {
		// Each stage reads this host's own entries from the rows.
		if err := errors.Join(runStage(ctx), p.publishEntries()); err != nil {
			return err
		}
	}
	p.obeyedHosting.Store(new(p.hosting))
	if !p.hosting.Accepted.Includes(p.hosting.Served) || !p.departing.Load().IsEmpty() {
		p.onReleased()
	}
	return errors.Join(p.publishSummary(), p.ledger.flushAfterBurst())
}

// observeMesh reads the catalog and the links, and takes the step's snapshot.
func (p *planner) observeMesh() error {
	if p.hasCatalogChanged.Swap(false) {
		if err := p.readCatalog(); err != nil {
			p.hasCatalogChanged.Store(true)
			return err
		}
	}
	// A longer pause was a suspension or a scan, during which nothing was heard.
	elapsed := min(time.Since(p.stepTime), 2*idleInterval)
	p.stepTime = time.Now()
	links := p.options.Transport.ListLinks()
	p.updatePresence(elapsed, indexLinks(links))
	if p.updateNeighbors(p.plans, p.hasGroupChanged) {
		p.own.publishTime = time.Time{} // A heartbeat reaches the hosts that were cut off.
	}
	p.hasGroupChanged, p.hosts = false, p.takeSnapshot(nil)
	p.updatePlans(elapsed, len(links) > 0)
	p.redirectNeighbors()
	if time.Since(p.hostSaveTime) < hostSaveInterval {
		return nil
	}
	p.hostSaveTime = time.Now()
	return p.ledger.saveHosts()
}

func (p *planner) readCatalog() error {
	known := p.options.Catalog
	pool, plans := known.ListHosts(), map[projectKey]*projectPlan{}
	var groups []group
	var ids []claim.ProjectID
	var hosting catalog.Hosting
	for _, listed := range pool {
		if listed.ID == p.self {
			hosting = listed.Hosting
		}
	}
	for _, project := range known.ListProjects() {
		if !project.IsHosted || !hosting.Served.Contains(project.Name) {
			continue
		}
		plan := p.plans[computeProjectKey(project.ID)]
		if plan == nil {
			plan = &projectPlan{id: project.ID, name: project.Name, startTime: time.Now(), unreadySince: time.Now()}
		}
		served, devices := describeGroup(known, project, p.self, pool)
		if isFormer := project.Role == catalog.RoleNone; isFormer != plan.isFormer {
			plan.isFormer, plan.hasSeenAllLogs = isFormer, false
		}
		plan.applicants, plan.chords = p.options.listApplicants(project, pool), overlay.ListHostChords(project.ID, p.self, devices)
		plans[computeProjectKey(project.ID)], groups, ids = plan, append(groups, served), append(ids, project.ID)
	}
	if !hosting.IsHost() {
		_, err := p.ledger.setGroups(pool, nil) // The rows stay, because a revoked host may be reinstated.
		return err
	}
	hasGroupChanged, err := p.ledger.setGroups(pool, groups)
	if err != nil {
		return err
	}
	if hosting.CapacityBytes != p.hosting.CapacityBytes || !hosting.Accepted.Equal(p.hosting.Accepted) {
		p.own.needsReset = true
	}
	if p.hosting.CapacityBytes > 0 && hosting.CapacityBytes > p.hosting.CapacityBytes {
		p.refreshKnowledge(ids)
	}
	if revision := known.GetPurgeRevision(); revision != p.purgeRevision {
		p.purgeRevision, p.scan.isRequested = revision, true // The demand omits purged trees.
	}
	p.hosting, p.plans, p.hasGroupChanged = hosting, plans, p.hasGroupChanged || hasGroupChanged
	return p.options.Queue.setProjects(p.options.Content, ids)
}

// describeGroup returns the hosts of pool that serve a project, and those among them that exchange its records.
func describeGroup(known *catalog.Catalog, project catalog.Project, self claim.DeviceID, pool []catalog.Host) (served group, devices []claim.DeviceID) {
	served = group{id: project.ID, isLeaving: map[placement.HostKey]bool{}}
	served.copyCount, _ = known.GetCopyCount(project.ID)
	if project.Role == catalog.RoleNone {
		served.isLeaving[computeHostKey(self)] = true
		return served, nil
	}
	for _, listed := range pool {
		switch key := computeHostKey(listed.ID); {
		case !listed.Served.Contains(project.Name):
		case hasRole(known, listed.ID, project.ID):
			served.isLeaving[key], devices = served.copyCount == 0 || !listed.Accepted.Contains(project.Name), append(devices, listed.ID)
		case isFormer(known, listed.ID, project.ID):
			served.isLeaving[key] = true
		}
	}
	return served, devices
}

// refreshKnowledge suspends new reservations until this host has its neighbors' claims and records, as after a start.
// With only some of them, it would spend new room on third copies while other trees have none.
func (p *planner) refreshKnowledge(projects []claim.ProjectID) {
	p.taking.refreshCount++
	p.runInBackground(func(ctx context.Context) func() error {
		syncCtx, cancel := context.WithTimeout(ctx, pullTimeout)
		defer cancel()
		var syncs sync.WaitGroup
		for _, id := range append([]claim.ProjectID{p.options.Catalog.ProjectID()}, projects...) {
			syncs.Go(func() {
				_ = p.options.Engine.SyncProject(syncCtx, id) // A silent neighbor must not stop the repairs.
				if id != p.options.Catalog.ProjectID() {
					_ = timing.PollUntil(syncCtx, ingestDelay, ingestDelay, p.options.Queue.newIngestTest(id))
				}
			})
		}
		// Hosts that have grown at the same time announce their room during this delay.
		_ = timing.Sleep(ctx, baseProbeDelay/2)
		syncs.Wait()
		for _, device := range p.exchange.listNeighbors() {
			_, _ = p.pullRecords(syncCtx, device, p.listSharedEnds(device, func(projectKey) bool { return true }))
		}
		return func() error {
			p.taking.refreshCount--
			p.scan.isRequested, p.scan.isDemandStale = true, true
			return nil
		}
	})
}

// updatePlans notes which projects can be planned, and pauses those that have not been ready for a while.
func (p *planner) updatePlans(elapsed time.Duration, hasLinks bool) {
	hasPulled, informed := p.exchange.getProgress(), map[projectKey]bool{}
	isCatalogReady, areWritesFailing := p.isReady(p.options.Catalog.ProjectID()), p.options.Store.AreWritesFailing()
	for key, plan := range p.plans {
		couldPlan := plan.canPlan()
		// A host that has just joined or returned must not take what only seems short for lack of records.
		plan.hasSeenAllLogs = plan.hasSeenAllLogs || (isCatalogReady && !p.hasUnknownLog(plan.id))
		hasPulledAll, hasNeighbor := hasPulled[key]
		if plan.withoutNeighborTime += elapsed; hasNeighbor || !hasLinks {
			plan.withoutNeighborTime = 0
		}
		isAlone := !hasNeighbor && (len(plan.chords) == 0 || plan.withoutNeighborTime > 2*baseProbeDelay)
		if plan.isInformed = plan.hasSeenAllLogs && (hasPulledAll || isAlone); plan.isInformed && !plan.isFormer {
			informed[key] = true
		}
		if p.options.Queue.isScanned(plan.id) && p.isReady(plan.id) && p.options.Retention.HasRecordedMode(plan.id) {
			plan.unreadySince = time.Time{}
		} else if plan.unreadySince.IsZero() {
			plan.unreadySince = time.Now()
		}
		plan.ingestLag.update(time.Now(), func() func() bool { return p.options.Queue.newIngestTest(plan.id) })
		isLate := !plan.unreadySince.IsZero() && time.Since(plan.unreadySince) > 2*baseProbeDelay
		if plan.flags &^= flagPaused; areWritesFailing || isLate || plan.isDeparting {
			plan.flags |= flagPaused
		}
		if plan.canPlan() && !couldPlan {
			p.scan.isRequested, p.scan.isDemandStale = true, true
		}
	}
	p.informedProjects.Store(&informed)
}

// hasUnknownLog reports whether a host of a project may answer, and has no complete or no recent log here.
// The log of a former host may never arrive, and has no copy that counts.
func (p *planner) hasUnknownLog(id claim.ProjectID) bool {
	for key, log := range p.hosts.getGroup(id).logs {
		state := p.hosts.hosts[key].state
		isUnknown := log.completeGeneration == 0 || state.silence >= p.options.RepairAfter
		if isUnknown && key != p.key && !state.isUnreachable && hasRole(p.options.Catalog, state.ID, id) {
			return true
		}
	}
	return false
}

// updateClassifiers follows the changes of the groups. An uninformed host would take a host that it has not probed for present.
func (p *planner) updateClassifiers(ctx context.Context) error {
	p.ledger.mutex.Lock()
	revision := p.ledger.coverageRevision
	p.ledger.mutex.Unlock()
	var hosts *snapshot
	for _, plan := range p.plans {
		if !plan.isInformed || plan.coverageRevision == revision {
			continue
		}
		if hosts == nil {
			hosts = p.takeSnapshot(nil) // It must not be older than revision.
		}
		hasChanged, err := p.ledger.setClassifier(ctx, plan.id, hosts.buildClassifier(plan.id))
		if err != nil {
			return err
		}
		if plan.coverageRevision = revision; hasChanged {
			p.scan.isRequested, p.scan.isDemandStale = true, true
		}
	}
	return nil
}

// canPlan reports whether this host serves a project, and has all of its claims and records.
func (p *planner) canPlan(id claim.ProjectID) bool {
	plan := p.plans[computeProjectKey(id)]
	return plan != nil && plan.canPlan()
}
