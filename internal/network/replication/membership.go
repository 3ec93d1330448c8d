package replication

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// storeMembershipClaims stores the admissions, revocations and recovery statements among catalog claims that a
// full disk has refused, so that a restart does not readmit a revoked device. It does not block.
func (e *Engine) storeMembershipClaims(refused []*claim.Claim) {
	claims := slices.DeleteFunc(slices.Clone(refused), func(signed *claim.Claim) bool { return !catalog.IsMembershipClaim(signed) })
	e.group.Go(func() {
		if err := e.options.Replica.ImportUsingBallast(context.WithoutCancel(e.group.Context()), claims); err != nil {
			e.options.Logger.Warn("storing changes of membership failed; they apply until a restart", "claim_count", len(claims), "error", err)
		}
	})
}
