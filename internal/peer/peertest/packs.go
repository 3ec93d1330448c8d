package peertest

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// ListPacks returns the paths of the node's pack files.
func (n *Node) ListPacks() []string {
	n.t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.Options.Directory, "store", "*.pack"))
	testutil.RequireNoError(n.t, err)
	return paths
}

// FlipStoredBit finds pattern in the node's packs and flips a bit of the byte at offset from its start.
func (n *Node) FlipStoredBit(pattern []byte, offset int) {
	n.t.Helper()
	for _, path := range n.ListPacks() {
		pack, err := os.ReadFile(path)
		testutil.RequireNoError(n.t, err)
		if start := bytes.Index(pack, pattern); start >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			testutil.RequireNoError(n.t, err)
			_, err = file.WriteAt([]byte{pack[start+offset] ^ 1}, int64(start+offset))
			testutil.RequireNoError(n.t, err)
			testutil.RequireNoError(n.t, file.Close())
			return
		}
	}
	n.t.Fatalf("no pack contains the pattern %.16x", pattern)
}
