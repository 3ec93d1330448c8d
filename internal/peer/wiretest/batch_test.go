package wiretest_test

import (
	"fmt"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// signManyFiles returns one claim of enough one-chunk files for a batch. Each file is named by its index.
func signManyFiles(t *testing.T, member *wiretest.Member, blobs blobSet) (*claim.Claim, []store.Record) {
	t.Helper()
	body, chunks := claim.Body{Project: member.Project, Timestamp: 1, Nonce: claim.NewNonce()}, make([]store.Record, 600)
	for index := range chunks {
		data := testutil.GenerateBytes(index, 100+index)
		root := blobs.addChunk(data)
		file := wiretest.BuildFileBody(member.Project, fmt.Sprint(index), root)
		body.Permanodes, body.Operations = append(body.Permanodes, file.Permanodes...), append(body.Operations, file.Operations...)
		chunks[index] = store.Record{Kind: store.KindContent, Ref: root.Ref, Data: data}
	}
	signed, err := claim.Sign(body, member.Key)
	testutil.RequireNoError(t, err)
	return signed, chunks
}

func TestFilesThatABatchMissesComeFromAnotherHolder(t *testing.T) {
	t.Parallel()
	wrong := []byte("wrong bytes")
	alterations := map[string]func([][]byte) [][]byte{
		"no reply":      nil,
		"partial reply": func(blobs [][]byte) [][]byte { return blobs[len(blobs)/2:] },
		"wrong bytes":   func(blobs [][]byte) [][]byte { return append(blobs[1:], wrong) },
	}
	for name, alter := range alterations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member, blobs := wiretest.NewMember(t), blobSet{}
			signed, chunks := signManyFiles(t, member, blobs)
			if alter != nil {
				blobs.serveBlobs(member, alter)
				member.SetHandler(wiretest.TypeRequestTree, nil)
				member.SetHandler(wiretest.TypeWatch, nil)
			}
			testutil.RequireNoError(t, member.Neighbor.Store().Write(t.Context(), store.WriteRequest{Records: chunks}))
			member.Connect(t).Send(transport.ClassControl, wiretest.EncodePush(signed.Data))
			for index, expected := range chunks {
				member.Target.WaitForFile(member.Project, fmt.Sprint(index), expected.Data)
			}
			requireAbsent(t, member, wrong)
		})
	}
}
