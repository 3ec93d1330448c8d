package pool_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/pool"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// entrySize is that of an entry of a holding record.
const entrySize = 17

func (f *fixture) importOntoTwoHosts(fileCount int64) []*apitest.Server {
	f.setCopies(2)
	hosts := f.addHosts("ab", ample)
	var namesAndContents []string
	for index := range fileCount {
		namesAndContents = append(namesAndContents, fmt.Sprint(index), fmt.Sprint("frame ", index))
	}
	f.writer.ImportFiles(apitest.Project+"/frames", namesAndContents...)
	f.waitForVersionCount(hosts, fileCount)
	return hosts
}

func (f *fixture) waitForVersionCount(hosts []*apitest.Server, expected int64) {
	for _, host := range hosts {
		testutil.WaitUntil(f.t, func() error {
			if health := f.waitForHealth(host, apitype.HealthHealthy); health.AnsweredBy != host.Node.DeviceName() || health.VersionCount != expected {
				return fmt.Errorf("expected %d versions, actual %+v", expected, health)
			}
			return nil
		})
	}
}

func TestIdleHostWouldLoseFewEntriesInACrash(t *testing.T) {
	f := newFixture(t)
	index := f.importOntoTwoHosts(2000)[0].Node.Store().Index()
	testutil.WaitUntil(t, func() error {
		if actual := pool.CountUnflushedEntries(t, index); actual >= pool.MinFlushedCount {
			return fmt.Errorf("expected fewer than %d entries that are only in memory, actual %d", pool.MinFlushedCount, actual)
		}
		return nil
	})
}

func TestRestartedHostContinuesItsLogAndSendsNoSnapshot(t *testing.T) {
	const fileCount = 2000
	f := newFixture(t)
	hosts := f.importOntoTwoHosts(fileCount)

	hosts[0] = hosts[0].Restart()
	f.writeFile("late", 10)
	f.waitForVersionCount(hosts, fileCount+1)
	if sentBytes, _ := hosts[0].Node.Transport().Stats(); sentBytes > fileCount*entrySize {
		t.Errorf("expected fewer bytes than the %d of a snapshot, actual %d", fileCount*entrySize, sentBytes)
	}
}
