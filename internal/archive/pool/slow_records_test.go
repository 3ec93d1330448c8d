package pool_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEachFileGetsOneCopyFirstWhileRecordsAreDelayed(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("ab", 1)
	f.writeFiles(40)
	for _, host := range hosts {
		// An empty response means that no new record has arrived.
		host.Node.Transport().HandleCalls("pool/1", func(context.Context, claim.DeviceID, []byte) ([]byte, error) { return nil, nil })
	}
	for _, host := range hosts {
		f.join(host, 20*fileSize)
	}
	testutil.WaitUntil(t, func() error {
		if copyCount := f.countCopies(hosts); copyCount != len(f.files) {
			return fmt.Errorf("expected %d copies, actual %d", len(f.files), copyCount)
		}
		return nil
	})
	testutil.RequireEqual(t, len(f.files), len(f.describePlacement(hosts)))
}
