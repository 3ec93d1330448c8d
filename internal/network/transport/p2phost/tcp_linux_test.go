package p2phost

import (
	"context"
	"crypto/ed25519"
	"os/exec"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestListenWhileTheProcessForks(t *testing.T) {
	program := testutil.FindProgram(t, "true")
	var forks sync.WaitGroup
	defer forks.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		forks.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command(program).Run()
			}
		})
	}
	for range 100 {
		host, err := New(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { testutil.RequireNoError(t, host.Close()) })
		testutil.RequireNoError(t, host.Listen("127.0.0.1:0"))
	}
}
