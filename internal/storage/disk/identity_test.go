package disk

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func identify(t *testing.T, path string) Identity {
	t.Helper()
	identity, err := Identify(path)
	testutil.RequireNoError(t, err)
	return identity
}

func TestDirectoriesOfOneFileSystemShareADisk(t *testing.T) {
	first := identify(t, t.TempDir())
	testutil.RequireEqual(t, true, first.SharesDisk(identify(t, t.TempDir())))
	testutil.RequireEqual(t, false, first.SharesDisk(Simulate("other")))
	_, err := Identify(filepath.Join(t.TempDir(), "absent"))
	testutil.RequireErrorIs(t, os.ErrNotExist, err)
}

func TestIdentityEncoding(t *testing.T) {
	spanning := Simulate("first").Union(Simulate("second"))
	testutil.RequireEqual(t, true, Simulate("second").SharesDisk(spanning))
	decoder := codec.NewDecoder(AppendIdentity(nil, spanning))
	testutil.RequireEqual(t, spanning, ReadIdentity(decoder))
	testutil.RequireNoError(t, decoder.Finish())
	for _, disks := range [][]ID{nil, {2, 1}, {1, 1}} {
		decoder := codec.NewDecoder(AppendIdentity(nil, Identity{Disks: disks}))
		ReadIdentity(decoder)
		testutil.RequireErrorIs(t, codec.ErrMalformed, decoder.Finish())
	}
}
