package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startHostedProject returns a project that the first keeperCount nodes keep, and that the last one hosts.
func startHostedProject(mesh *simtest.Mesh, keeperCount int) (project claim.ProjectID, host *simtest.Node) {
	project, host = mesh.CreateProject("film", mesh.Nodes[:keeperCount]...), mesh.Nodes[len(mesh.Nodes)-1]
	all := catalog.ProjectSet{IsAll: true}
	host.CommitClaims(host.Catalog.BuildHosting(catalog.Hosting{CapacityBytes: 1, Accepted: all, Served: all}, time.Now()))
	mesh.Advance(time.Minute)
	return project, host
}

// measureHostDelay returns the longest time in which one of several claims of author reaches host.
func measureHostDelay(mesh *simtest.Mesh, project claim.ProjectID, author, host *simtest.Node, afterSave func()) (longest time.Duration) {
	countClaims := func(node *simtest.Node) int64 {
		summary, _ := node.Sets.GetClaimSet(project).Summarize()
		return summary.Count
	}
	for range 4 {
		author.PutFile(project, fmt.Sprint("note", countClaims(author)), newText)
		afterSave()
		longest = max(longest, mesh.WaitUntil(time.Minute, "the host has the claim", func() bool { return countClaims(host) == countClaims(author) }))
	}
	return longest
}

func TestHostsGetClaimsInBatchesUnlessNoKeeperIsInReachOrACommandWaits(t *testing.T) {
	const promptDelay = time.Second
	simtest.Run(t, 9, func(t *testing.T, mesh *simtest.Mesh) {
		project, host := startHostedProject(mesh, 8)
		author := mesh.Nodes[0]
		if delay := measureHostDelay(mesh, project, author, host, func() {}); delay < promptDelay || delay > replication.HostBatchInterval+promptDelay {
			t.Errorf("expected a delay of one batch, actual %s", delay)
		}
		if delay := measureHostDelay(mesh, project, author, host, func() { author.Engine.ExpediteHosts(project) }); delay > promptDelay {
			t.Errorf("while a command waits: expected a delay below %s, actual %s", promptDelay, delay)
		}
		for _, keeper := range mesh.Nodes[1:8] {
			keeper.Stop()
		}
		mesh.Advance(time.Minute)
		if delay := measureHostDelay(mesh, project, author, host, func() {}); delay > promptDelay {
			t.Errorf("without another keeper: expected a delay below %s, actual %s", promptDelay, delay)
		}
	})
}

func TestHostFetchesFromAKeeperToWhichItHasALinkAlready(t *testing.T) {
	simtest.Run(t, 14, func(t *testing.T, mesh *simtest.Mesh) {
		project, host := startHostedProject(mesh, 13)
		linkCount := host.LinkCount()
		host.Engine.LinkKeeper(project)
		mesh.Advance(5 * time.Second)
		testutil.RequireEqual(t, true, len(host.Engine.ListLinkedKeepers(project)) > 0)
		testutil.RequireEqual(t, linkCount, host.LinkCount())
	})
}
