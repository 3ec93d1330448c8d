// Package pool spreads the versions of projects over the hosts, repairs lost copies, and reports the health of the copies.
// docs/pool.md has the rules.
//
// Each project has a group of hosts. Each signs a log of what it holds of the project, and has the logs of the others.
// From them it chooses, by the pure functions of package placement, what it takes and what it gives up. The logs never
// justify a free: that needs the live confirmation of package retention. Other devices keep no records, and ask a host.
package pool

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/disk"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// serviceName ends in the version of the message formats.
const serviceName = "pool/2"

// Each request starts with its type. docs/pool.md has the layouts.
const (
	requestRecords byte = iota + 1
	requestNotify
	requestLocate
	requestHealth
	requestHosts
	requestStatuses
	requestRedirect
	requestSummary
	requestClaims
	requestSubscribe
	requestJoin
)

// hedgeDelay is how long one device has to answer before the next one is asked too.
const hedgeDelay = time.Second

var errNoHost = errcode.NotSubscribed.Errorf("the device is no host of the project")

// Options holds the dependencies of a Service.
type Options struct {
	Key       ed25519.PrivateKey
	Catalog   *catalog.Catalog
	Content   *completeness.Tracker
	Copies    *copies.Service
	Engine    *replication.Engine
	Fold      *fold.Fold
	Queue     *Queue
	Replica   *replica.Replica
	Retention *retention.Service
	Sets      *reconcile.Sets
	Store     *store.Store
	Transport *transport.Transport
	Logger    *slog.Logger
	// CommitClaim makes the catalog claim that build returns for the current time durable.
	CommitClaim func(ctx context.Context, build func(time.Time) (claim.Body, error)) (blob.Ref, error)
	// GetDiskIdentity returns the disks of this device's store.
	GetDiskIdentity func() disk.Identity
	// Now is the clock by which this device dates its claims.
	Now         func() time.Time
	MinCopies   int
	RepairAfter time.Duration
	// Release is the version of this program.
	Release string
}

// Service is the pool on one device. It is safe for concurrent use.
type Service struct {
	options Options
	self    claim.DeviceID
	tasks   *workqueue.Group
	changed workqueue.Signal
	// host is nil unless this device is one.
	host atomic.Pointer[host]

	// hostingMutex serializes the changes of this device's hosting, with the drops that follow them.
	hostingMutex sync.Mutex
	// dropNotices says which projects stayed subscribed after they were released.
	dropNotices []string

	groups    groupRequests
	recruiter *recruiter
	finder    holderFinder
	summaries summaryCaches
	statuses  statusTable
}

// Start returns a service that runs a host whenever the catalog says that this device is one.
func Start(options Options) *Service {
	s := &Service{options: options, self: claim.GetDeviceID(options.Key), tasks: workqueue.NewGroup(), changed: workqueue.NewSignal()}
	s.recruiter = &recruiter{options: &s.options, tasks: s.tasks, isAsking: map[claim.ProjectID]bool{}, attempts: map[attemptKey]askAttempt{}}
	options.Transport.HandleCalls(serviceName, s.handleCall)
	options.Copies.SetLocator(s.locateTrees)
	options.Engine.SetHolderFinder(s.findHolders)
	options.Retention.SetReleaseTest(s.isReleasing)
	options.Catalog.AddChangeHandler(func(changes []catalog.Change) {
		s.groups.recordChanges(s.self, changes)
		if h := s.host.Load(); h != nil {
			h.hasCatalogChanged.Store(true)
			h.ledger.changed.Notify()
		}
		s.changed.Notify()
	})
	s.tasks.Go(func() { s.followCatalog(s.tasks.Context()) })
	s.tasks.Go(func() { s.watchGroups(s.tasks.Context()) })
	s.scheduleStatusPull(0)
	return s
}

// Close stops the background work.
func (s *Service) Close() {
	s.tasks.Close()
	if h := s.host.Swap(nil); h != nil {
		h.stop()
	}
}

func (s *Service) followCatalog(ctx context.Context) {
	for ctx.Err() == nil {
		var retry <-chan time.Time
		if s.options.Catalog.GetHosting(s.self).CapacityBytes > 0 { // Otherwise this device has never been a host.
			startErr := s.updateHost()
			delay, err := s.settleHosting(ctx)
			if err = errors.Join(startErr, err, s.updateHost()); err != nil && ctx.Err() == nil {
				s.options.Logger.Error("update the host", "error", err)
				delay = failureDelay
			}
			if delay > 0 {
				retry = time.After(delay)
			}
			_ = timing.Sleep(ctx, minStepInterval)
		}
		select {
		case <-s.changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// updateHost starts or stops the host.
func (s *Service) updateHost() error {
	hasLeft := !s.options.Catalog.GetHosting(s.self).IsHost()
	switch running, isHost := s.host.Load(), !hasLeft && s.options.Catalog.IsMember(s.self); {
	case running == nil && isHost:
		started, err := startHost(&s.options, s.self, s.recruiter, s.changed.Notify)
		if err == nil {
			s.host.Store(started)
			started.hasCatalogChanged.Store(true) // The handler has not seen it until now.
		}
		return err
	case running != nil && !isHost:
		s.host.Store(nil)
		running.stop()
	}
	if hasLeft {
		return s.options.Queue.setProjects(s.options.Content, nil)
	}
	return nil
}

// isReleasing implements retention.ReleaseTest.
func (s *Service) isReleasing(id claim.ProjectID, root tree.Root) bool {
	project, _ := s.options.Catalog.GetProject(id)
	if !isAccepting(s.options.Catalog, s.self, s.options.Catalog.GetHosting(s.self), project) || s.options.Catalog.GetPooledCopyCount(id) == 0 {
		return true
	}
	h := s.host.Load()
	return h != nil && h.hasAnnouncedRelease(id, root)
}

func (s *Service) handleCall(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	decoder, h := codec.NewDecoder(request), s.host.Load()
	kind := decoder.ReadUint8()
	switch {
	case kind == requestStatuses:
		return s.answerStatuses(decoder)
	case kind == requestHealth:
		return s.answerHealth(ctx, remote, decoder)
	case kind == requestRedirect:
		return nil, s.handleRedirect(ctx, remote, decoder)
	case kind == requestClaims:
		return s.answerClaims(ctx, remote, decoder)
	case h == nil:
		return nil, errNoHost
	case kind == requestLocate:
		return s.answerLocate(ctx, h, remote, decoder)
	case kind == requestSummary:
		return s.answerSummary(ctx, remote)
	case kind == requestHosts:
		return json.Marshal(h.reportHosts(ctx))
	case kind == requestJoin:
		return nil, s.answerJoin(ctx, h, remote, decoder)
	case kind == requestNotify:
		return nil, cmp.Or(h.handleNotification(remote, decoder), s.finishRequest(ctx, decoder, remote))
	case kind != requestRecords && kind != requestSubscribe:
		return nil, errcode.Invalid.Errorf("pool request type %d is unknown", kind)
	}
	maxSize, starts, subscribed := int(decoder.ReadBounded(maxPullSize)), readPositions(decoder), selection{}
	for kind == requestSubscribe && decoder.Len() > 0 {
		key := projectKey(decoder.ReadUint64())
		subscribed[key] = decoder.ReadBool()
	}
	if err := s.finishRequest(ctx, decoder, remote); err != nil {
		return nil, err
	}
	if err := h.waitForAgreement(ctx, remote, starts); err != nil {
		return nil, err
	}
	if kind == requestRecords {
		return h.answerPull(remote, maxSize, starts)
	}
	return h.answerSubscription(remote, maxSize, starts, subscribed)
}

// finishRequest fails if a request is malformed, or if remote has no access to the projects that it names.
func (s *Service) finishRequest(ctx context.Context, decoder *codec.Decoder, remote claim.DeviceID, projects ...claim.ProjectID) (err error) {
	if err := decoder.Finish(); err != nil {
		return errcode.Invalid.Errorf("pool request: %w", err)
	}
	for _, id := range projects {
		err = errors.Join(err, s.options.Catalog.WaitForAccess(ctx, remote, id))
	}
	return err
}

// orderByLink returns devices without this one, those with an open link first, and otherwise at random.
func (s *Service) orderByLink(devices []claim.DeviceID) []claim.DeviceID {
	isLinked := indexLinks(s.options.Transport.ListLinks())
	devices = slices.DeleteFunc(devices, func(device claim.DeviceID) bool { return device == s.self })
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	slices.SortStableFunc(devices, func(a, b claim.DeviceID) int { return compareBools(isLinked[b], isLinked[a]) })
	return devices
}

// listHosts returns the hosts of a project.
func (s *Service) listHosts(id claim.ProjectID) (devices []claim.DeviceID) {
	for _, subscriber := range s.options.Catalog.ListSubscribers(id) {
		if subscriber.IsHost {
			devices = append(devices, subscriber.Device)
		}
	}
	return devices
}

// askAny returns the first answer to request. It asks one more of devices after each failure and each hedgeDelay. While
// none of the asked ones has a link, it doubles their number instead, because most of devices may be off.
func (s *Service) askAny(ctx context.Context, devices []claim.DeviceID, request []byte) ([]byte, error) {
	type answer struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	answers, lastErr := make(chan answer, len(devices)), errors.New("there is no other device to ask")
	askedCount, addedCount := 0, 1
	for openCount := 0; askedCount < len(devices) || openCount > 0; {
		for _, device := range devices[askedCount:min(askedCount+addedCount, len(devices))] {
			askedCount, openCount = askedCount+1, openCount+1
			calls.Go(func() {
				data, err := s.options.Transport.Call(ctx, device, serviceName, request)
				if described, _ := s.options.Catalog.GetDevice(device); err != nil {
					err = fmt.Errorf("%q did not answer (%.200s)", described.Name, err.Error())
				}
				answers <- answer{data, err}
			})
		}
		select {
		case received := <-answers:
			if openCount, addedCount, lastErr = openCount-1, 1, received.err; lastErr == nil {
				return received.data, nil
			}
		case <-time.After(hedgeDelay):
			isLinked := indexLinks(s.options.Transport.ListLinks())
			if addedCount = 1; !slices.ContainsFunc(devices[:askedCount], func(device claim.DeviceID) bool { return isLinked[device] }) {
				addedCount = 2 * askedCount
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, lastErr
}

// waitForSignal returns false if ctx ends first.
func waitForSignal(ctx context.Context, signal <-chan struct{}) bool {
	select {
	case <-signal:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
