package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCardIsSafeOnOneFileSystemOnlyWithSimulatedDisks(t *testing.T) {
	for _, identity := range []string{"", "directory"} {
		t.Run("identity="+identity, func(t *testing.T) {
			t.Setenv("PMESH_DISK_IDENTITY", identity)
			founder := commandRunner{t: t, directory: filepath.Join(t.TempDir(), "founder")}
			joiner := commandRunner{t: t, directory: filepath.Join(t.TempDir(), "joiner")}
			founder.requireSuccess(appendLoopbackFlags("init", "--name", "studio")...)
			founder.startServe()
			founder.requireSuccess("project", "create", "film")
			invite := strings.TrimSpace(founder.requireSuccess("invite"))
			joiner.requireSuccess(appendLoopbackFlags("join", invite, "--name", "laptop")...)
			joiner.startServe()
			joiner.requireSuccess("project", "keep", "film")
			joiner.requireSuccess("wait")
			card := t.TempDir()
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(card, "clip.mov"), []byte("footage"), 0o600))
			arguments := []string{"offload", card, "film/A001", "--copies", "2"}
			if identity == "" {
				founder.requireFailure(4, `"laptop" is on the same disk as "studio"`, arguments...)
			} else {
				founder.requireSuccess(arguments...)
			}
		})
	}
}

func TestUnknownDiskIdentityIsRefused(t *testing.T) {
	t.Setenv("PMESH_DISK_IDENTITY", "dir")
	runner := commandRunner{t: t, directory: filepath.Join(t.TempDir(), "peer")}
	runner.requireSuccess(appendLoopbackFlags("init", "--name", "studio")...)
	runner.requireFailure(1, `PMESH_DISK_IDENTITY is "dir"`, "serve")
}
