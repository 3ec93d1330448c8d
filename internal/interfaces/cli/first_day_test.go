package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPastedSecretsWithInvisibleCharacters(t *testing.T) {
	founder := startRunners(t, 1)[0]
	invite := strings.TrimSpace(founder.requireSuccess("invite"))
	joiner := commandRunner{t: t, directory: t.TempDir()}
	joiner.requireSuccess("join", "--name", "laptop", "--listen", "127.0.0.1:0", "--no-mdns", "“"+invite[:40]+"\u200b"+invite[40:80], invite[80:]+"”.")

	keyPath := filepath.Join(founder.directory, peer.RecoveryKeyFileName)
	key, err := os.ReadFile(keyPath)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(keyPath, append([]byte("\ufeff"), key...), 0o600))
	founder.requireSuccess("recover", "--key", keyPath)
}

func TestIgnoreFileInAnotherEncodingPublishesNothing(t *testing.T) {
	runner, local := startRunners(t, 1)[0], t.TempDir()
	writeLocalFile := func(name, content string) {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(local, name), []byte(content), 0o600))
	}
	writeLocalFile("a.bak", "private")
	writeLocalFile(".pmeshignore", "\xff\xfe*\x00.\x00b\x00a\x00k\x00")
	runner.requireSuccess("folder", "add", "film", local)
	waitForListing := func(expected string) {
		testutil.WaitUntil(t, func() error {
			if actual := runner.requireSuccess("folder", "list"); !strings.Contains(actual, expected) {
				return fmt.Errorf("expected %q, actual %q", expected, actual)
			}
			return nil
		})
	}
	waitForListing("line 1 of .pmeshignore is not UTF-8")
	runner.requireOutput("", "ls", "film")

	writeLocalFile(".pmeshignore", "# backups\r*.bak\r")
	waitForListing(" synced")
	runner.requireSuccess("wait")
	runner.requireOutput(".pmeshignore\n", "ls", "film")
}

func TestSwappedFolderArgumentsAreExplained(t *testing.T) {
	startRunners(t, 1)[0].requireFailure(1, "does not start with a project name", "folder", "add", "/Film", t.TempDir())
}

func TestStdinNeedsAFileName(t *testing.T) {
	runner := startRunners(t, 1)[0]
	for _, remotePath := range []string{"film", "film/notes/"} {
		runner.requireFailure(2, "has no file name", "put", "-", remotePath)
	}
	runner.requireOutput("", "ls", "film")
}

func TestUnexpandedTildeIsTheHomeDirectory(t *testing.T) {
	home := t.TempDir()
	t.Chdir(t.TempDir())
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	commandRunner{t: t, directory: "~/peer"}.requireFailure(1, filepath.Join(home, "peer", "config.toml"), "service", "install")
	runner := commandRunner{t: t, directory: apitest.StartMesh(t, 1)[0].Node.Directory()}
	runner.requireSuccess("folder", "add", "film", "~/Film")
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(home, "note.txt"), []byte("note"), 0o600))
	runner.requireSuccess("put", "~/note.txt", "film/")
	runner.requireSuccess("get", "film/note.txt", "~/copy.txt")
	for _, name := range []string{"Film", "copy.txt"} {
		_, err := os.Stat(filepath.Join(home, name))
		testutil.RequireNoError(t, err)
	}
}
