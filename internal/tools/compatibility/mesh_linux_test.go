package compatibility

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/replica"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// forEachFormat runs body as a parallel subtest with the mesh fixture of each released format.
func forEachFormat(t *testing.T, body func(t *testing.T, fixture string)) {
	t.Parallel()
	for _, fixture := range listMeshFixtures() {
		t.Run(fixture, func(t *testing.T) {
			t.Parallel()
			body(t, fixture)
		})
	}
}

func listMeshFixtures() []string { return []string{"mesh1", "mesh2", "mesh3"} }

func copyMeshFixture(t *testing.T, fixture, meshPath string) string {
	testutil.RequireNoError(t, os.CopyFS(meshPath, os.DirFS(filepath.Join("testdata", fixture))))
	refreshWitnesses(t, meshPath)
	relocateFolder(t, getDevicePath(meshPath, editorIndex), folderPlaceholder, filepath.Join(meshPath, "folder"))
	marker, err := os.ReadFile(filepath.Join(meshPath, markerFileName))
	testutil.RequireNoError(t, err)
	testutil.RequirePrerequisite(t, syscall.Setxattr(filepath.Join(meshPath, "folder"), markerAttribute, marker, 0))
	return meshPath
}

// The devices know each other's recorded addresses, which are free only in a private network namespace.
func TestMeshOfEachFormatUpgradesOneDeviceAfterAnother(t *testing.T) {
	forEachFormat(t, func(t *testing.T, fixture string) {
		clustertest.RunInNamespace(t, func(t *testing.T) { checkMeshUpgrade(t, copyMeshFixture(t, fixture, t.TempDir())) })
	})
}

func TestLargeMeshOfOldBinaryUpgradesAndIsThenRefusedByIt(t *testing.T) {
	binary := getOldBinary(t)
	clustertest.RunIsolated(t, func(t *testing.T) {
		meshPath := t.TempDir()
		createMesh(t, binary, meshPath, 600)
		// Each start is killed one point later than the previous one, in the directories that the old binary wrote.
		for index := range deviceCount {
			for point := 1; startUntilCrashPoint(t, getDevicePath(meshPath, index), point); point++ {
				if point > 2 { // The second point follows the upgrade of the store.
					requireRefusal(t, binary, getDevicePath(meshPath, index))
				}
			}
		}
		t.Run("Upgrade", func(t *testing.T) { checkMeshUpgrade(t, meshPath) })
		for index := range deviceCount {
			requireRefusal(t, binary, getDevicePath(meshPath, index))
		}
	})
}

func TestMigrationSurvivesKillAtEachStep(t *testing.T) { forEachFormat(t, checkKillAtEachStep) }

func checkKillAtEachStep(t *testing.T, fixture string) {
	const workerCount = 6
	minPointCount := map[string]int64{"mesh1": 8, "mesh2": 6, "mesh3": 5}[fixture]
	var lastPoint, crashCount atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for hasCrashed := true; hasCrashed && !t.Failed(); {
				point := int(lastPoint.Add(1))
				hasCrashed = false
				t.Run(fmt.Sprint("Point", point), func(t *testing.T) {
					meshPath := copyMeshFixture(t, fixture, t.TempDir())
					useFreePorts(t, getDevicePath(meshPath, editorIndex))
					if hasCrashed = startUntilCrashPoint(t, getDevicePath(meshPath, editorIndex), point); hasCrashed {
						crashCount.Add(1)
					}
					checkDevice(t, meshPath, editorIndex)
				})
			}
		})
	}
	workers.Wait()
	if crashCount.Load() < minPointCount {
		t.Fatalf("expected at least %d crash points, actual %d", minPointCount, crashCount.Load())
	}
}

func TestEachOwnerRebuildsItsTablesAlone(t *testing.T) { forEachFormat(t, checkRebuildOfEachOwner) }

func checkRebuildOfEachOwner(t *testing.T, fixture string) {
	const tableOwners = "\x0e"
	for _, owner := range replica.ListIndexOwners() {
		t.Run(owner.Name, func(t *testing.T) {
			t.Parallel()
			meshPath := copyMeshFixture(t, fixture, t.TempDir())
			useFreePorts(t, getDevicePath(meshPath, editorIndex))
			server := checkDevice(t, meshPath, editorIndex)
			expected := checkCommand(t, server.Node.Options.Directory, expectation{Command: "project list --json"})
			testutil.RequireNoError(t, server.Node.Store().Index().Delete([]byte(tableOwners+owner.Name), pebble.NoSync))
			server.Stop()
			server = checkDevice(t, meshPath, editorIndex)
			testutil.WaitUntil(t, func() error {
				return checkText("projects", expected, checkCommand(t, server.Node.Options.Directory, expectation{Command: "project list --json"}))
			})
		})
	}
}

func TestEachFormatIsReadableOnDiskTooFullToMigrate(t *testing.T) {
	for _, fixture := range listMeshFixtures() {
		t.Run(fixture, func(t *testing.T) { checkFullDisk(t, fixture) })
	}
}

func checkFullDisk(t *testing.T, fixture string) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	disk := testutil.MountDisk(t, 32<<20, "rw")
	meshPath := copyMeshFixture(t, fixture, filepath.Join(disk.Directory, "mesh"))
	useFreePorts(t, getDevicePath(meshPath, keeperIndex))
	disk.Fill(t)
	server := checkDevice(t, meshPath, keeperIndex)
	testutil.RequireEqual(t, true, strings.Contains(server.Node.ReadOnlyWarning(), "no free space"))
	server.Stop()
	testutil.RequireNoError(t, os.RemoveAll(getDevicePath(meshPath, revokedIndex)))
	testutil.RequireEqual(t, "", checkDevice(t, meshPath, keeperIndex).Node.ReadOnlyWarning())
}

func TestEachFormatIsReadableOnReadOnlyDisk(t *testing.T) {
	for _, fixture := range listMeshFixtures() {
		t.Run(fixture, func(t *testing.T) { checkReadOnlyDisk(t, fixture) })
	}
}

func checkReadOnlyDisk(t *testing.T, fixture string) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	disk := testutil.MountDisk(t, 32<<20, "rw")
	meshPath := copyMeshFixture(t, fixture, filepath.Join(disk.Directory, "mesh"))
	useFreePorts(t, getDevicePath(meshPath, keeperIndex))
	disk.Remount(t, "ro")
	checkDevice(t, meshPath, keeperIndex)
}

// useFreePorts names the host so that peertest does not assign a port, which would write the file again.
func useFreePorts(t *testing.T, directory string) {
	testutil.RequireNoError(t, config.Update(directory, func(settings *config.Config) { settings.Listen, settings.API = "localhost:0", "127.0.0.1:0" }))
}

// startUntilCrashPoint runs a peer that kills itself at a crash point. If its start has fewer points, the peer is
// killed once it serves its folders, and the result is false.
func startUntilCrashPoint(t *testing.T, directory string, point int) (hasCrashed bool) {
	var output strings.Builder
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "--dir", directory, "serve")
	command.Env, command.Stderr = append(os.Environ(), fmt.Sprint("PMESH_CRASH_POINT=", point)), &output
	testutil.RequireNoError(t, command.Start())
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		_ = command.Wait() // The exit status is checked below.
	}()
	testutil.WaitUntil(t, func() error {
		if hasCrashed = ctx.Err() != nil; hasCrashed {
			return nil
		}
		return rescanFolders(ctx, directory)
	})
	_ = command.Process.Kill() // It fails after a crash.
	<-ctx.Done()
	if command.ProcessState.Exited() {
		t.Fatalf("expected a kill, actual %v with the output %s", command.ProcessState, &output)
	}
	return hasCrashed
}

func rescanFolders(ctx context.Context, directory string) error {
	api, err := client.Open(directory)
	if err != nil {
		return err
	}
	defer api.Close()
	folders, err := api.ListFolders(ctx)
	for _, folder := range folders {
		_, rescanErr := api.RescanFolder(ctx, folder.Local)
		err = errors.Join(err, rescanErr)
	}
	return err
}

// requireRefusal checks that an earlier release names the format, and changes no file that holds state.
func requireRefusal(t *testing.T, binary, directory string) {
	expected := readFiles(t, directory)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, _ := exec.CommandContext(ctx, binary, "--dir", directory, "serve").CombinedOutput()
	if !regexp.MustCompile(`unsupported storage format: version is \d|has format \d`).Match(output) {
		t.Fatalf("expected a refusal that names the format, actual %q", output)
	}
	actual := readFiles(t, directory)
	for name, text := range expected {
		if actual[name] != text && name != config.APIAddressFileName {
			t.Errorf("the refused start changed %s", name)
		}
	}
}

// readFiles returns the contents of the files below directory by relative path, except for hidden ones.
func readFiles(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && !strings.HasPrefix(path, ".") {
			var data []byte
			if data, err = os.ReadFile(filepath.Join(directory, path)); err == nil {
				files[path] = string(data)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // A running folder has replaced it.
			return nil
		}
		return err
	}))
	return files
}

func checkRecordedCommands(t *testing.T, meshPath string, index int) {
	data, err := os.ReadFile(filepath.Join(meshPath, expectationsFileName))
	testutil.RequireNoError(t, err)
	for _, command := range decodeJSON[[]expectations](t, string(data))[index].Commands {
		checkCommand(t, getDevicePath(meshPath, index), command)
	}
}

// rebuildDetector is a log that fails the test if a peer reads all its packs.
type rebuildDetector struct{ t *testing.T }

func (d rebuildDetector) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "rebuilding the index from the packs") {
		d.t.Error("expected an upgrade that keeps the index")
	}
	return d.t.Output().Write(line)
}

// checkDevice starts a paused device, which must answer as it did before, and publish its folder's edits.
func checkDevice(t *testing.T, meshPath string, index int) *apitest.Server {
	node := peertest.NewNode(t, fmt.Sprint("peer", index))
	node.Options.Directory = getDevicePath(meshPath, index)
	node.Options.Logger = slog.New(slog.NewTextHandler(rebuildDetector{t}, nil)).With("peer", index)
	node.Start()
	server := apitest.StartServer(t, node)
	checkRecordedCommands(t, meshPath, index)
	if index == editorIndex {
		waitForFolderFiles(t, server, meshPath, "first")
	}
	return server
}

// waitForFolderFiles waits until the folder, and its project on server, have the unsent edits and nothing else.
// Each file must have one version for each edit, so the upgrade has published nothing twice.
func waitForFolderFiles(t *testing.T, server *apitest.Server, meshPath, incomingText string) {
	expected := map[string]string{"unchanged": "first", "published": "second", "edited": "second", "created": "second", "incoming": incomingText}
	testutil.WaitUntil(t, func() error {
		output := checkCommand(t, server.Node.Options.Directory, expectation{Command: "ls --json " + folderProject})
		remote := map[string]string{}
		for _, entry := range decodeJSON[struct{ Entries []apitype.Entry }](t, output).Entries {
			if entry.Name == folderBundleName {
				continue
			}
			data, err := server.Client.ReadFile(t.Context(), folderProject+"/"+entry.Name, client.ReadOptions{})
			if remote[entry.Name] = string(data); err != nil {
				return err
			}
		}
		local := readFiles(t, filepath.Join(meshPath, "folder"))
		return errors.Join(checkText("project", fmt.Sprint(expected), fmt.Sprint(remote)), checkText("folder", fmt.Sprint(expected), fmt.Sprint(local)))
	})
	for name, expectedCount := range map[string]int{"unchanged": 1, "published": 2, "edited": 2, "created": 1} {
		output := checkCommand(t, server.Node.Options.Directory, expectation{Command: "history --json " + folderProject + "/" + name})
		testutil.RequireEqual(t, expectedCount, len(decodeJSON[struct{ Versions []struct{} }](t, output).Versions))
	}
}

func checkMeshUpgrade(t *testing.T, meshPath string) {
	servers := make([]*apitest.Server, deviceCount)
	for index := range servers {
		servers[index] = checkDevice(t, meshPath, index).Restart() // ends the download that the read of the evicted file began
		checkCommand(t, getDevicePath(meshPath, index), expectation{Command: "resume"})
	}
	editor, keeper := servers[editorIndex], servers[keeperIndex]
	for _, server := range []*apitest.Server{keeper, editor} {
		waitForFolderFiles(t, server, meshPath, "second")
	}
	testutil.WaitUntil(t, func() error {
		if !servers[revokedIndex].Node.IsRevoked() {
			return errors.New("the revoked device has not been refused yet")
		}
		return nil
	})
	for _, server := range []*apitest.Server{editor, keeper} {
		server.SyncProjects()
		checkCommand(t, server.Node.Options.Directory, expectation{Command: "stat film/after-revocation.txt", ExitCode: 3})
	}
	evicted := decodeJSON[apitype.Entry](t, checkCommand(t, editor.Node.Options.Directory, expectation{Command: "stat --json " + evictedPath}))
	testutil.RequireEqual(t, false, evicted.Complete)
	testutil.RequireEqual(t, keeper.ReadFile(evictedPath), editor.ReadFile(evictedPath))
}
