package pool_test

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHostsOnOneDiskAreOneCopy(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abc", ample)
	f.writeFiles(3)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)

	for index, host := range hosts[:2] { // Without a simulated disk, both are on that of the temporary directory.
		host.Node.Options.HasOwnDisk = false
		hosts[index] = host.Restart()
	}
	health := f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewHosts)
	testutil.RequireEqual(t, 2, health.LeastCopyCount)
	testutil.RequireEqual(t, true, slices.Contains(health.Reasons, "3 hosts are on only 2 physical disks, and the copies on one disk count once"))

	hosts = append(hosts, f.join(f.addDevice("d"), ample))
	f.waitForCopies(hosts, 4, 4)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
}
