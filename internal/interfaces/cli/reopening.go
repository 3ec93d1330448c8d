package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	reopeningTimeout      = 10 * time.Minute
	reopeningPollInterval = 50 * time.Millisecond
)

// waitForReopening returns the project called name once the peer has reopened, possibly at another API address.
func (a *application) waitForReopening(ctx context.Context, name string) (apitype.Project, error) {
	ctx, cancel := context.WithTimeout(ctx, reopeningTimeout)
	defer cancel()
	for timing.Sleep(ctx, reopeningPollInterval) == nil {
		api, err := a.openClient()
		if err != nil {
			continue
		}
		project, err := api.GetProject(ctx, name)
		if api.Close(); err == nil && !project.Reopening {
			return project, nil
		}
	}
	return apitype.Project{}, fmt.Errorf("the loss is accepted, but the peer has not reopened yet; see its log: %w", ctx.Err())
}
