package completenesstest

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// SectorSize is the number of bytes that ZeroSector overwrites.
const SectorSize = 4096

// ZeroSector zeroes the aligned sector of a pack in which the first occurrence of data starts.
func (f *Fixture) ZeroSector(data []byte) {
	paths, err := filepath.Glob(filepath.Join(f.directory, "store", "*.pack"))
	testutil.RequireNoError(f.T, err)
	for _, path := range paths {
		pack, err := os.ReadFile(path)
		testutil.RequireNoError(f.T, err)
		if offset := bytes.Index(pack, data); offset >= 0 {
			start := offset - offset%SectorSize
			clear(pack[start:min(start+SectorSize, len(pack))])
			testutil.RequireNoError(f.T, os.WriteFile(path, pack, 0o600))
			return
		}
	}
	f.T.Fatalf("no pack contains data %x", data)
}
