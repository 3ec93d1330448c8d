package peer

import (
	"context"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
)

// subscribedCommitter refuses a command that outlasted the drop of its project or the write access to it, such as a long
// upload. Its claim would be acknowledged but never replicated.
type subscribedCommitter struct{ peer *Peer }

func (c subscribedCommitter) CommitWithContent(ctx context.Context, body claim.Body, content []store.Record) (*claim.Claim, error) {
	c.peer.commitMutex.RLock()
	defer c.peer.commitMutex.RUnlock()
	project, _ := c.peer.catalog.GetProject(body.Project)
	if project.Mode == catalog.ModeNone {
		return nil, errcode.NotSubscribed.Errorf("project %q was dropped during the request", project.Name)
	}
	if err := c.peer.catalog.CheckWriteAccess(body.Project); err != nil {
		return nil, err
	}
	c.peer.catalog.MarkHeld(body.Project)
	// A write creates a provisional project, so that other devices can subscribe to it.
	if project.IsProvisional {
		names := []string{project.Name}
		build := func(now time.Time) ([]claim.Body, error) {
			return c.peer.catalog.BuildUnsyncedSubscriptions(names, project.Mode, now), nil
		}
		if _, err := c.peer.commitRequest(ctx, names, project.Mode, build); err != nil {
			return nil, err
		}
	}
	return c.peer.replica.CommitWithContent(ctx, body, content)
}
