package copies_test

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPutCountsTheVersionsThatItSaved(t *testing.T) {
	for name, operands := range map[string][2]string{"File": {"clip", "film/card/clip"}, "Tree": {".", "film/card"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The reserve makes the second peer refuse all received content.
			cluster := clustertest.Start(t, 2, launcher.Options{})
			cluster.CreateProject("film")
			settingsPath := filepath.Join(cluster.Peer(1).Directory, "config.toml")
			settings, err := os.ReadFile(settingsPath)
			testutil.RequireNoError(t, err)
			lines := []string{`reserve = "500TiB"`}
			for line := range strings.Lines(string(settings)) {
				if !strings.HasPrefix(line, "reserve") {
					lines = append(lines, line)
				}
			}
			testutil.RequireNoError(t, os.WriteFile(settingsPath, []byte(strings.Join(lines, "\n")), 0o600))
			cluster.RestartPeer(1)
			cluster.WaitForProject("film")
			directory := t.TempDir()
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "clip"), testutil.GenerateBytes(1, 1<<20), 0o600))

			command := cluster.Peer(0).NewCommand(t.Context(), "put", "--copies", "2", "--timeout", "4s", filepath.Join(directory, operands[0]), operands[1])
			stderr, err := command.StderrPipe()
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, command.Start())
			var actual string
			for notices := bufio.NewScanner(stderr); notices.Scan(); actual += notices.Text() {
				if actual == "" {
					cluster.WaitUntil(func() error {
						_, err := cluster.Peer(1).Client().GetEntry(t.Context(), "film/card/clip", client.ListOptions{})
						return err
					})
					cluster.PutFile(1, "film/card/clip", []byte("replacement"))
				}
			}
			if _ = command.Wait(); command.ProcessState.ExitCode() != 4 {
				t.Fatalf("expected exit code 4, actual %s and %q", command.ProcessState, actual)
			}
		})
	}
}
