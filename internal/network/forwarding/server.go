package forwarding

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
)

const (
	// requiredClaimTimeout is how long a subscriber waits for a required claim, which may be on its way.
	requiredClaimTimeout = time.Second
	// maxAnswerCount bounds the answers that are computed at once.
	maxAnswerCount = 4
)

// server answers the lookups of new subscribers.
type server struct {
	Options
	names *namespace.Namespace
	// nonce differs between processes, because a disk image may have been rolled back in between.
	nonce claim.Nonce
	coder compression.Codec
	slots chan struct{}
}

// Serve registers the services that answer from names with the transport.
func Serve(options Options, names *namespace.Namespace) {
	s := &server{Options: options, names: names, nonce: claim.NewNonce(), slots: make(chan struct{}, maxAnswerCount)}
	options.Transport.HandleCalls(lookupService, s.limitCalls(s.handleLookup))
	options.Transport.HandleCalls(claimService, s.limitCalls(s.handleClaimRequest))
}

func (s *server) limitCalls(handle transport.CallHandler) transport.CallHandler {
	return func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
		select {
		case s.slots <- struct{}{}:
			defer func() { <-s.slots }()
			return handle(ctx, remote, request)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *server) getInstance(project claim.ProjectID) blob.Ref {
	return blob.ComputeRef(slices.Concat(s.nonce[:], s.CatchUp.GetWriteToken(project)))
}

func (s *server) handleLookup(ctx context.Context, remote claim.DeviceID, encoded []byte) ([]byte, error) {
	request, err := decodeMessage[lookupRequest](&s.coder, encoded)
	if err != nil {
		return nil, errcode.Invalid.Errorf("decode a lookup: %w", err)
	}
	if err := s.Catalog.WaitForAccess(ctx, remote, request.Project); err != nil {
		return nil, err
	}
	response := lookupResponse{Instance: s.getInstance(request.Project)}
	if request.Instance.IsZero() || request.Instance == response.Instance {
		if response.Page, response.Support, err = s.answerLookup(ctx, request); err != nil {
			return nil, err
		}
	}
	if s.getInstance(request.Project) != response.Instance {
		return nil, errcode.CatchingUp.Errorf("this device has lost claims during the lookup")
	}
	if err := s.CheckAccess(remote, request.Project); err != nil {
		return nil, err
	}
	return encodeMessage(&s.coder, response)
}

func (s *server) answerLookup(ctx context.Context, request lookupRequest) (page *namespace.Page, support []supportClaim, err error) {
	if !s.CatchUp.GetStatus(request.Project).IsAuthoritative || s.Engine.MayHaveLostClaims(request.Project) {
		return nil, nil, errcode.CatchingUp.Errorf("this device has not caught up with the project either")
	}
	if err := waitForClaims(ctx, s.Options, request.Project, request.Required, requiredClaimTimeout); err != nil {
		return nil, nil, err
	}
	errOtherPurges := errcode.CatchingUp.Errorf("the devices know different purges")
	if computePurgeDigest(s.Catalog, request.Project) != request.Purges {
		return nil, nil, errOtherPurges
	}
	answer, err := s.names.AnswerLookup(ctx, request.Project, request.Lookup)
	if err != nil {
		return nil, nil, err
	} else if computePurgeDigest(s.Catalog, request.Project) != request.Purges {
		return nil, nil, errOtherPurges
	}
	blobs := s.Store.ForProject(request.Project)
	for ref, timestamp := range answer.Support {
		size, isStored, err := blobs.Stat(ref)
		if !isStored {
			return nil, nil, cmp.Or(err, errcode.CatchingUp.Errorf("claim %s is not stored", ref))
		}
		support = append(support, supportClaim{Ref: ref, Timestamp: timestamp, Size: size})
	}
	return answer.Page, support, nil
}

// waitForClaims returns nil once all of refs are durable and visible in project.
func waitForClaims(ctx context.Context, options Options, project claim.ProjectID, refs []blob.Ref, timeout time.Duration) (err error) {
	const minPollInterval, maxPollInterval = time.Millisecond, 20 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if timing.PollUntil(ctx, minPollInterval, maxPollInterval, func() bool {
		for ; len(refs) > 0; refs = refs[1:] {
			var isStored bool
			if isStored, err = options.Replica.HasClaimWithRef(project, refs[0]); !isStored {
				return err != nil
			}
		}
		return true
	}) != nil {
		return errcode.CatchingUp.Errorf("claim %s has not arrived", refs[0])
	}
	return err
}

func (s *server) handleClaimRequest(ctx context.Context, remote claim.DeviceID, request []byte) (response []byte, err error) {
	decoder := codec.NewDecoder(request)
	project := claim.ProjectID(decoder.ReadRef())
	if err := cmp.Or(decoder.Err(), s.Catalog.WaitForAccess(ctx, remote, project)); err != nil {
		return nil, err
	}
	for decoder.Len() >= blob.RefSize {
		data, err := s.Replica.ReadEncodedClaim(project, decoder.ReadRef())
		if err != nil {
			return nil, err
		}
		if response = codec.AppendBytes(response, data); len(response) > maxClaimBytes+len(request) {
			return nil, errcode.TooLarge.Errorf("the requested claims exceed %d bytes", maxClaimBytes)
		}
	}
	if err := errors.Join(decoder.Finish(), s.CheckAccess(remote, project)); err != nil {
		return nil, err
	}
	return response, nil
}
