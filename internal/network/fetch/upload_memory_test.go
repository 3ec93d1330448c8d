package fetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// stalledLink counts replies, and sends none until drained is closed.
type stalledLink struct {
	Link
	drained    chan struct{}
	replyCount int
}

func (l *stalledLink) SendAndRelease(transport.Class, []byte) { l.replyCount++ }

func (l *stalledLink) WaitForCapacity(context.Context, transport.Class) error {
	<-l.drained
	return nil
}

func TestRepliesOfStalledLinksShareABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replySize = 4 << 20
		fetcher, link := New(Options{}), &stalledLink{drained: make(chan struct{})}
		defer fetcher.Close()
		measureReply := func() time.Duration {
			source, startTime := fetcher.NewSource(link), time.Now()
			testutil.RequireNoError(t, source.openRemoteCallLocked(1))
			source.serveBlobs(1, blobRequest{maxSize: replySize - 1024})
			return time.Since(startTime)
		}
		for range content.UploadMemory / replySize {
			testutil.RequireEqual(t, 0, measureReply())
		}
		testutil.RequireEqual(t, maxUploadMemoryWait, measureReply())
		close(link.drained)
		testutil.RequireEqual(t, 0, measureReply())
		testutil.RequireEqual(t, content.UploadMemory/replySize+2, link.replyCount)
	})
}
