package pool_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHealthCountsTheUnsentFileOfADeviceWithFewerClaims(t *testing.T) {
	f := newFixture(t)
	f.setCopies(1)
	hosts, laptop := f.addHosts("a", ample), f.addSubscriber("laptop", apitype.ModeFollow)
	laptop.Stop()
	f.writeFiles(8)
	f.waitForCopies(hosts, 1, 1)
	f.writer.Stop()
	hosts[0].Stop()
	laptop = laptop.Restart()
	laptop.WriteFile("film/unsent", "text")
	laptop.Stop()
	hosts[0] = hosts[0].Restart()
	f.waitForHealth(hosts[0], apitype.HealthHealthy)
	laptop.Node.Start()
	project, _ := laptop.Node.Catalog().GetProject(f.project)
	if health := laptop.Node.Pool().GetHealth(t.Context(), []catalog.Project{project}, nil).Projects[0]; health.State != apitype.HealthUnknown {
		testutil.RequireEqual(t, int64(9), health.VersionCount)
	}
}

func TestHealthOfAHostThatHadNoLinkOmitsHostsThatAreSilentForRepairAfter(t *testing.T) {
	f := newFixture(t)
	f.repairAfter = 8 * time.Second
	hosts := f.addHosts("abc", ample)
	f.writeFiles(1)
	f.waitForCopies(hosts, 3, 3)
	f.waitForHealth(hosts[0], apitype.HealthHealthy)
	f.waitForOwnCount(hosts[0])
	f.writer.Stop()
	hosts[1].Stop()
	hosts[2].Stop()
	time.Sleep(f.repairAfter)
	f.writer = f.writer.Restart()
	var health apitype.Health
	testutil.WaitUntil(t, func() (err error) {
		if health, err = f.writer.GetHealth(t.Context(), apitype.HealthRequest{}); err == nil && health.State == apitype.HealthUnknown {
			return fmt.Errorf("the health is unknown: %+v", health)
		}
		return err
	})
	testutil.RequireEqual(t, apitype.HealthShort, health.State)
}

// Taking the project out of the pool would lower the confirmations of its evictions without an administrator.
func TestProjectWhoseLastHostLeavesIsShortUntilItsCopiesAreSetToZero(t *testing.T) {
	f := newFixture(t)
	f.addSubscriber("keeper", apitype.ModeKeep)
	f.mesh.CreateProject("other")
	hosts := f.addHosts("a", ample)
	f.writeFiles(1)
	f.waitForCopies(hosts, 1, 1)
	f.join(hosts[0], ample, "other")
	waitForFilm := func(isExpected func(apitype.ProjectHealth) bool) {
		testutil.WaitUntil(t, func() error {
			health, err := f.writer.GetHealth(t.Context(), apitype.HealthRequest{Projects: []string{"film"}})
			if err == nil && !isExpected(health.Projects[0]) {
				return fmt.Errorf("the health is %+v", health)
			}
			return err
		})
	}
	waitForFilm(func(health apitype.ProjectHealth) bool {
		return health.State == apitype.HealthShort && strings.Contains(fmt.Sprint(health.Reasons), "--copies 0")
	})
	f.setCopies(0)
	waitForFilm(func(health apitype.ProjectHealth) bool {
		return health.State == apitype.HealthHealthy && !health.Pooled
	})
	f.waitForCopies(hosts, 0, 0)
}
