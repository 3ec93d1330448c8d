package pool_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startWithOfflineDisk returns four hosts. The first has a copy of the one clip, on a disk that plug brings back.
func startWithOfflineDisk(f *fixture) (hosts []*apitest.Server, plug func()) {
	hosts = f.addHosts("abcd", ample)
	paths := map[*apitest.Server]string{}
	for _, host := range hosts {
		paths[host] = filepath.Join(f.t.TempDir(), "disk")
		testutil.RequireNoError(f.t, os.Mkdir(paths[host], 0o700))
		_, err := host.AddDisk(f.t.Context(), paths[host])
		testutil.RequireNoError(f.t, err)
	}
	f.writeFile("clip", 5<<20)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(f.writer, apitype.HealthHealthy)
	holder := f.listHolders("clip", hosts)[0]
	hosts[slices.Index(hosts, holder)], hosts[0] = hosts[0], holder
	testutil.RequireNoError(f.t, os.Rename(paths[holder], paths[holder]+".away"))
	return hosts, func() { testutil.RequireNoError(f.t, os.Rename(paths[holder]+".away", paths[holder])) }
}

func TestCopyOnAnOfflineDiskDoesNotCountAndIsNotReplacedAtOnce(t *testing.T) {
	f := newFixture(t)
	hosts, plug := startWithOfflineDisk(f)
	receivedBytes := sumReceivedBytes(hosts)
	testutil.RequireEqual(t, 2, f.waitForHealth(hosts[1], apitype.HealthShort, apitype.HealthRepairing).LeastCopyCount)
	plug()
	f.waitForHealth(hosts[1], apitype.HealthHealthy)
	testutil.RequireEqual(t, 3, len(f.listHolders("clip", hosts)))
	testutil.RequireEqual(t, receivedBytes, sumReceivedBytes(hosts))
}

func TestCopyOnAnOfflineDiskIsReplacedAfterRepairAfter(t *testing.T) {
	f := newFixture(t)
	f.repairAfter = 2 * time.Second
	hosts, _ := startWithOfflineDisk(f)
	_, err := hosts[0].ListDisks(t.Context())
	testutil.RequireNoError(t, err)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(hosts[1], apitype.HealthHealthy)
}
