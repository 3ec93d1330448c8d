package runner

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// hostCopies holds the hosts on which each claim has become readable. It is safe for concurrent use.
type hostCopies struct {
	mutex   sync.Mutex
	byClaim map[string][]int
}

func (c *hostCopies) addCopy(claim string, host int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byClaim == nil {
		c.byClaim = map[string][]int{}
	}
	if !slices.Contains(c.byClaim[claim], host) {
		c.byClaim[claim] = append(c.byClaim[claim], host)
	}
}

func (c *hostCopies) countCopies(claim string) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.byClaim[claim])
}

// waitForHostCopies waits until the hosts of households have their copies of each clip. The report times those, and
// they can follow the keepers' convergence. A shard cannot see the other machines' hosts, and does not wait.
func (r *runner) waitForHostCopies(ctx context.Context) error {
	if !r.schedule.HasHouseholds() || r.options.Shard != nil {
		return nil
	}
	hosts := slices.DeleteFunc(slices.Clone(r.localDrivers), func(driver *peerDriver) bool {
		return r.schedule.Peers[driver.Index].Capacity == 0 || driver.getActiveSession() == nil
	})
	expectedCount := min(len(hosts), schedule.HostCopyCount)
	writes := r.acknowledged.listWrites(history.PhaseLoad)
	return launcher.WaitUntil(ctx, func() error {
		for _, write := range writes {
			if count := r.hostCopies.countCopies(write.Claim); write.Size > schedule.MaxEditSize && count < expectedCount {
				return fmt.Errorf("%s/%s is on %d of %d hosts", write.Project, write.Path, count, expectedCount)
			}
		}
		return nil
	})
}
