// Package replica is the claim commit pipeline: it makes claims durable, and then visible in the
// claim sets, the fold and the list of missing trees in one index batch.
package replica

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/event"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// Options holds the dependencies of a Replica.
type Options struct {
	Store     *store.Store
	Sets      *reconcile.Sets
	Fold      *fold.Fold
	Content   *completeness.Tracker
	Bus       *event.Bus
	Key       ed25519.PrivateKey
	CatalogID claim.ProjectID
	Logger    *slog.Logger
	// ApplyCatalog, which may be nil, gets all stored catalog claims during Open, and later each newly durable
	// group of them, serially and before the writer of the group returns.
	ApplyCatalog func([]*claim.Claim)
}

// Replica is the local copy of the claims of all projects. It is safe for concurrent use.
type Replica struct {
	options      Options
	selectOwners func() ownerSelection
	pushHandler  atomic.Pointer[func([]*claim.Claim)]

	// submitted holds the claims that are being written, so that indexing need not decode them again.
	submittedMutex sync.Mutex
	submitted      map[blob.Ref]submittedClaim
}

type submittedClaim struct {
	claim   *claim.Claim
	isLocal bool
}

// Open recovers the store and returns its replica.
func Open(options Options) (*Replica, store.RecoveryReport, error) {
	replica := &Replica{options: options, selectOwners: newOwnerSelector(options.Store), submitted: map[blob.Ref]submittedClaim{}}
	// The replay needs the catalog, which decides the scopes of each project.
	if err := replica.loadCatalog(); err != nil {
		return nil, store.RecoveryReport{}, err
	}
	report, err := options.Store.Recover(replica.indexRecords)
	if err != nil {
		return nil, report, fmt.Errorf("recover the store: %w", err)
	}
	return replica, report, nil
}

// SetPushHandler sets the function that gets the claims of CommitLocal and ImportClaims once they
// are durable.
func (r *Replica) SetPushHandler(handler func([]*claim.Claim)) { r.pushHandler.Store(&handler) }

// CommitLocal signs bodies with claim.SignBodies, and returns once all are durable and visible.
func (r *Replica) CommitLocal(ctx context.Context, bodies ...claim.Body) ([]*claim.Claim, error) {
	return r.commitBodies(ctx, bodies, nil, false)
}

// CommitWithContent is CommitLocal for one claim and the small content, possibly none, that it is the first to
// reference. They share one fsync, and no failure or crash leaves the claim without the content.
func (r *Replica) CommitWithContent(ctx context.Context, body claim.Body, content []store.Record) (*claim.Claim, error) {
	claims, err := r.commitBodies(ctx, []claim.Body{body}, content, false)
	if err != nil {
		return nil, err
	}
	return claims[0], nil
}

// CommitUsingBallast is CommitLocal for a few small claims that a full disk must not refuse.
func (r *Replica) CommitUsingBallast(ctx context.Context, bodies ...claim.Body) ([]*claim.Claim, error) {
	return r.commitBodies(ctx, bodies, nil, true)
}

func (r *Replica) commitBodies(ctx context.Context, bodies []claim.Body, content []store.Record, usesBallast bool) ([]*claim.Claim, error) {
	claims, err := claim.SignBodies(r.options.Key, bodies...)
	if err != nil {
		return nil, err
	}
	if err := r.writeLocalClaims(ctx, claims, content, usesBallast); err != nil {
		return nil, err
	}
	return claims, nil
}

// ImportClaims stores and pushes claims that the caller has verified. Once the write has started it
// ignores ctx, so a claim that becomes durable is always pushed, and the caller's locks and pins
// outlast the write.
func (r *Replica) ImportClaims(ctx context.Context, claims []*claim.Claim) error {
	return r.writeLocalClaims(ctx, claims, nil, false)
}

func (r *Replica) writeLocalClaims(ctx context.Context, claims []*claim.Claim, content []store.Record, usesBallast bool) error {
	if err := ctx.Err(); err != nil || len(claims) == 0 {
		return err
	}
	request := r.prepareWrite(claims, true)
	request.Records, request.UsesBallast = slices.Concat(content, request.Records), usesBallast
	err := r.options.Store.Write(context.WithoutCancel(ctx), request)
	r.finishWrite(claims)
	if handler := r.pushHandler.Load(); err == nil && handler != nil {
		(*handler)(claims)
	}
	return err
}

// Received is verified claims of one project from another peer.
type Received struct {
	Claims []*claim.Claim
	// Content came with the claims.
	Content []store.Record
	// MaxDelay is how long their fsync may wait for another write.
	MaxDelay time.Duration
	// IsLive is set for pushed claims, whose fsync also waits while the disk is busy.
	IsLive bool
}

// SubmitReceived stores claims and calls done, which must not block, once they are durable and visible.
func (r *Replica) SubmitReceived(received Received, done func(error)) {
	claims := received.Claims
	request := r.prepareWrite(claims, false)
	request.Records, request.MayUseReserve = slices.Concat(received.Content, request.Records), true
	request.MaxDelay, request.IsPaced = received.MaxDelay, received.IsLive
	r.options.Store.Submit(request, func(err error) {
		r.finishWrite(claims)
		done(err)
	})
}

func (r *Replica) prepareWrite(claims []*claim.Claim, isLocal bool) store.WriteRequest {
	request := store.WriteRequest{PackClass: store.PackClassSmall, Records: make([]store.Record, len(claims)), IsLocal: isLocal}
	r.submittedMutex.Lock()
	defer r.submittedMutex.Unlock()
	for index, signed := range claims {
		request.Records[index] = store.Record{Kind: store.KindClaim, Ref: signed.Ref, Data: signed.Data, Project: store.ClaimScope(signed.Project)}
		request.Project, request.OperationCount = store.ClaimScope(signed.Project), request.OperationCount+signed.CountWork()
		r.submitted[signed.Ref] = submittedClaim{claim: signed, isLocal: isLocal}
	}
	return request
}

func (r *Replica) finishWrite(claims []*claim.Claim) {
	r.submittedMutex.Lock()
	defer r.submittedMutex.Unlock()
	for _, signed := range claims {
		delete(r.submitted, signed.Ref)
	}
}
