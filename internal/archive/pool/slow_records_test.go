package pool_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEachFileGetsOneCopyFirstWhileRecordsAreDelayed(t *testing.T) {
	testutil.RequireNoError(t, fillPoolWithoutRecords(t, "ab", 20))
}

func TestEachFileGetsOneCopyFirstWhileTheRecordsOfManyHostsAreDelayed(t *testing.T) {
	testutil.ExpectFailure(t, fillPoolWithoutRecords(t, "abcdefgh", 50))
}

// fillPoolWithoutRecords gives the host of each of members room for filesPerHost files, and writes as many files as
// fit once. It returns an error if one of them gets no copy.
func fillPoolWithoutRecords(t *testing.T, members string, filesPerHost int) error {
	f := newFixture(t)
	hosts := f.addHosts(members, 1)
	f.writeFiles(len(hosts) * filesPerHost)
	for _, host := range hosts {
		// An empty response means that no new record has arrived.
		host.Node.Transport().HandleCalls("pool/2", func(context.Context, claim.DeviceID, []byte) ([]byte, error) { return nil, nil })
	}
	for _, host := range hosts {
		f.join(host, int64(filesPerHost)*fileSize)
	}
	testutil.WaitUntil(t, func() error {
		if copyCount := f.countCopies(hosts); copyCount != len(f.files) {
			return fmt.Errorf("expected %d copies, actual %d", len(f.files), copyCount)
		}
		return nil
	})
	if placedCount := len(f.describePlacement(hosts)); placedCount != len(f.files) {
		return fmt.Errorf("expected a copy of all %d files, actual %d", len(f.files), placedCount)
	}
	return nil
}
