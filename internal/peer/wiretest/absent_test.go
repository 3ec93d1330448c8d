package wiretest_test

import (
	"strconv"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Other files must arrive while the requests to the silent member are open, which is until the target closes its link.
func TestFilesThatNobodyHasDoNotDelayOtherTransfers(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	body := buildFiles(member, 1100, func(index int) (string, tree.Root) {
		return strconv.Itoa(index), tree.ComputeChunkRoot(testutil.GenerateBytes(index, 100))
	})
	body.Project, body.Timestamp, body.Nonce = member.Project, 1, claim.NewNonce()
	signed, err := claim.Sign(body, member.Key)
	testutil.RequireNoError(t, err)
	link := member.Connect(t)
	link.Send(transport.ClassControl, wiretest.EncodePush(signed.Data))
	member.WaitForMessages(wiretest.TypeWatch, 1100)
	member.RequireReplication()
	testutil.RequireNoError(t, link.Err())
}
