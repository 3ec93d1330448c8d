//go:build unix

package logpairing_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const databasePath = "film/card/takes.db"

// putFile stores one file without a link, as format 3 did. modTime is in seconds.
func putFile(t *testing.T, server *apitest.Server, path, content string, modTime int64, base string) string {
	entry, err := server.PutFile(t.Context(), path, strings.NewReader(content), client.PutOptions{ModTime: time.Unix(modTime, 0), Base: base})
	testutil.RequireNoError(t, err)
	return entry.Version
}

func putPair(t *testing.T, server *apitest.Server) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	putFile(t, server, databasePath, database, 1000, "")
	putFile(t, server, databasePath+"-wal", log, 2000, "")
}

func upgradePeer(t *testing.T, server *apitest.Server) *apitest.Server {
	server.Stop()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(server.Node.Options.Directory, "format"), []byte("3\n"), 0o600))
	return server.Restart()
}

func listNames(t *testing.T, server *apitest.Server) (names []string) {
	for entry, err := range server.ListEntries(t.Context(), "film/card", client.ListOptions{Wait: time.Minute}) {
		testutil.RequireNoError(t, err)
		names = append(names, entry.Name)
	}
	return names
}

func readLabels(t *testing.T, server *apitest.Server, path string) []string {
	image, err := server.Client.ReadFile(t.Context(), path, client.ReadOptions{Wait: time.Minute})
	testutil.RequireNoError(t, err)
	return sqlitetest.ReadLabels(t, image)
}

func TestUpgradeLinksOnlyTheLogThatFitsItsDatabase(t *testing.T) {
	database, log := sqlitetest.GenerateLoggedDatabase(t)
	other, _ := sqlitetest.GenerateLoggedDatabase(t)
	type file struct {
		suffix, content string
		modTime         int64
	}
	for name, test := range map[string]struct {
		files    []file
		isLinked bool
	}{
		"database first":            {[]file{{"", database, 1000}, {"-wal", log, 2000}}, true},
		"log first":                 {[]file{{"-wal", log, 2000}, {"", database, 1000}}, true},
		"after an earlier version":  {[]file{{"", other, 500}, {"", database, 1000}, {"-wal", log, 2000}}, true},
		"log older than database":   {[]file{{"-wal", log, 1000}, {"", database, 2000}}, false},
		"database replaced":         {[]file{{"", database, 1000}, {"-wal", log, 2000}, {"", other, 3000}}, false},
		"predecessor fits the log":  {[]file{{"", other, 2000}, {"", database, 1000}, {"-wal", log, 3000}}, false},
		"other content as database": {[]file{{"", strings.Repeat("x", 512), 1000}, {"-wal", log, 2000}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := apitest.StartMesh(t, 1)[0]
			for _, next := range test.files {
				putFile(t, server, databasePath+next.suffix, next.content, next.modTime, "")
			}
			server = upgradePeer(t, server)
			if !test.isLinked {
				testutil.RequireEqual(t, []string{"takes.db", "takes.db-wal"}, listNames(t, server))
				return
			}
			testutil.RequireEqual(t, []string{"takes.db"}, listNames(t, server))
			testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, server, databasePath))
		})
	}
}

func TestOnlyTheUpgradeInfersALink(t *testing.T) {
	t.Parallel()
	server := upgradePeer(t, apitest.StartMesh(t, 1)[0])
	putPair(t, server)
	_, err := server.Restart().Client.ReadFile(t.Context(), databasePath, client.ReadOptions{Sidecars: apitype.SidecarsApply})
	testutil.RequireErrorIs(t, apitype.CodeConflict, err)
}

func TestUpgradeLinksTheLogOfAConflictCopy(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	other, _ := sqlitetest.GenerateLoggedDatabase(t)
	base := putFile(t, server, databasePath, "text", 1, "")
	putPair(t, server)
	putFile(t, server, databasePath, other, 3000, base)
	server = upgradePeer(t, server)
	names := listNames(t, server)
	testutil.RequireEqual(t, 2, len(names))
	testutil.RequireEqual(t, other, server.ReadFile(databasePath))
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, server, "film/card/"+names[1]))
}

func TestLateUpgradeUndoesNoChangeOfAnEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(t *testing.T, server *apitest.Server) error
		expected string
	}{
		"nothing": {func(*testing.T, *apitest.Server) error { return nil }, "takes.db"},
		"edit": {func(_ *testing.T, server *apitest.Server) error {
			server.WriteFile(databasePath, "edit")
			return nil
		}, "takes.db"},
		"delete": {func(t *testing.T, server *apitest.Server) error {
			_, err := server.Delete(t.Context(), databasePath, client.DeleteOptions{})
			return err
		}, ""},
		"rename": {func(t *testing.T, server *apitest.Server) error {
			_, err := server.Move(t.Context(), databasePath, "film/card/day1.db")
			return err
		}, "day1.db"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers := apitest.StartMesh(t, 2)
			putPair(t, servers[0])
			servers[1].SyncProjects()
			for _, path := range []string{databasePath, databasePath + "-wal"} {
				_, err := servers[1].Client.ReadFile(t.Context(), path, client.ReadOptions{Wait: time.Minute, Sidecars: apitype.SidecarsIgnore})
				testutil.RequireNoError(t, err)
			}
			servers[1].Stop()
			servers[0] = upgradePeer(t, servers[0])
			testutil.RequireNoError(t, test.change(t, servers[0]))
			servers[0].Stop()
			servers[1] = upgradePeer(t, servers[1])
			testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, servers[1], databasePath))
			servers[0] = servers[0].Restart()
			testutil.WaitUntil(t, func() error {
				first, firstErr := servers[0].GetProject(t.Context(), apitest.Project)
				second, err := servers[1].GetProject(t.Context(), apitest.Project)
				if first.ClaimFingerprint != second.ClaimFingerprint {
					err = fmt.Errorf("the peers have %d and %d claims", first.ClaimCount, second.ClaimCount)
				}
				return errors.Join(firstErr, err)
			})
			for _, server := range servers {
				testutil.RequireEqual(t, test.expected, strings.Join(listNames(t, server), " "))
				if name == "edit" {
					testutil.RequireEqual(t, "edit", server.ReadFile(databasePath))
				} else if test.expected != "" {
					testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, server, "film/card/"+test.expected))
				}
			}
		})
	}
}

func TestInferredImageIsWhatARestoreBringsBack(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	putPair(t, server)
	server = upgradePeer(t, server)
	restoreImage := func() {
		_, err := server.Restore(t.Context(), apitype.RestoreRequest{Path: databasePath})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, server, databasePath))
	}
	_, err := server.Delete(t.Context(), databasePath, client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	restoreImage()
	server.WriteFile(databasePath, "edit")
	restoreImage()
}

func TestInferredImageIsWhatARevertBringsBack(t *testing.T) {
	t.Parallel()
	servers := apitest.StartMesh(t, 2)
	putPair(t, servers[0])
	server := upgradePeer(t, servers[0])
	server.SyncProjects()
	servers[1].SyncProjects()
	servers[1].WriteFile(databasePath, "edit")
	server.SyncProjects()
	summary, err := server.RevertDevice(t.Context(), apitype.RevertRequest{Device: "peer1", Since: "1900-01-01"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 1, summary.ChangedCount)
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, server, databasePath))
}

func TestFollowerLinksADatabaseOnceItCanFetchIt(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	putPair(t, keeper)
	follower.SyncProjects()
	keeper.Stop()
	upgradePeer(t, follower).Restart()
	keeper = keeper.Restart()
	testutil.WaitUntil(t, func() error {
		_, err := keeper.Client.ReadFile(t.Context(), databasePath, client.ReadOptions{})
		return err
	})
	testutil.RequireEqual(t, []string{"0", "log"}, readLabels(t, keeper, databasePath))
}

func TestVersionThatWasReplacedBeforeTheUpgradeKeepsItsLog(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	putPair(t, server)
	_, err := server.Delete(t.Context(), databasePath+"-wal", client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	server.WriteFile(databasePath, "edit")
	server = upgradePeer(t, server)
	_, err = server.Restore(t.Context(), apitype.RestoreRequest{Path: databasePath})
	testutil.RequireNoError(t, err)
	var violation error
	if actual := readLabels(t, server, databasePath); len(actual) != 2 {
		violation = fmt.Errorf("expected the commit of the log, actual labels %q", actual)
	}
	testutil.ExpectFailure(t, violation)
}
