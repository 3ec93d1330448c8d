package retention_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestNewStoreCountsAsIntactAfterACrash(t *testing.T) {
	node := peertest.NewMesh(t, 1).Nodes[0]
	node.WipeStore()
	node.Start()
	testutil.WaitUntil(t, func() error {
		iterator, err := node.Store().Index().NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
		testutil.RequireNoError(t, err)
		if !iterator.SeekPrefixGE(retention.GetIntactKey()) {
			err = errors.New("the flushed index lacks intactKey")
		}
		return errors.Join(err, iterator.Close())
	})
}
