package copies_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEvictionFreesSpaceOnANearlyFullDisk(t *testing.T) {
	// All are below the reserve of 1 MiB. Only the first leaves room to copy a full pack.
	for _, freeBytes := range []int64{512 << 10, 32 << 10, 9 << 10, 1 << 10} {
		t.Run(fmt.Sprint("free_bytes=", freeBytes), func(t *testing.T) {
			f, disk := newFixture(t, 3, 2), faultfs.New()
			node := f.nodes[0]
			disk.SetCapacity(32 << 20)
			node.WipeStore()
			node.Options.FS = disk
			node.Start()
			testutil.WaitUntil(t, func() error { return node.Replication().WaitUntilReady(t.Context(), f.project) })
			retained, evicted, added := testutil.GenerateBytes(1, 3<<20), testutil.GenerateBytes(2, 6<<20), testutil.GenerateBytes(3, 2<<20)
			f.replicateFile("retained", retained)
			f.replicateFile("evicted", evicted)
			usedBytes := disk.CountUsedBytes()
			disk.SetCapacity(usedBytes + freeBytes)
			_, err := node.Namespace().PutFile(t.Context(), f.project, "added", bytes.NewReader(added), namespace.PutOptions{})
			testutil.RequireErrorIs(t, errcode.DiskFull, err)

			result, err := node.Retention().EvictPath(t.Context(), f.project, "evicted")
			testutil.RequireNoError(t, err)
			if expected, actual := int64(5<<20), usedBytes-disk.CountUsedBytes(); result.ReclaimError != "" || actual < expected {
				t.Fatalf("expected at least %d freed bytes, actual %d, result %+v", expected, actual, result)
			}
			f.replicateFile("added", added)
			node.Stop()
			node.Start()
			for path, expected := range map[string]int{"retained": 3, "evicted": 2, "added": 3} {
				f.expectCopies(0, path, copies.CountOptions{NeedsVerification: true}, expected)
			}
		})
	}
}
