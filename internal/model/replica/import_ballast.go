package replica

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// ImportUsingBallast is ImportClaims for a few small claims that a full disk must not refuse.
func (r *Replica) ImportUsingBallast(ctx context.Context, claims []*claim.Claim) error {
	return r.writeLocalClaims(ctx, claims, nil, true)
}
