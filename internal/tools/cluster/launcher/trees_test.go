package launcher

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func serveBlobs(t *testing.T, blobs map[string][]byte) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		data, isStored := blobs[path.Base(request.URL.Path)]
		if !isStored {
			writer.WriteHeader(http.StatusNotFound)
			data, _ = json.Marshal(apitype.Error{Code: apitype.CodeNotFound, Message: "the blob is not stored"})
		}
		_, _ = writer.Write(data)
	}))
	t.Cleanup(server.Close)
	return client.New(server.Listener.Addr().String(), "")
}

func TestProbeTreeNeedsEveryBlob(t *testing.T) {
	blobs := map[string][]byte{}
	var nodes []tree.Root
	for _, chunk := range [][]byte{make([]byte, 300), []byte("last chunk")} {
		leaf := tree.ComputeChunkRoot(chunk)
		node, data := tree.EncodeNode([]tree.Root{leaf})
		blobs[leaf.Ref.String()], blobs[node.Ref.String()], nodes = chunk, data, append(nodes, node)
	}
	root, data := tree.EncodeNode(nodes)
	blobs[root.Ref.String()] = data
	testutil.RequireNoError(t, ProbeTree(t.Context(), serveBlobs(t, blobs), root.Ref.String()))
	for ref := range blobs {
		remaining := maps.Clone(blobs)
		delete(remaining, ref)
		testutil.RequireErrorIs(t, apitype.CodeNotFound, ProbeTree(t.Context(), serveBlobs(t, remaining), root.Ref.String()))
	}
}
