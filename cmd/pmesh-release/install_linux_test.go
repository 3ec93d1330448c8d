package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDebianPackageRunsMainJob(t *testing.T) {
	_, err := exec.LookPath("dpkg-deb")
	testutil.RequirePrerequisite(t, err)
	// Without -trimpath, the build shares its cache with the other tests.
	options := releaseOptions{version: "1.2.3-rc.1", outputDirectory: t.TempDir(), platforms: []string{"linux/" + runtime.GOARCH}, output: t.Output()}
	testutil.RequireNoError(t, buildRelease(t.Context(), options))
	t.Chdir(options.outputDirectory)
	archiveName, packageName := "pmesh_1.2.3-rc.1_linux_"+runtime.GOARCH, "pmesh_1.2.3~rc.1_"+runtime.GOARCH+".deb"
	t.Setenv("LC_ALL", "C")
	testutil.RequireEqual(t, archiveName+".tar.gz: OK\n"+packageName+": OK\n", testutil.RunProgram(t, "sha256sum", "-c", "pmesh_1.2.3-rc.1_checksums.txt"))
	testutil.RunProgram(t, "tar", "-xzf", archiveName+".tar.gz")
	testutil.RequireContains(t, testutil.RunProgram(t, archiveName+"/pmesh", "version"), "pmesh v1.2.3-rc.1 ")

	testutil.RequireEqual(t, "1.2.3~rc.1\n", testutil.RunProgram(t, "dpkg-deb", "--field", packageName, "Version"))
	root := t.TempDir()
	testutil.RequireContains(t, testutil.RunProgram(t, "dpkg-deb", "--vextract", packageName, root),
		"usr/lib/systemd/user/pmesh.service\n", "usr/share/applications/pmesh.desktop\n", "usr/share/doc/pmesh/docs/first-day.md\n")
	cluster := runMainJob(t, filepath.Join(root, "usr/bin/pmesh"))

	t.Run("BashCompletesRemotePath", func(t *testing.T) {
		const library = "/usr/share/bash-completion/bash_completion"
		_, err := os.Stat(library)
		testutil.RequirePrerequisite(t, err)
		t.Setenv("PMESH_DIR", cluster.Peer(1).Directory)
		const script = `. "$0"; . "$1/usr/share/bash-completion/completions/pmesh"; PATH=$1/usr/bin:$PATH; compopt() { :; }
			COMP_LINE="pmesh cat film/no"; COMP_WORDS=($COMP_LINE); COMP_CWORD=2; COMP_POINT=${#COMP_LINE}
			__start_pmesh; echo "${COMPREPLY[@]}"`
		testutil.RequireEqual(t, "film/notes.txt\n", testutil.RunProgram(t, "bash", "-c", script, library, root))
	})
}

func TestInstallFromCloneRunsMainJob(t *testing.T) {
	checkout, err := findCheckout(t.Context())
	testutil.RequireNoError(t, err)
	// A temporary repository holds the working tree, so the test covers uncommitted changes and honors .gitignore.
	repository, clone, binaryDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	t.Setenv("GIT_CONFIG_GLOBAL", os.DevNull)
	t.Setenv("GIT_INDEX_FILE", filepath.Join(repository, "index"))
	testutil.RunProgram(t, "git", "init", "--quiet", "--bare", repository)
	for _, arguments := range [][]string{{"add", "--all"}, {"-c", "user.name=test", "-c", "user.email=test@example.com", "commit", "--message=test"}} {
		testutil.RunProgram(t, "git", append([]string{"--git-dir", repository, "--work-tree", checkout}, arguments...)...)
	}
	t.Setenv("GIT_INDEX_FILE", filepath.Join(clone, ".git", "index"))
	testutil.RunProgram(t, "git", "clone", "--quiet", "file://"+repository, clone)
	t.Setenv("GOBIN", binaryDirectory)
	testutil.RunProgram(t, "go", "-C", clone, "install", "./cmd/pmesh")
	testutil.RequireNoError(t, os.RemoveAll(clone))
	runMainJob(t, filepath.Join(binaryDirectory, "pmesh"))
}

// runMainJob replicates a file from a synced folder to a second peer, and another file back, outside the checkout.
func runMainJob(t *testing.T, binary string) *clustertest.Cluster {
	t.Chdir(t.TempDir())
	cluster := clustertest.Start(t, 2, launcher.Options{Binary: binary})
	cluster.CreateProject("film")
	expected := testutil.GenerateBytes(1, 1<<20)
	testutil.RequireNoError(t, os.WriteFile("clip.mov", expected, 0o600))
	cluster.RunCommand(0, "folder", "add", "film", ".")
	cluster.PutFile(1, "film/notes.txt", []byte("approved"))
	cluster.RunCommand(0, "wait")
	cluster.RunCommand(1, "wait")
	if actual := cluster.ReadFile(1, "film/clip.mov"); !bytes.Equal(expected, actual) {
		t.Fatalf("clip.mov differs on the second peer: expected %d bytes, actual %d", len(expected), len(actual))
	}
	actual, err := os.ReadFile("notes.txt")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "approved", string(actual))
	return cluster
}
