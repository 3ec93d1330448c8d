//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startProcessPair returns two peer processes, and devices that have only the methods which use the folders' files.
func startProcessPair(t *testing.T) (cluster *folderCluster, a, b *device) {
	t.Parallel()
	cluster = startCluster(t, launcher.Options{Peers: launcher.NewPeerSpecs(2)})
	return cluster, &device{Tree: cluster.trees[0]}, &device{Tree: cluster.trees[1]}
}

// syncFolders publishes the changes of each folder, and then waits until each has received those of the others.
func (c *folderCluster) syncFolders() {
	for range 2 {
		for index := range c.trees {
			c.RunCommand(index, "wait")
		}
		c.WaitForProject(projectName)
	}
}

// killPeerAfterScan kills and restarts a peer that has just seen the present state of its folder.
func (c *folderCluster) killPeerAfterScan(index int) {
	c.RunCommand(index, "folder", "rescan", c.trees[index].Root)
	c.RestartPeer(index)
}

// killCommit runs "git commit -a", which gets SIGKILL when it calls hookName with hookArgument.
func (d *device) killCommit(hookName, hookArgument string) {
	d.T.Helper()
	hookDirectory := d.T.TempDir()
	// A script that this process wrote could still be open in a forked child, and would then fail with ETXTBSY.
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = %q ]; then kill -KILL $PPID; fi\n", hookArgument)
	testutil.RunProgram(d.T, "sh", "-c", `printf %s "$1" > "$2" && chmod +x "$2"`, "sh", script, filepath.Join(hookDirectory, hookName))
	command := exec.CommandContext(d.T.Context(), "git", "-C", d.GetPath("script"), "-c", "core.hooksPath="+hookDirectory,
		"-c", "user.name=member", "-c", "user.email=member@example.org", "commit", "-a", "-m", "killed")
	testutil.RequireErrorText(d.T, "signal: killed", command.Run())
}

func (d *device) listLockFiles() (paths []string) {
	d.requireNoError(filepath.WalkDir(d.Root, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".lock") {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestRepositoriesStayValidWhenGitAndThePeerAreKilledDuringACommit(t *testing.T) {
	t.Parallel()
	for name, hook := range map[string][2]string{
		"index locked":   {"pre-commit", ""},
		"branch locked":  {"reference-transaction", "prepared"},
		"branch updated": {"reference-transaction", "committed"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b := startProcessPair(t)
			a.WriteFile("script/act1", "0")
			a.runGit("init", "-q", "--template=")
			a.commitFile("act1", "1")
			cluster.syncFolders()
			expectHeads := func(expected ...string) {
				t.Helper()
				cluster.syncFolders()
				slices.Sort(expected)
				testutil.RequireEqual(t, [][]string{expected, expected}, [][]string{a.listRepositoryHeads(), b.listRepositoryHeads()})
			}
			interruptCommit := func(content string) (head string) {
				a.WriteFile("script/act1", content)
				a.killCommit(hook[0], hook[1])
				testutil.RequireContains(t, fmt.Sprint(a.listLockFiles()), "index.lock")
				// This leaves 1 s of the time for which a lock file delays an incoming version.
				for _, path := range a.listLockFiles() {
					a.requireNoError(os.Chtimes(path, time.Time{}, time.Now().Add(-9*time.Second)))
				}
				head = a.runGit("rev-parse", "HEAD")
				cluster.killPeerAfterScan(0)
				return head
			}

			expectHeads(interruptCommit("online"))
			testutil.RequireEqual(t, 0, len(b.listLockFiles()))
			expectHeads(b.commitFile("act2", "received beside stale lock files"))
			for _, path := range a.listLockFiles() {
				a.requireNoError(os.Remove(path))
			}

			cluster.Peer(1).Kill()
			concurrentHead, interruptedHead := b.commitFile("act3", "concurrent"), interruptCommit("offline")
			cluster.RestartPeer(1)
			expectHeads(concurrentHead, interruptedHead)
			testutil.RequireEqual(t, 0, len(b.listLockFiles()))
		})
	}
}

func TestDatabasesStayValidWhenSQLiteAndThePeerAreKilledDuringATransaction(t *testing.T) {
	t.Parallel()
	for mode, suffix := range map[string]string{"WAL": "-wal", "DELETE": "-journal"} {
		t.Run(mode, func(t *testing.T) {
			cluster, a, b := startProcessPair(t)
			sqlitetest.Run(t, a.GetPath("takes.db"), "PRAGMA journal_mode="+mode+";"+sqlitetest.Schema+sqlitetest.Insert("0"))
			expectStates := func(expected ...string) {
				t.Helper()
				cluster.syncFolders()
				testutil.RequireEqual(t, [][]string{expected, expected}, [][]string{a.readDatabases("takes*.db"), b.readDatabases("takes*.db")})
			}
			interruptTransaction := func(committedLabel string) {
				killed := sqlitetest.Open(t, a.GetPath("takes.db"))
				// The small cache makes SQLite write uncommitted pages to the disk.
				killed.Execute(sqlitetest.Insert(committedLabel) + "PRAGMA cache_size=2; BEGIN; UPDATE takes SET label='x';" + strings.Repeat(sqlitetest.Insert("x"), 40))
				cluster.killPeerAfterScan(0)
				_, err := os.Stat(a.GetPath("takes.db" + suffix))
				a.requireNoError(errors.Join(err, killed.TryExecute(sqlitetest.Insert("x"))))
				killed.Kill()
			}
			expectStates("ok 0")

			interruptTransaction("online")
			expectStates("ok 0 online")
			sqlitetest.Run(t, b.GetPath("takes.db"), sqlitetest.Insert("B"))
			expectStates("ok 0 online B")

			cluster.Peer(1).Kill()
			sqlitetest.Run(t, b.GetPath("takes.db"), sqlitetest.Insert("concurrent"))
			interruptTransaction("offline")
			cluster.killPeerAfterScan(0)
			cluster.RestartPeer(1)
			expectStates("ok 0 online B concurrent", "ok 0 online B offline")
		})
	}
}
