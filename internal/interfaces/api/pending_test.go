package api_test

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPendingFileIsListedAlthoughItsStoredNodeIsUnreadable(t *testing.T) {
	server, content := startPeer(t), apitest.GenerateContent(1, 100_000)
	var isFailing atomic.Bool
	server.Stop()
	server.Node.Options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".pack") {
			return fs.ErrPermission
		}
		return nil
	}))
	server = server.Restart()
	server.WriteFile("film/clip", content)
	server.Node.FlipStoredBit([]byte(content[:32]), 0)
	_, err := server.VerifyStore(t.Context(), apitype.VerifyRequest{Wait: "1ms"})
	testutil.RequireNoError(t, err)
	testutil.WaitUntil(t, func() error {
		pending, err := server.ListPending(t.Context())
		if err == nil && (len(pending) != 1 || len(pending[0].Files) != 1 || pending[0].Files[0].ReceivedBytes == 0) {
			return fmt.Errorf("expected one partly stored file, actual %+v", pending)
		}
		return err
	})
	isFailing.Store(true)
	pending, err := server.ListPending(t.Context())
	isFailing.Store(false)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "film/clip", pending[0].Files[0].Path)
	testutil.RequireEqual(t, int64(0), pending[0].Files[0].ReceivedBytes)
}
