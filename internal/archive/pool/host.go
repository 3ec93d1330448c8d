package pool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// The planner takes a step after each change, at least minStepInterval apart, and otherwise at busyInterval while it
	// has work and at idleInterval or less while it has none.
	minStepInterval = 20 * time.Millisecond
	busyInterval    = 250 * time.Millisecond
	idleInterval    = 2 * time.Second
	failureDelay    = 2 * time.Second
)

// host is the part of the pool that runs while this device is a host.
type host struct {
	options  *Options
	self     claim.DeviceID
	tasks    *workqueue.Group
	ledger   *ledger
	ingester ingester
	exchange exchange
	// hasCatalogChanged and hasErased are set by the service and cleared by the planner.
	hasCatalogChanged, hasErased atomic.Bool
	// isInformed is set while this host has the records that it can get, so that it may judge what is short.
	isInformed atomic.Bool
	// releaseReason says why the last attempt to release copies failed.
	releaseReason atomic.Pointer[string]
	// onReleased is called after each step while the host serves a project that it no longer accepts.
	onReleased func()
	// obeyedHosting is set once the planner takes no copies of the projects that it does not accept.
	obeyedHosting atomic.Pointer[catalog.Hosting]

	reportMutex sync.Mutex
	reports     map[claim.ProjectID]cachedReport
}

func startHost(options *Options, self claim.DeviceID, onReleased func()) (*host, error) {
	h := &host{
		options: options, self: self, tasks: workqueue.NewGroup(), ledger: newLedger(options.Store.Index(), computeHostKey(self)),
		onReleased: onReleased, reports: map[claim.ProjectID]cachedReport{},
	}
	if _, err := h.ledger.setHosts(options.Catalog.ListHosts()); err != nil {
		return nil, err
	}
	h.ingester.events = options.Bus.Subscribe(event.Filter{Types: []event.Type{event.Applied}}, maxQueuedClaims)
	h.ingester.requested, h.ingester.rescans = workqueue.NewSignal(), map[claim.ProjectID]bool{}
	h.exchange.offered, h.exchange.offers = workqueue.NewSignal(), map[claim.DeviceID]positions{}
	h.hasCatalogChanged.Store(true)
	for _, run := range []func(context.Context){h.runIngester, h.pullOffers, h.notifySuccessors, h.runPlanner} {
		h.tasks.Go(func() { run(h.tasks.Context()) })
	}
	return h, nil
}

func (h *host) stop() {
	h.tasks.Close()
	h.ingester.events.Close()
	h.logFailure("save the logs of the hosts", h.ledger.saveLogs())
}

func (h *host) logFailure(operation string, err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		h.options.Logger.Error(operation, "error", err)
	}
}

func (h *host) hasStoppedTaking(hosting catalog.Hosting) bool {
	obeyed := h.obeyedHosting.Load()
	return obeyed != nil && obeyed.Accepted.Equal(hosting.Accepted)
}

func (h *host) isReady(id claim.ProjectID) bool { return isProjectReady(h.options.Engine, id) }

// isProjectReady reports whether a project has caught up. It does not wait.
func isProjectReady(engine *replication.Engine, id claim.ProjectID) bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return engine.WaitUntilReady(ctx, id) == nil
}

// hasAnnouncedRelease reports whether this host's own record of a tree says that it must release it.
func (h *host) hasAnnouncedRelease(project claim.ProjectID, root tree.Root) bool {
	row, err := readRow(h.ledger.index, treeKey{project, computeTreeID(root)})
	log, _ := h.ledger.getLog(h.ledger.self)
	return err != nil || slices.ContainsFunc(row.holdings, func(holding epochHolding) bool {
		return holding.Host == h.ledger.self && holding.epoch >= log.completeEpoch && (holding.State == placement.Releasing || holding.State == placement.Handing)
	})
}

// planner decides what this host takes and releases. All of its state belongs to one goroutine, and is bounded.
type planner struct {
	*host
	key placement.HostKey
	// results carries the outcomes of background work, as functions for the planner's goroutine.
	results chan func() error
	hosting catalog.Hosting
	// projects has the served ones. unreadySince has a key for each that cannot be planned now.
	projects     []catalog.Project
	unreadySince map[claim.ProjectID]time.Time
	// hosts is the snapshot of the current step.
	hosts                       *snapshot
	stepTime, logSaveTime       time.Time
	redirectTime                time.Time
	withoutSuccessorTime        time.Duration
	hasSeenAllLogs, wasInformed bool

	own     ownLog
	scan    scanState
	taking  takingState
	release releaseState
	handoff handoffState
	sharing sharingState
}

func (h *host) runPlanner(ctx context.Context) {
	p := &planner{host: h, key: h.ledger.self, results: make(chan func() error), unreadySince: map[claim.ProjectID]time.Time{}, stepTime: time.Now()}
	p.scan.open, p.sharing.nextTimes = map[treeKey]bool{}, map[treeKey]time.Time{}
	p.own.needsEpoch, p.taking, p.release = true, newTakingState(), newReleaseState()
	completions := h.options.Bus.Subscribe(event.Filter{Types: []event.Type{event.TreeComplete}}, 1)
	defer completions.Close()
	defer func() {
		for _, d := range p.taking.downloads {
			d.endReservation()
		}
	}()
	for ctx.Err() == nil {
		completions.TakeEvents()
		if err := p.takeStep(ctx); err != nil {
			h.logFailure("plan the copies of the pool", err)
			p.own.needsEpoch = true // It restores the log from the decision records.
			_ = timing.Sleep(ctx, failureDelay)
		}
		_ = timing.Sleep(ctx, h.ledger.scaleDelay(minStepInterval))
		var completed <-chan struct{}
		if len(p.taking.downloads) > 0 {
			completed = completions.Ready()
		}
		select {
		case apply := <-p.results:
			if err := apply(); err != nil {
				h.logFailure("plan the copies of the pool", err)
				p.own.needsEpoch = true
			}
		case <-h.ledger.changed:
		case <-completed:
		case <-time.After(p.getStepInterval()):
		case <-ctx.Done():
		}
	}
}

func (p *planner) getStepInterval() time.Duration {
	if len(p.taking.downloads)+len(p.taking.queue)+len(p.release.queue)+len(p.handoff.victims) > 0 || p.scan.isRequested || p.scan.needsReview {
		if p.wasInformed || len(p.options.Transport.ListLinks()) > 0 {
			return busyInterval
		}
	}
	return max(busyInterval, min(idleInterval, p.options.RepairAfter/8))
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
	if p.hosts = p.takeSnapshot(nil); p.hosts.hosts[p.key] == nil {
		return nil // The service is about to stop this host.
	}
	if err := p.renewEpoch(ctx); err != nil {
		return err
	}
	if err := p.finishDownloads(ctx); err != nil {
		return err
	}
	if p.wasInformed {
		for _, runStage := range []func(context.Context) error{p.examineTrees, p.startDownloads, p.measureStuckTree, p.advanceHandoff, p.startRelease} {
			// Each stage reads this host's own entries from the rows.
			if err := errors.Join(p.publishEntries(), runStage(ctx)); err != nil {
				return err
			}
		}
	}
	if p.obeyedHosting.Store(new(p.hosting)); !p.hosting.Served.Equal(p.hosting.Accepted) {
		p.onReleased()
	}
	return p.publishSummary()
}

// observeMesh reads the catalog and the links.
func (p *planner) observeMesh() error {
	hasCatalogChanged := p.hasCatalogChanged.Swap(false)
	if hasCatalogChanged {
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
	if p.updateSuccessors(links, p.projects, hasCatalogChanged) {
		p.own.needsHeartbeat = true
	}
	p.updateInformed(elapsed, len(links) > 0)
	p.redirectNeighbors()
	for _, project := range p.projects {
		_, wasUnready := p.unreadySince[project.ID]
		switch isReady := p.ingester.hasScanned(project.ID) && p.isReady(project.ID) && p.options.Retention.HasRecordedMode(project.ID); {
		case isReady && wasUnready:
			delete(p.unreadySince, project.ID)
			p.scan.isRequested = true
		case !isReady && !wasUnready:
			p.unreadySince[project.ID] = time.Now()
		}
	}
	if time.Since(p.logSaveTime) < logSaveInterval {
		return nil
	}
	p.logSaveTime = time.Now()
	return p.ledger.saveLogs()
}

func (p *planner) readCatalog() error {
	hasNewHost, err := p.ledger.setHosts(p.options.Catalog.ListHosts())
	if hasNewHost {
		p.exchange.requestPulls()
	}
	own, _ := p.ledger.getLog(p.key)
	hosting := own.Hosting
	if hosting.CapacityBytes != p.hosting.CapacityBytes || !hosting.Accepted.Equal(p.hosting.Accepted) {
		p.own.needsEpoch = true // It ends the announced releases, which the next scan chooses anew.
	}
	hasGrown := p.hosting.CapacityBytes > 0 && hosting.CapacityBytes > p.hosting.CapacityBytes
	p.hosting = hosting
	p.projects = slices.DeleteFunc(p.options.Catalog.ListProjects(), func(project catalog.Project) bool { return !project.IsHosted })
	ids := make([]claim.ProjectID, len(p.projects))
	for index, project := range p.projects {
		ids[index] = project.ID
	}
	for id := range p.unreadySince {
		if !slices.Contains(ids, id) {
			delete(p.unreadySince, id)
		}
	}
	if p.ingester.setProjects(ids); hasGrown {
		p.refreshKnowledge(ids)
	}
	return err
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
			syncs.Go(func() { _ = p.options.Engine.SyncProject(syncCtx, id) }) // A silent neighbor must not stop the repairs.
		}
		// Hosts that have grown at the same time announce their room during this delay.
		_ = timing.Sleep(ctx, baseProbeDelay/2)
		syncs.Wait()
		p.ingester.waitForRun(ctx)
		for _, device := range p.exchange.listSuccessors() {
			_, _ = p.pullRecords(syncCtx, device, func(placement.HostKey, *hostLog) bool { return true })
		}
		return func() error {
			p.taking.refreshCount--
			p.scan.isRequested, p.scan.isDemandStale = true, true
			return nil
		}
	})
}

// updateInformed keeps a host that has just joined or returned from taking what only seems short for lack of records.
func (p *planner) updateInformed(elapsed time.Duration, hasLinks bool) {
	unknown, _ := p.ledger.listPositions(func(key placement.HostKey, log *hostLog) bool {
		return key != p.key && !log.isUnreachable && (log.completeEpoch == 0 || log.silence >= p.options.RepairAfter)
	})
	others, _ := p.ledger.listPositions(func(key placement.HostKey, _ *hostLog) bool { return key != p.key })
	isCatalogReady := p.isReady(p.options.Catalog.ProjectID())
	p.hasSeenAllLogs = p.hasSeenAllLogs || (len(unknown) == 0 && isCatalogReady)
	successorCount, hasPulledAll := p.exchange.getProgress()
	if p.withoutSuccessorTime += elapsed; successorCount > 0 || !hasLinks {
		p.withoutSuccessorTime = 0
	}
	isInformed := p.hasSeenAllLogs && hasPulledAll && (successorCount > 0 || len(others) == 0 || p.withoutSuccessorTime > 2*baseProbeDelay)
	p.wasInformed = isInformed
	p.isInformed.Store(isInformed)
}

// canPlan reports whether this host serves a project and has all of its claims.
func (p *planner) canPlan(id claim.ProjectID) bool {
	_, isUnready := p.unreadySince[id]
	return !isUnready && p.ingester.hasScanned(id)
}
