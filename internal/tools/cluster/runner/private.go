package runner

import (
	"context"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// restrictProjects has the founder make the private projects accessible only to the households of their subscribers.
func (r *runner) restrictProjects(ctx context.Context, peer *launcher.Peer) error {
	if peer.Index != 0 {
		return nil
	}
	for _, project := range r.schedule.PrivateProjects {
		var requests []apitype.AccessRequest
		for _, subscriber := range slices.Concat(r.subscribers[project].Keepers, r.subscribers[project].Followers) {
			household := r.schedule.Peers[subscriber].Household
			request := apitype.AccessRequest{Member: launcher.FormatMemberName(household), Role: apitype.RoleWrite}
			if household != 0 && !slices.Contains(requests, request) { // The founder's member keeps its access.
				requests = append(requests, request)
			}
		}
		for _, request := range append(requests, apitype.AccessRequest{Private: new(true), Force: true}) {
			if _, err := peer.Client().ChangeAccess(ctx, project, request); err != nil {
				return fmt.Errorf("make project %q private: %w", project, err)
			}
		}
	}
	return nil
}
