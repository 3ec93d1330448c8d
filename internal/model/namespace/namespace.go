// Package namespace maps paths to permanodes, and turns file commands into claims.
//
// A path is relative to its project's root, which has the empty path. Every method normalizes its
// paths with NormalizePath. A query reads one snapshot. A command plans its operations on one
// snapshot and writes one claim, or several if they are many or exceed claim.MaxSize, additions first.
package namespace

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Committer signs and saves claims.
type Committer interface {
	// CommitWithContent returns once the claim and content, which may be empty, are durable and visible in the fold.
	CommitWithContent(ctx context.Context, body claim.Body, content []store.Record) (*claim.Claim, error)
}

// Syncer is the part of replication that requests depend on.
type Syncer interface {
	// WaitUntilReady returns nil, errcode.CatchingUp, errcode.UpgradeRequired or errcode.NotSubscribed.
	WaitUntilReady(ctx context.Context, project claim.ProjectID) error
	// GetWriteToken returns a value that changes whenever claims of the project may have been lost or dropped.
	GetWriteToken(project claim.ProjectID) []byte
	// HadDefaultPatterns reports whether the project is known to have had no bundle patterns of its own before a loss of claims.
	HadDefaultPatterns(project claim.ProjectID) bool
	// FetchTree returns when the tree is complete or ctx ends. The fetch continues afterwards.
	FetchTree(ctx context.Context, project claim.ProjectID, root tree.Root) error
}

// Retention knows what this device holds.
type Retention interface {
	// RetainSaved gets the files whose bytes a batch has stored without writing a new version.
	RetainSaved(ctx context.Context, project claim.ProjectID, entries []Entry) error
	// IsOnDemand reports whether a read has to fetch the incomplete tree root, as a version of the claim claimRef.
	IsOnDemand(project claim.ProjectID, claimRef blob.Ref, root tree.Root) (bool, error)
	// NewIncompleteError returns the error of a read that it has not arrived for. subject names the content.
	NewIncompleteError(project claim.ProjectID, claimRef blob.Ref, root tree.Root, subject string) error
}

// Options holds the dependencies of a Namespace.
type Options struct {
	// CheckWriteAccess, if set, refuses a save before its bytes are stored. Committer decides in the end.
	CheckWriteAccess func(claim.ProjectID) error

	Self      claim.DeviceID
	Fold      *fold.Fold
	Content   *completeness.Tracker
	Store     *store.Store
	Sets      *reconcile.Sets
	Committer Committer
	Syncer    Syncer
	Now       func() time.Time
	Retention Retention
	// Forwarder, if set, answers the lookups of AllowForwarding.
	Forwarder Forwarder
	// IsRevoked, if set, reports whether a device is no longer a member.
	IsRevoked func(claim.DeviceID) bool
	// MayWrite, if set, reports whether a device has write access to a project now.
	MayWrite func(claim.DeviceID, claim.ProjectID) bool
	// DescribeDevice names a device and its member in an error message.
	DescribeDevice func(claim.DeviceID) string
	// ListAccomplices, if set, returns the devices whose changes are conflicts until they have been reverted.
	ListAccomplices func() []claim.DeviceID
	// ListProjects, if set, returns all projects of the mesh.
	ListProjects func() []claim.ProjectID
	// RequestMergeResult, if set, is called when a request waits for the bytes of a merge record.
	RequestMergeResult func(project claim.ProjectID, permanode, record blob.Ref)
	// SyncWithHolders, if set, exchanges the project's claims and purges with the neighbors. It fails unless that
	// reaches a keeper, or a reachable device holds one of entries.
	SyncWithHolders func(ctx context.Context, project claim.ProjectID, entries []Entry) error
}

// Namespace has the file commands and queries of all projects. It is safe for concurrent use.
type Namespace struct {
	options Options
	merger  Merger
	locks   lockTable
	// transferLocks orders the transfers whose sources overlap. A holder may wait for locks, but not the reverse.
	transferLocks  lockTable
	forwardedBases baseTable
}

// New returns a namespace.
func New(options Options) *Namespace {
	return &Namespace{options: options}
}

// admitCatchUpWrite is WaitUntilReady for the requests that a project accepts while it is catching up.
func (n *Namespace) admitCatchUpWrite(ctx context.Context, project claim.ProjectID) (isCatchingUp bool, err error) {
	if n.options.CheckWriteAccess != nil {
		if err := n.options.CheckWriteAccess(project); err != nil {
			return false, err
		}
	}
	err = n.options.Syncer.WaitUntilReady(ctx, project)
	if errors.Is(err, errcode.CatchingUp) {
		return true, nil
	}
	return false, err
}

// admitRequest normalizes path and waits until the project is ready.
func (n *Namespace) admitRequest(ctx context.Context, project claim.ProjectID, path string) (string, error) {
	path, err := NormalizePath(path)
	if err != nil {
		return "", err
	}
	return path, n.options.Syncer.WaitUntilReady(ctx, project)
}

func (n *Namespace) readSnapshot(project claim.ProjectID, read func(*resolver) error) error {
	return n.options.Fold.Read(project, func(view *fold.View) error { return read(n.newResolver(project, view)) })
}

// runQuery calls read with the normalized path once the project is ready. fs.SkipAll is no error.
func (n *Namespace) runQuery(ctx context.Context, project claim.ProjectID, path string, read func(r *resolver, path string) error) error {
	path, err := n.admitRequest(ctx, project, path)
	if err == nil {
		err = n.readSnapshot(project, func(r *resolver) error { return read(r, path) })
	}
	return ignoreError(err, fs.SkipAll)
}

// readItem calls read with the item at path. While the project is catching up it does so only for
// catch-up writes, and passes the errcode.CatchingUp error for what read cannot serve.
func (n *Namespace) readItem(ctx context.Context, project claim.ProjectID, path string, read func(r *resolver, found *item, catchingUpErr error) error) error {
	path, readyErr := n.admitRequest(ctx, project, path)
	if readyErr != nil && !errors.Is(readyErr, errcode.CatchingUp) {
		return readyErr
	}
	return n.readSnapshot(project, func(r *resolver) error {
		found, err := r.requireItem(path)
		if readyErr != nil && (err != nil || !n.isCatchUpWrite(r, found)) {
			return readyErr
		}
		if err != nil {
			return err
		}
		return read(r, found, readyErr)
	})
}
