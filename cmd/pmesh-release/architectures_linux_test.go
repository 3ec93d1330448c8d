package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// writeDispatcher returns a script that runs peer 0 natively, and peers 1 and 2 as emulated arm64 and arm processes.
func writeDispatcher(t *testing.T) string {
	directory, script := t.TempDir(), "#!/bin/sh\ncase $2 in\n"
	for index, target := range []struct{ architecture, emulator string }{{runtime.GOARCH, "env"}, {"arm64", "qemu-aarch64"}, {"arm", "qemu-arm"}} {
		emulator, path := testutil.FindProgram(t, target.emulator), filepath.Join(directory, fmt.Sprint("pmesh-", index))
		binary, err := buildBinary(t.Context(), "0.0.0", platform{"linux", target.architecture}, []string{"-buildvcs=false"})
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, os.WriteFile(path, binary.data, 0o755))
		script += fmt.Sprintf("*/peer-%d) exec %q %q \"$@\";;\n", index, emulator, path)
	}
	path := filepath.Join(directory, "pmesh")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(script+"esac\nexit 2\n"), 0o755))
	return path
}

func TestArchitecturesSyncWithEachOther(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3, launcher.Options{Binary: writeDispatcher(t)})
	cluster.CreateProject("film")
	shared := testutil.GenerateBytes(0, 1<<20)
	var folders, refs []string
	expected := map[string][]byte{}
	for peer := range cluster.Peers() {
		folders = append(folders, t.TempDir())
		cluster.RunCommand(peer, "folder", "add", "film/edit", folders[peer])
		name := fmt.Sprint("clip-", peer)
		expected[name] = testutil.GenerateBytes(1+peer, 1<<20)
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(folders[peer], name), expected[name], 0o644))
		refs = append(refs, cluster.PutFile(peer, "film/"+name, shared).Ref)
	}
	testutil.RequireEqual(t, []string{refs[0], refs[0], refs[0]}, refs)
	for peer, folder := range folders {
		for name, content := range expected {
			cluster.WaitUntil(func() error {
				if actual, err := os.ReadFile(filepath.Join(folder, name)); err != nil || sha256.Sum256(actual) != sha256.Sum256(content) {
					return fmt.Errorf("peer %d has %d bytes of %s, and the error %v", peer, len(actual), name, err) //nolint:errorlint // It may be nil.
				}
				return nil
			})
		}
	}
	for peer := range cluster.Peers() {
		cluster.RestartPeer(peer)
	}
	cluster.WaitForProject("film")
	for peer := range cluster.Peers() {
		cluster.RunCommand(peer, "verify")
		testutil.RequireEqual(t, shared, cluster.ReadFile(peer, fmt.Sprint("film/clip-", (peer+1)%3)))
	}
}
