package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWebPassesTheSignInLinkInAPrivateFile(t *testing.T) {
	server, opener := apitest.StartMesh(t, 1)[0], filepath.Join(t.TempDir(), "xdg-open")
	runner := commandRunner{t: t, directory: server.Node.Directory()}
	t.Setenv("PATH", filepath.Dir(opener))
	exitCode, stdout, stderr := runner.runCommand("web")
	testutil.RequireEqual(t, 0, exitCode)
	testutil.RequireContains(t, stdout, "http://"+server.Address()+"/#ticket=")
	testutil.RequireContains(t, stderr, "open the link yourself")

	testutil.RequireNoError(t, os.WriteFile(opener, []byte("#!/bin/sh\nprintf %s \"$*\" >> \"$0.arguments\"\n"), 0o755))
	runner.requireSuccess("web", "--no-browser")
	link, redirectPath := strings.TrimSpace(runner.requireSuccess("web")), filepath.Join(runner.directory, "web-sign-in.html")
	arguments, err := os.ReadFile(opener + ".arguments")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, redirectPath, string(arguments))
	document, err := os.ReadFile(redirectPath)
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, string(document), link)
	info, err := os.Stat(redirectPath)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0o600, info.Mode().Perm())
}
