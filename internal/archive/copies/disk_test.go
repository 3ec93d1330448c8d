package copies_test

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// setOwnDisk restarts nodes. Without a simulated disk they are all on that of the temporary directory.
func (f fixture) setOwnDisk(hasOwnDisk bool, nodes ...int) {
	for _, node := range nodes {
		f.nodes[node].Stop()
		f.nodes[node].Options.HasOwnDisk = hasOwnDisk
		f.nodes[node].Start()
	}
	for _, node := range f.nodes {
		testutil.WaitUntil(f.t, func() error { return node.Replication().WaitUntilReady(f.t.Context(), f.project) })
	}
}

func TestDevicesOnOneDiskAreOneCopy(t *testing.T) {
	f := newFixture(t, 3, 2)
	f.setOwnDisk(false, 0, 1, 2)
	f.replicateFile("clip", testutil.GenerateBytes(1, 100_000))
	for _, options := range []copies.CountOptions{{}, {Minimum: 2, NeedsVerification: true}} {
		report := f.expectCopies(0, "", options, 1)
		testutil.RequireEqual(t, 1, report.MaxCopyCount)
		testutil.RequireEqual(t, 3, len(report.Devices))
		for _, device := range report.Devices[1:] {
			testutil.RequireEqual(t, apitype.CauseSameDisk, device.Cause)
			testutil.RequireEqual(t, `is on the same disk as "peer0"`, device.Reason)
			testutil.RequireEqual(t, 1, device.FileCount)
		}
	}
	f.waitForProjectsBelowMinimum(0, 1)
	f.expectRefusal(f.evictPath(0, "clip"), "is on the same disk as")

	// The disk of the evicting device still has the copy of peer1.
	f.setOwnDisk(true, 2)
	report := f.expectCopies(2, "", copies.CountOptions{NeedsVerification: true}, 2)
	testutil.RequireEqual(t, 2, report.MaxCopyCount)
	testutil.RequireEqual(t, true, slices.ContainsFunc(report.Devices, func(device apitype.DeviceCopies) bool { return device.Cause == apitype.CauseSameDisk }))
	f.expectRefusal(f.evictPath(2, "clip"), "is on the same disk as")
	testutil.RequireNoError(t, f.evictPath(0, "clip"))
	f.expectCopies(0, "", copies.CountOptions{}, 2)
}
