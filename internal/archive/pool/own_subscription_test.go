package pool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestKeeperThatIsAHostTakesCopiesWhileManyVersionsAreUnavailable(t *testing.T) {
	f := newFixture(t)
	host := f.join(f.addSubscriber("a", apitype.ModeKeep), ample)
	body := claim.Body{Project: f.project, Timestamp: time.Now().UnixNano()}
	for index := range 200 {
		root := tree.ComputeChunkRoot(fmt.Append(nil, "absent", index))
		body.Operations = append(body.Operations, claim.Operation{Permanode: root.Ref, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode()})
	}
	_, err := f.writer.Node.Replica().CommitLocal(t.Context(), body)
	testutil.RequireNoError(t, err)
	f.waitForHealth(host, apitype.HealthShort, apitype.HealthUnavailable)
	f.writeFiles(5)
	f.waitForCopies([]*apitest.Server{host}, 1, 1)
}

func TestRenewedHostStaysAHost(t *testing.T) {
	f := newFixture(t)
	host := f.addHosts("a", ample)[0]
	f.setCopies(1)
	f.writeFiles(1)
	f.waitForOwnCount(host)
	expected := host.Node.Catalog().GetHosting(host.Node.DeviceID())
	host.Stop()
	_, err := peer.RenewIdentity(host.Node.Options.Directory, "renewed")
	testutil.RequireNoError(t, err)
	host = host.Restart()
	testutil.RequireEqual(t, expected, host.Node.Catalog().GetHosting(host.Node.DeviceID()))
	project, _ := host.Node.Catalog().GetProject(f.project)
	testutil.RequireEqual(t, catalog.ModeNone, project.OwnMode)
	f.waitForOwnCount(host)
}
