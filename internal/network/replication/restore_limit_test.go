package replication_test

import (
	"errors"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The backup also has the record of the last claims, so nothing in reach shows that a later one existed.
func TestRestoredDeviceThatMeetsOnlyALaggingKeeperReportsAGap(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		m := newLaggingMesh(mesh)
		m.backup.RestoreAllFiles()
		m.lagging.Start()
		m.laptop.Start()
		mesh.Advance(2 * time.Minute)
		var violation error
		if actual, _ := m.laptop.ReadFile(m.project, "script"); string(actual) == string(oldText) && m.laptop.Engine.CountMissingClaims(m.project) == 0 {
			violation = errors.New("the device serves a version that it has replaced, and reports no gap")
		}
		testutil.ExpectFailure(t, violation)
	})
}
