package purge_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The exchange before a deletion cannot finish until all refused claims are stored.
func TestFullDiskStoresALargeBacklogOfClaimsForAPurge(t *testing.T) {
	author, d := startWithFullDisk(t)
	var violation error
	for byteCount := 0; byteCount < 3<<20 && violation == nil; {
		body := claim.Body{Project: d.getProjectID(), Timestamp: time.Now().UnixNano()}
		for index := range 1000 {
			body.Operations = append(body.Operations, claim.Operation{Permanode: blob.ComputeRef(fmt.Append(nil, byteCount, index)), Key: claim.KeyContent, Value: claim.Content{Root: tree.ComputeChunkRoot(nil)}.Encode()})
		}
		signed, err := author.Node.Replica().CommitLocal(t.Context(), body)
		testutil.RequireNoError(t, err)
		storeErr := d.Node.Purges().StoreInBallast(t.Context(), signed[0])
		_, isStored, err := d.Node.Store().Stat(signed[0].Ref)
		testutil.RequireNoError(t, err)
		if byteCount += len(signed[0].Data); !isStored {
			violation = errors.Join(fmt.Errorf("a backlog of %d bytes waits for space", byteCount), storeErr)
		}
	}
	testutil.ExpectFailure(t, violation)
}
