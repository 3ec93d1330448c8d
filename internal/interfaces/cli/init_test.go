package cli_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func appendLoopbackFlags(arguments ...string) []string {
	return append(arguments, "--listen", "127.0.0.1:0", "--api", "127.0.0.1:0", "--no-mdns")
}

// startServe runs "serve" until the test ends.
func (r commandRunner) startServe() {
	ctx, cancel := context.WithCancel(context.Background())
	exitCode := make(chan int)
	go func() {
		exitCode <- cli.Run(ctx, []string{"--dir", r.directory, "serve"}, cli.Streams{Stdout: r.t.Output(), Stderr: r.t.Output()})
	}()
	r.t.Cleanup(func() {
		cancel()
		testutil.RequireEqual(r.t, 0, <-exitCode)
	})
	testutil.WaitUntil(r.t, func() error {
		if exitCode, _, stderr := r.runCommand("status"); exitCode != 0 {
			return errors.New(stderr)
		}
		return nil
	})
}

func TestInitInviteJoinAndShareProjects(t *testing.T) {
	t.Parallel()
	founder := commandRunner{t: t, directory: filepath.Join(t.TempDir(), "founder"), stdin: "content"}
	joiner := commandRunner{t: t, directory: filepath.Join(t.TempDir(), "joiner")}
	founder.requireFailure(1, "pmesh init", "status")
	founder.requireFailure(1, "pmesh init", "serve")
	testutil.RequireContains(t, founder.requireSuccess(appendLoopbackFlags("init", "--name", "studio", "--chunk-size", "4 kib")...), "offline storage")
	founder.requireFailure(1, "already", appendLoopbackFlags("init", "--name", "studio")...)
	founder.startServe()
	founder.requireFailure(1, founder.directory, "serve")
	founder.requireOutput("", "project", "create", "film", "music", "sound")
	founder.requireSuccess("put", "-", "film/a")
	founder.requireSuccess("put", "-", "music/a")

	invite := founder.requireSuccess("invite", "--member", "editor", "--expires", "2 days")
	testutil.RequireEqual(t, 1, len(strings.Fields(invite)))
	testutil.RequireContains(t, joiner.requireSuccess(appendLoopbackFlags("join", invite, "--name", "laptop")...), "editor")
	joiner.startServe()
	joiner.requireSuccess("project", "follow", "music")
	joiner.requireOutput("content", "cat", "music/a", "--wait", "1m")
	joiner.requireSuccess("project", "keep", "film")
	joiner.requireOutput("", "wait", "film", "--timeout", "1m")
	joiner.requireOutput("content", "get", "film/a", "-")
	joiner.requireFailure(1, "pmesh project keep", "ls", "sound")
	testutil.RequireContains(t, strings.Join(strings.Fields(joiner.requireSuccess("project", "list")), " "), "film keep", "music follow", "sound none")
	joiner.requireSuccess("project", "keep", "--all")
	testutil.RequireEqual(t, 3, len(decodeResult[apitype.ProjectList](joiner, "wait").Projects))
	testutil.RequireEqual(t, "keep", decodeResult[apitype.Project](joiner, "project", "accept", "sound").Mode)
	testutil.RequireEqual(t, "laptop", decodeResult[apitype.Status](joiner, "status").DeviceName)
}

func TestDirectoryComesFromTheFlagOrTheEnvironment(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PMESH_DIR", filepath.Join(directory, "variable"))
	commandRunner{t: t}.requireFailure(1, filepath.Join(directory, "variable"), "status")
	commandRunner{t: t, directory: filepath.Join(directory, "flag")}.requireFailure(1, filepath.Join(directory, "flag"), "status")
}

func TestUsageErrorsExitWithCode2(t *testing.T) {
	t.Parallel()
	runner := commandRunner{t: t, directory: t.TempDir()}
	for commandLine, expectedMessage := range map[string]string{
		"statsu":                          "status",
		"project":                         "subcommand",
		"project rename":                  "rename",
		"status --verbose":                "--verbose",
		"put a":                           "2 arg",
		"attr set film/a key":             "3 arg",
		"tag add film/a \xff":             "UTF-8",
		"init":                            "--name",
		"init --name a --chunk-size 63":   "--chunk-size",
		"init --name a --chunk-size 5MiB": "--chunk-size",
		"init --name a --listen a:b:c":    "--listen",
		"project keep":                    "--all",
		"project keep film --all":         "--all",
		"cat film/a --wait 5":             "--wait",
		"cat film/a --version 12":         "--version",
		"find --after 01/02/2027":         "--after",
		"find --min-size 1,5GB":           "comma",
		"device revert laptop":            "since",
		"conflicts --keep a --discard b":  "discard",
	} {
		runner.requireFailure(2, expectedMessage, strings.Fields(commandLine)...)
	}
}

func TestVersionAndCompletionScriptsNeedNoPeer(t *testing.T) {
	t.Parallel()
	runner := commandRunner{t: t, directory: t.TempDir()}
	testutil.RequireEqual(t, peer.HasFaultHooks, decodeResult[apitype.BuildInfo](runner, "version").Faults)
	testutil.RequireContains(t, runner.requireSuccess("version", "--json"), `"faults":`)
	for _, shell := range []string{"bash", "zsh", "fish", "powershell"} {
		testutil.RequireContains(t, runner.requireSuccess("completion", shell), "__complete")
	}
}
