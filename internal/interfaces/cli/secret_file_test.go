//go:build unix

package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
)

func TestPutAndOffloadSkipSecretFiles(t *testing.T) {
	runner, secrets := startRunners(t, 1)[0], peertest.CreateSecretFiles(t)
	expected := map[string]string{"backup/notes": "notes", "aws/credentials": "[default]", "a.fcpbundle/event": "event"}
	secrets["a.fcpbundle/recovery.key"] = secrets["backup/recovery.key"]
	home := createLocalTree(t, createLocalTree(t, t.TempDir(), expected), secrets)
	runner.requireNotices(0, []string{`pending.key": it is a secret file`}, "put", home, "film/home")
	runner.requireRemoteFiles(expected, "film/home")
	runner.requireNotices(1, []string{"secret keys", "pending.key"}, "offload", home, "film/card", "--copies", "1")
	runner.requireOutput("notes", "cat", "film/card/backup/notes")
	for path := range secrets {
		runner.requireFailure(3, "", "stat", "film/card/"+path)
	}
}
