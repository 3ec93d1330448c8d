package pool

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/archive/pool/placement"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// host is the part of the pool that runs while this device is a host.
type host struct {
	options  *Options
	self     claim.DeviceID
	tasks    *workqueue.Group
	ledger   *ledger
	exchange *exchange
	// hasCatalogChanged is set by the service and cleared by the planner.
	hasCatalogChanged atomic.Bool
	// informedProjects has the projects whose records this host has as far as it can get them, so that it may judge what is short.
	informedProjects atomic.Pointer[map[projectKey]bool]
	// releaseReason says why the last attempt to release copies failed.
	releaseReason atomic.Pointer[string]
	recruiter     *recruiter
	// onReleased is called after each step while the host serves a project that it no longer accepts or is departing from.
	onReleased func()
	// obeyedHosting is set once the planner takes no copies of the projects that it does not accept.
	obeyedHosting atomic.Pointer[catalog.Hosting]
	// departing has the names of the projects of which the planner has no copy and takes none until it has left their groups.
	departing atomic.Pointer[catalog.ProjectSet]

	reportMutex sync.Mutex
	reports     map[claim.ProjectID]cachedReport
}

func startHost(options *Options, self claim.DeviceID, asker *recruiter, onReleased func()) (*host, error) {
	index := options.Store.Index()
	h := &host{
		options: options, self: self, tasks: workqueue.NewGroup(), ledger: newLedger(index, computeHostKey(self)), exchange: newExchange(),
		recruiter: asker, onReleased: onReleased, reports: map[claim.ProjectID]cachedReport{},
	}
	h.informedProjects.Store(&map[projectKey]bool{})
	h.departing.Store(&catalog.ProjectSet{})
	p := newPlanner(h)
	var err error
	p.checkedLossEpoch, err = readCheckedLossEpoch(index)
	if err := errors.Join(err, convertFormat3Logs(index, options.Catalog.ListProjects())); err != nil {
		return nil, err
	}
	if err := p.readCatalog(); err != nil {
		return nil, err
	}
	for _, run := range []func(context.Context){h.runIngester, h.pullOffers, h.notifyNeighbors, p.runSteps} {
		h.tasks.Go(func() { run(h.tasks.Context()) })
	}
	return h, nil
}

func (h *host) stop() {
	h.tasks.Close()
	h.logFailure("save the states of the hosts", h.ledger.saveHosts())
}

func (h *host) isInformed(id claim.ProjectID) bool {
	return (*h.informedProjects.Load())[computeProjectKey(id)]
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
	log, _ := h.ledger.getLog(logKey{computeProjectKey(project), h.ledger.self})
	own := row.getState(h.ledger.self, log.completeGeneration)
	return err != nil || own == placement.Releasing || own == placement.Handing
}
