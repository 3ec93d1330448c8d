//go:build linux || darwin

package mount

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	maxCachedEntryCount = 100_000
	resubscribeDelay    = time.Second
	// allProjects is the project of a catalog event and of apitype.EventLost.
	allProjects = ""
)

// entryCache holds listed entries until the next claim of their project. A program that lists a
// large directory and then examines each child would otherwise cause one request for each.
type entryCache struct {
	entries *lru.Cache[string, listedEntry]

	mutex        sync.Mutex
	isSubscribed bool
	// changeTimes holds the arrival time of each project's last event.
	changeTimes map[string]time.Time
}

type listedEntry struct {
	entry       apitype.Entry
	requestTime time.Time
}

func newEntryCache() (*entryCache, error) {
	entries, err := lru.New[string, listedEntry](maxCachedEntryCount)
	return &entryCache{entries: entries, changeTimes: map[string]time.Time{}}, err
}

func (c *entryCache) findEntry(remotePath string) (entry apitype.Entry, isCurrent bool) {
	listed, isCached := c.entries.Get(remotePath)
	return listed.entry, isCached && c.isCurrent(remotePath, listed.requestTime)
}

// isCurrent reports whether the project of remotePath is known to have had no claim since requestTime.
func (c *entryCache) isCurrent(remotePath string, requestTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isSubscribed && requestTime.After(c.changeTimes[allProjects]) && requestTime.After(c.changeTimes[apitype.GetProjectName(remotePath)])
}

func (c *entryCache) invalidateProject(project string, isSubscribed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeTimes[project], c.isSubscribed = time.Now(), isSubscribed
}

// followEvents enables the cache until the event stream ends.
func (c *entryCache) followEvents(ctx context.Context, api *client.Client) error {
	events, err := api.OpenEvents(ctx, client.EventOptions{Types: []apitype.EventType{apitype.EventApplied}})
	if err != nil {
		return err
	}
	defer events.Close()
	defer c.invalidateProject(allProjects, false)
	for event := (apitype.Event{Project: allProjects}); err == nil; event, err = events.ReadEvent() {
		c.invalidateProject(event.Project, true)
	}
	return err
}

// watchChanges runs followEvents until the file system is unmounted.
func (s *fileSystem) watchChanges() {
	for ctx := s.Context(); ctx.Err() == nil; {
		// Without events every lookup goes to the peer, and reports its own error.
		_ = s.CallPeer(ctx, func(api *client.Client) error { return s.listed.followEvents(ctx, api) })
		_ = timing.Sleep(ctx, resubscribeDelay) // The loop condition checks ctx.
	}
}
