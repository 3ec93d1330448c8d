// Package forwarding lets a new subscription list and read while it catches up, through a ready subscriber.
//
// Each answer names its *support*, the claims that it rests on. Three rules keep values from moving back:
//
//  1. A subscriber answers only if it has the support of all earlier answers, this device's own writes and its purges.
//  2. The support is recorded before the answer is returned, and the project does not become ready without it.
//  3. The device stores the support first, so that it does not depend on that subscriber's return. It leaves only the large
//     claims of a listing to the catch-up, because one directory can rest on the whole import of a project.
package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/network/catchup"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

const (
	// readyDelay is how long a lookup waits for the project before its first answer, since a small one is ready by then.
	readyDelay = 50 * time.Millisecond
	// A further subscriber is asked after hedgeDelay without an answer, and all have attemptTimeout.
	hedgeDelay     = 400 * time.Millisecond
	attemptTimeout = 5 * time.Second
	// Of the support that an answer does not need here, claims of up to maxOptionalClaimSize are stored, up to maxOptionalBytes.
	maxOptionalClaimSize = 64 << 10
	maxOptionalBytes     = 1 << 20
	// maxOwnClaimCount bounds the claims of this device that a subscriber is asked to have.
	maxOwnClaimCount = 4096
)

// Caller is the part of transport.Transport that forwarding uses, with the same contracts.
type Caller interface {
	Call(ctx context.Context, device claim.DeviceID, service string, request []byte) ([]byte, error)
	HandleCalls(service string, handler transport.CallHandler)
}

// Options holds the dependencies of a Client and of Serve.
type Options struct {
	Self      claim.DeviceID
	Catalog   *catalog.Catalog
	CatchUp   *catchup.Tracker
	Engine    *replication.Engine
	Fold      *fold.Fold
	Replica   *replica.Replica
	Store     *store.Store
	Transport Caller
	Logger    *slog.Logger

	CheckAccess catalog.AccessCheck
}

// Client implements namespace.Forwarder. It is safe for concurrent use.
type Client struct {
	options Options
	coder   compression.Codec

	mutex sync.Mutex
	// lastSource has answered last. One for all projects bounds the memory, and a change costs only a longer request.
	lastSource source
}

// source is a subscriber that is known to have a prefix of the support of a project.
type source struct {
	project  claim.ProjectID
	device   claim.DeviceID
	instance blob.Ref
	// knownCount is the length of that prefix, and writeToken identifies the support.
	knownCount int
	writeToken string
}

// NewClient returns a client.
func NewClient(options Options) *Client { return &Client{options: options} }

// MayForward implements namespace.Forwarder.
func (c *Client) MayForward(project claim.ProjectID) bool {
	return c.options.Engine.IsCatchingUp(project) && c.options.CatchUp.IsNewSubscription(project)
}

// Forward implements namespace.Forwarder. It repeats its attempts only for as long as a request would wait for the project.
func (c *Client) Forward(ctx context.Context, project claim.ProjectID, lookup namespace.Lookup) (*namespace.Page, claim.DeviceID) {
	delay := readyDelay
	if c.getLastSource().project == project {
		delay = 0
	}
	for ; ; delay = readyDelay {
		readyContext, cancel := context.WithTimeout(ctx, delay)
		readyErr := c.options.Engine.WaitUntilReady(readyContext, project)
		cancel()
		if !c.MayForward(project) || ctx.Err() != nil {
			return nil, claim.DeviceID{}
		}
		page, device, err := c.attemptLookup(ctx, project, lookup)
		if err == nil {
			return page, device
		}
		c.options.Logger.Debug("forwarding a lookup failed", "project", project, "error", err)
		if !errors.Is(readyErr, context.DeadlineExceeded) {
			return nil, claim.DeviceID{}
		}
	}
}

func (c *Client) getLastSource() source {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastSource
}

// attempt is one lookup, with what the answering subscriber must have.
type attempt struct {
	*Client
	request    lookupRequest
	writeToken string
	support    []blob.Ref
	// firstOwnTime is the earliest write time among the claims of this device.
	firstOwnTime int64
}

// answer is a subscriber's response, or its failure.
type answer struct {
	lookupResponse
	device claim.DeviceID
	err    error
}

func (c *Client) attemptLookup(ctx context.Context, project claim.ProjectID, lookup namespace.Lookup) (_ *namespace.Page, device claim.DeviceID, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	a, err := c.prepareAttempt(project, lookup)
	if err != nil {
		return nil, device, err
	}
	result := a.askSubscribers(ctx)
	if err := cmp.Or(result.err, lookup.CheckAnswer(namespace.LookupAnswer{Page: result.Page})); err != nil {
		return nil, device, err
	}
	if err := a.storeSupport(ctx, result); err != nil {
		return nil, device, err
	}
	refs := make([]blob.Ref, len(result.Support))
	for index, supporting := range result.Support {
		refs[index] = supporting.Ref
	}
	if err := c.options.Engine.AddSupport(project, refs); err != nil {
		return nil, device, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastSource = source{project: project, device: result.device, instance: result.Instance, knownCount: len(a.support), writeToken: a.writeToken}
	return result.Page, result.device, nil
}

func (c *Client) prepareAttempt(project claim.ProjectID, lookup namespace.Lookup) (a *attempt, err error) {
	a = &attempt{Client: c, writeToken: string(c.options.CatchUp.GetWriteToken(project)), firstOwnTime: math.MaxInt64}
	a.request = lookupRequest{Project: project, Lookup: lookup, Purges: computePurgeDigest(c.options.Catalog, project)}
	if a.support, err = c.options.CatchUp.ReadSupport(project); err != nil {
		return nil, err
	}
	a.request.Required = c.options.CatchUp.ListRecordedClaims(project)
	return a, c.options.Fold.Read(project, func(view *fold.View) error {
		for own := range view.ScanClaimsByTime([]claim.DeviceID{c.options.Self}, claim.Rank{Timestamp: math.MaxInt64}) {
			if a.request.Required, a.firstOwnTime = append(a.request.Required, own.Ref), own.Timestamp; len(a.request.Required) > maxOwnClaimCount {
				return fmt.Errorf("this device has written more than %d claims", maxOwnClaimCount)
			}
		}
		return nil
	})
}

// listCandidates returns the neighbors that may write to the project: the last source, and then those that are likely
// to be on and up to date.
func (c *Client) listCandidates(project claim.ProjectID, last source) (devices []claim.DeviceID) {
	neighbors, ranks := c.options.Engine.ListNeighbors(project), map[claim.DeviceID]int{}
	for _, subscriber := range c.options.Catalog.ListSubscribers(project) {
		device := subscriber.Device
		if !slices.Contains(neighbors, device) || c.options.Catalog.GetRole(device, project) != catalog.RoleWrite {
			continue
		}
		switch devices = append(devices, device); {
		case last.project == project && last.device == device:
			ranks[device] = 0
		case subscriber.IsKeeper() && subscriber.IsHost:
			ranks[device] = 1
		case subscriber.IsKeeper():
			ranks[device] = 2
		default:
			ranks[device] = 3
		}
	}
	slices.SortStableFunc(devices, func(left, right claim.DeviceID) int { return cmp.Compare(ranks[left], ranks[right]) })
	return devices
}

// askSubscribers returns the first answer. It asks the next candidate after each failure and each hedgeDelay.
func (a *attempt) askSubscribers(ctx context.Context) answer {
	last := a.getLastSource()
	candidates := a.listCandidates(a.request.Project, last)
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failure := make(chan answer, len(candidates)), errors.New("no subscriber has answered")
	for openCount := 0; openCount > 0 || len(candidates) > 0; {
		var hedge <-chan time.Time
		if len(candidates) > 0 {
			device := candidates[0]
			calls.Go(func() {
				response, err := a.askSubscriber(ctx, device, last)
				answers <- answer{response, device, err}
			})
			candidates, openCount, hedge = candidates[1:], openCount+1, time.After(hedgeDelay)
		}
		select {
		case result := <-answers:
			if result.err == nil {
				return result
			}
			failure, openCount = errors.Join(failure, fmt.Errorf("device %s: %w", result.device, result.err)), openCount-1
		case <-hedge:
		}
	}
	return answer{err: failure}
}

func (a *attempt) askSubscriber(ctx context.Context, device claim.DeviceID, last source) (response lookupResponse, err error) {
	request := a.request
	if last.project != request.Project || last.device != device || last.writeToken != a.writeToken {
		last = source{}
	}
	request.Instance = last.instance
	request.Required = slices.Concat(request.Required, a.support[min(last.knownCount, len(a.support)):])
	encoded, err := encodeMessage(&a.coder, request)
	if err == nil {
		encoded, err = a.callSubscriber(ctx, device, request.Project, lookupService, encoded)
	}
	if err == nil {
		response, err = decodeMessage[lookupResponse](&a.coder, encoded)
	}
	if err == nil && !last.instance.IsZero() && response.Instance != last.instance {
		return a.askSubscriber(ctx, device, source{})
	}
	return response, err
}

func (c *Client) callSubscriber(ctx context.Context, device claim.DeviceID, project claim.ProjectID, service string, request []byte) ([]byte, error) {
	if err := c.options.CheckAccess(device, project); err != nil {
		return nil, err
	}
	return c.options.Transport.Call(ctx, device, service, request)
}

// selectSupport returns the claims to store before result is returned. A file needs all of its support, for its content
// and as a base. So does any claim that may replace an own write, which this device serves when no subscriber answers.
func (a *attempt) selectSupport(result answer) (refs []blob.Ref, err error) {
	isFile := result.Page != nil && result.Page.Entry.Type != apitype.TypeDirectory
	// The newest claims are the likeliest to be on that subscriber alone.
	slices.SortFunc(result.Support, func(left, right supportClaim) int { return cmp.Compare(right.Timestamp, left.Timestamp) })
	blobs, byteCount := a.options.Store.ForProject(a.request.Project), 0
	for _, supporting := range result.Support {
		isNeeded := isFile || supporting.Timestamp >= a.firstOwnTime
		if !isNeeded && (supporting.Size > maxOptionalClaimSize || byteCount+supporting.Size > maxOptionalBytes) {
			continue
		}
		if _, isStored, err := blobs.Stat(supporting.Ref); err != nil {
			return nil, err
		} else if !isStored {
			refs, byteCount = append(refs, supporting.Ref), byteCount+supporting.Size
		}
	}
	if byteCount > maxClaimBytes {
		return nil, errcode.TooLarge.Errorf("the answer needs %d bytes of claims; the limit is %d", byteCount, maxClaimBytes)
	}
	return refs, nil
}

func (a *attempt) storeSupport(ctx context.Context, result answer) error {
	refs, err := a.selectSupport(result)
	if err != nil || len(refs) == 0 {
		return err
	}
	return a.fetchClaims(ctx, result.device, a.request.Project, refs)
}

// RequireClaim stores a claim that a forwarded listing has named ahead of the catch-up, and the lists of the purges that may
// cover it. It fails with errcode.CatchingUp if no subscriber supplies them, and does nothing for a project that has caught up.
func (c *Client) RequireClaim(ctx context.Context, project claim.ProjectID, ref blob.Ref) error {
	if !c.MayForward(project) {
		return nil
	}
	var absent []blob.Ref
	for _, required := range append(listPurgeLists(c.options.Catalog, project), ref) {
		if _, isStored, err := c.options.Store.ForProject(project).Stat(required); err != nil {
			return err
		} else if !isStored {
			absent = append(absent, required)
		}
	}
	if len(absent) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, device := range c.listCandidates(project, c.getLastSource()) {
		if c.fetchClaims(ctx, device, project, absent) == nil {
			return nil
		}
	}
	return errcode.CatchingUp.Errorf("claim %s has not arrived, and this device is still catching up with the project", absent[0])
}

func (c *Client) fetchClaims(ctx context.Context, device claim.DeviceID, project claim.ProjectID, refs []blob.Ref) error {
	request := project[:]
	for _, ref := range refs {
		request = append(request, ref[:]...)
	}
	response, err := c.callSubscriber(ctx, device, project, claimService, request)
	if err != nil {
		return err
	}
	var claims [][]byte
	for decoder := codec.NewDecoder(response); decoder.Len() > 0 && len(claims) < len(refs); {
		claims = append(claims, decoder.ReadBytes())
	}
	if err := c.options.Engine.ReceiveClaims(project, device, claims); err != nil {
		return err
	}
	return waitForClaims(ctx, c.options, project, refs, attemptTimeout)
}
