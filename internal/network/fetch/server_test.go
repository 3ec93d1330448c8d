package fetch

import (
	"testing"
	"testing/synctest"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// stalledLink passes the completion of each reply to the test, and sends none.
type stalledLink struct {
	Link
	completions chan func()
}

func (stalledLink) Remote() claim.DeviceID { return claim.DeviceID{1} }
func (stalledLink) IsSlow() bool           { return true }

func (l stalledLink) SendContent(_ []byte, _ transport.Priority, onDone func()) (cancel func()) {
	l.completions <- onDone
	return func() {}
}

func TestRepliesOfStalledLinksShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replySize, linkCount = 4 << 20, 2 * content.UploadMemory / (4 << 20)
		packs, data := openStore(t), testutil.GenerateBytes(1, replySize)
		ref := blob.ComputeRef(data)
		testutil.RequireNoError(t, packs.Write(t.Context(), store.WriteRequest{Records: []store.Record{{Kind: store.KindContent, Ref: ref, Data: data}}}))
		fetcher := New(Options{Store: packs, CheckAccess: func(claim.DeviceID, claim.ProjectID) error { return nil }})
		defer fetcher.Close()
		fetcher.server.addProject(claim.ProjectID{})
		link := stalledLink{completions: make(chan func(), linkCount+1)}
		sendRequest := func(requestPriority priority) {
			sent := request{priority: requestPriority, refs: []blob.Ref{ref}, maxSize: replySize, partIndex: noPart}
			testutil.RequireNoError(t, fetcher.NewSession(link).HandleMessage(sent.encode(1)))
			synctest.Wait()
		}
		for range linkCount {
			sendRequest(priorityCurrent)
		}
		const expectedCount = content.UploadMemory * 7 / 8 / replySize
		testutil.RequireEqual(t, expectedCount, len(link.completions))
		(<-link.completions)()
		synctest.Wait()
		testutil.RequireEqual(t, expectedCount, len(link.completions))
		sendRequest(priorityRead) // It has a reserve.
		testutil.RequireEqual(t, expectedCount+1, len(link.completions))
	})
}
