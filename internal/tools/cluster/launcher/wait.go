package launcher

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// WaitUntil calls check, with growing delays, until it returns nil. When ctx ends, the error includes
// the last result of check that the end of ctx did not cause.
func WaitUntil(ctx context.Context, check func() error) error {
	const minDelay, maxDelay = 5 * time.Millisecond, 250 * time.Millisecond
	var lastErr error
	for delay := minDelay; ; delay = min(delay*5/4, maxDelay) {
		err := check()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := timing.Sleep(ctx, delay); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

// Subscribe sends request, and repeats it while the peer's catalog lacks one of the projects.
func (p *Peer) Subscribe(ctx context.Context, request apitype.SubscriptionRequest) error {
	var requestErr error
	err := WaitUntil(ctx, func() error {
		_, requestErr = p.client.Subscribe(ctx, request)
		if errors.Is(requestErr, apitype.CodeNotFound) || errors.Is(requestErr, apitype.CodeCatchingUp) {
			return requestErr
		}
		return nil
	})
	if err == nil {
		err = requestErr
	}
	if err != nil {
		return fmt.Errorf("subscribe %s to %q: %w", p.Name, request.Projects, err)
	}
	return nil
}

// CreateProject creates project on the first of keepers, makes the others keep it, and waits until all have caught up.
func CreateProject(ctx context.Context, project string, keepers ...*Peer) error {
	if _, err := keepers[0].client.CreateProjects(ctx, project); err != nil {
		return fmt.Errorf("create project %q on %s: %w", project, keepers[0].Name, err)
	}
	err := RunParallel(ctx, keepers[1:], func(ctx context.Context, peer *Peer) error {
		return peer.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{project}, Mode: apitype.ModeKeep})
	})
	if err != nil {
		return err
	}
	if err := WaitForCatalog(ctx, keepers...); err != nil {
		return err
	}
	return WaitForProject(ctx, project, keepers...)
}

// WaitForCatalog waits until peers have equal catalogs.
func WaitForCatalog(ctx context.Context, peers ...*Peer) error {
	return waitForEqualClaims(ctx, peers, "the catalog", func(peer *Peer) (apitype.Project, error) {
		status, err := peer.client.GetStatus(ctx)
		return status.Catalog, err
	})
}

// WaitForProject waits until peers have caught up with equal claims of project, and the keepers among
// them have all of its content.
func WaitForProject(ctx context.Context, project string, peers ...*Peer) error {
	return waitForEqualClaims(ctx, peers, "project "+project, func(peer *Peer) (apitype.Project, error) {
		return peer.client.GetProject(ctx, project)
	})
}

// WaitForProjectClaims is WaitForProject for a project of which some content may be on none of peers.
func WaitForProjectClaims(ctx context.Context, project string, peers ...*Peer) error {
	return waitForEqualClaims(ctx, peers, "project "+project, func(peer *Peer) (apitype.Project, error) {
		state, err := peer.client.GetProject(ctx, project)
		state.IncompleteCount = 0
		return state, err
	})
}

func waitForEqualClaims(ctx context.Context, peers []*Peer, subject string, getState func(*Peer) (apitype.Project, error)) error {
	return WaitUntil(ctx, func() error {
		var first apitype.Project
		for index, peer := range peers {
			state, err := getState(peer)
			if index == 0 {
				first = state
			}
			switch {
			case err != nil:
				return fmt.Errorf("%s on %s: %w", subject, peer.Name, err)
			case state.ClaimFingerprint != first.ClaimFingerprint:
				return fmt.Errorf("%s differs: %d claims on %s, %d on %s", subject, first.ClaimCount, peers[0].Name, state.ClaimCount, peer.Name)
			case state.State == apitype.StateCatchingUp, state.Mode == apitype.ModeKeep && state.IncompleteCount > 0:
				return fmt.Errorf("%s on %s is %s with %d incomplete trees", subject, peer.Name, state.State, state.IncompleteCount)
			}
		}
		return nil
	})
}
