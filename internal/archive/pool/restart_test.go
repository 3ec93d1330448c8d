package pool_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRestartedHostContinuesItsLogAndSendsNoSnapshot(t *testing.T) {
	const fileCount, entrySize = 2000, 17
	f := newFixture(t)
	f.setCopies(2)
	hosts := f.addHosts("ab", ample)
	var namesAndContents []string
	for index := range fileCount {
		namesAndContents = append(namesAndContents, fmt.Sprint(index), fmt.Sprint("frame ", index))
	}
	f.writer.ImportFiles(apitest.Project+"/frames", namesAndContents...)
	waitForCount := func(expected int64) {
		for _, host := range hosts {
			testutil.WaitUntil(t, func() error {
				if health := f.waitForHealth(host, apitype.HealthHealthy); health.AnsweredBy != host.Node.DeviceName() || health.VersionCount != expected {
					return fmt.Errorf("expected %d versions, actual %+v", expected, health)
				}
				return nil
			})
		}
	}
	waitForCount(fileCount)

	hosts[0] = hosts[0].Restart()
	f.writeFile("late", 10)
	waitForCount(fileCount + 1)
	if sentBytes, _ := hosts[0].Node.Transport().Stats(); sentBytes > fileCount*entrySize {
		t.Errorf("expected fewer bytes than the %d of a snapshot, actual %d", fileCount*entrySize, sentBytes)
	}
}
