//go:build unix

package cli_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile/sqlitetest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const logHistoryLength = 8

// loggedDatabase has the two files of a database, and their image.
type loggedDatabase struct{ database, log, image string }

func readLocalImage(t *testing.T, path string) string {
	member, _, err := localtree.OpenUnit(path, path)
	testutil.RequireNoError(t, err)
	defer member.Content.Close()
	image, err := io.ReadAll(member.Content)
	testutil.RequireNoError(t, err)
	return string(image)
}

func generateLoggedDatabases(t *testing.T, count int) (samples []loggedDatabase) {
	for range count {
		database, log := sqlitetest.GenerateLoggedDatabase(t)
		directory := createLocalTree(t, t.TempDir(), map[string]string{"takes.db": database, "takes.db-wal": log})
		samples = append(samples, loggedDatabase{database, log, readLocalImage(t, filepath.Join(directory, "takes.db"))})
	}
	return samples
}

// logHistory changes one database at random. Step k stores samples[k], with or without its log, or runs a command.
type logHistory struct {
	t         *testing.T
	runner    commandRunner
	random    *rand.Rand
	directory string
	samples   []loggedDatabase
	// staleBases has a replaced version of each path.
	staleBases map[string]string
	steps      []string
}

func (h *logHistory) getPath() string { return h.directory + "/takes.db" }

func (h *logHistory) runCommand(arguments ...string) {
	exitCode, _, stderr := h.runner.runCommand(arguments...)
	h.steps = append(h.steps, fmt.Sprintf("%.30q: %d %.80s", arguments, exitCode, stderr))
}

func (h *logHistory) putFile(path, content string, modTime time.Time, isConcurrent bool) {
	options := client.PutOptions{ModTime: modTime}
	if isConcurrent {
		options.Base = h.staleBases[path]
	}
	entry, err := h.runner.server.PutFile(h.t.Context(), path, strings.NewReader(content), options)
	testutil.RequireNoError(h.t, err)
	if h.staleBases[path] == "" {
		h.staleBases[path] = entry.Version
	}
}

func (h *logHistory) importPair(sample loggedDatabase, databaseTime, logTime time.Time) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	addFile := func(name, content string, modTime time.Time) {
		testutil.RequireNoError(h.t, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(content)), ModTime: modTime}))
		_, err := io.WriteString(writer, content)
		testutil.RequireNoError(h.t, err)
	}
	addFile("takes.db", sample.database, databaseTime)
	addFile("takes.db-wal", sample.log, logTime)
	testutil.RequireNoError(h.t, writer.Close())
	_, err := h.runner.server.ImportTree(h.t.Context(), h.directory, &archive, client.ImportOptions{})
	testutil.RequireNoError(h.t, err)
}

// storeSample stores a newer database with its log, or one without a log, which may be an older backup.
func (h *logHistory) storeSample(step int) {
	methods := []string{"import", "database first", "log first", "empty log first", "upload", "put", "mv"}
	sample, path, method, isConcurrent := h.samples[step], h.getPath(), methods[h.random.IntN(len(methods))], h.random.IntN(3) == 0
	databaseTime, logTime := time.Unix(int64(1000*step+100), 0), time.Unix(int64(1000*step+500), 0)
	backupTime := time.Unix(int64(1+h.random.IntN(1000*step+1000)), 0)
	h.steps = append(h.steps, fmt.Sprintf("sample %d: %s, concurrent %t, backup mtime %d", step, method, isConcurrent, backupTime.Unix()))
	switch method {
	case "import":
		h.importPair(sample, databaseTime, logTime)
		h.requireImage("import", sample.image)
	case "database first":
		h.putFile(path, sample.database, databaseTime, isConcurrent)
		h.putFile(path+"-wal", sample.log, logTime, isConcurrent)
	case "log first":
		h.putFile(path+"-wal", sample.log, logTime, isConcurrent)
		h.putFile(path, sample.database, databaseTime, isConcurrent)
	case "empty log first":
		h.putFile(path+"-wal", "", logTime, isConcurrent)
		h.putFile(path, sample.database, databaseTime, isConcurrent)
	case "upload":
		h.putFile(path, sample.database, databaseTime, isConcurrent)
	case "put":
		source := filepath.Join(createLocalTree(h.t, h.t.TempDir(), map[string]string{"backup.db": sample.database}), "backup.db")
		testutil.RequireNoError(h.t, os.Chtimes(source, backupTime, backupTime))
		// A put deletes only the listed log, whose conflict copy then takes its name.
		hasSecondLog := slices.ContainsFunc(h.runner.listConflicts(), func(conflict apitype.Conflict) bool { return conflict.RealPath == path+"-wal" })
		if h.runCommand("put", source, path); !hasSecondLog {
			h.requireImage("put", sample.database)
		}
	case "mv":
		h.putFile(h.directory+"-backup.db", sample.database, backupTime, false)
		h.runCommand("mv", h.directory+"-backup.db", path)
	}
}

func (h *logHistory) listDatabases() (paths []string) {
	for entry, err := range h.runner.server.ListEntries(h.t.Context(), h.directory, client.ListOptions{}) {
		testutil.RequireNoError(h.t, err)
		if strings.HasSuffix(entry.Name, ".db") {
			paths = append(paths, h.directory+"/"+entry.Name)
		}
	}
	return paths
}

func (h *logHistory) listVersions() []apitype.Version {
	versions, err := h.runner.server.ListHistory(h.t.Context(), h.getPath())
	testutil.RequireNoError(h.t, err)
	return slices.DeleteFunc(versions, func(version apitype.Version) bool { return version.Deleted })
}

func (h *logHistory) runStep(step int) {
	if step == 0 || h.random.IntN(2) == 0 {
		h.storeSample(step)
		return
	}
	versions, paths := h.listVersions(), h.listDatabases()
	copyIndex := slices.IndexFunc(paths, func(path string) bool { return strings.Contains(path, ".conflict-") })
	switch choice := h.random.IntN(8); {
	case choice < 3 && copyIndex >= 0:
		h.runCommand("conflicts", []string{"--keep", "--keep", "--discard"}[choice], paths[copyIndex])
	case choice == 3:
		h.runCommand("rm", h.getPath())
	case choice == 4:
		h.runCommand("rm", "-r", h.directory)
		h.runCommand("restore", h.directory)
	case choice == 7 && slices.Contains(paths, h.getPath()):
		// The next database takes the name.
		renamed := fmt.Sprintf("%s/day%d.db", h.directory, step)
		if h.runCommand("mv", h.getPath(), renamed); slices.Contains(h.listDatabases(), renamed) {
			clear(h.staleBases)
			h.storeSample(step)
			h.runCommand("rm", renamed)
			h.runCommand("restore", renamed)
		}
	case choice%2 == 0:
		index := h.random.IntN(len(versions))
		h.steps = append(h.steps, fmt.Sprintf("version %d of the history", index))
		h.runCommand("restore", h.getPath(), "--version", versions[index].Claim)
	default:
		h.runCommand("restore", h.getPath())
	}
}

// checkRead requires that a read gives the stored bytes, which it returns, or is refused beside a log without a link.
func (h *logHistory) checkRead(path, version string) string {
	stored, err := h.runner.server.Client.ReadFile(h.t.Context(), path, client.ReadOptions{Version: version, Sidecars: apitype.SidecarsIgnore})
	testutil.RequireNoError(h.t, err)
	image, err := h.runner.server.Client.ReadFile(h.t.Context(), path, client.ReadOptions{Version: version, Sidecars: apitype.SidecarsApply})
	if err != nil {
		testutil.RequireErrorIs(h.t, apitype.CodeConflict, err)
		_, err = h.runner.server.GetEntry(h.t.Context(), h.getPath()+"-wal", client.ListOptions{})
		testutil.RequireNoError(h.t, err)
	} else {
		h.checkImage(fmt.Sprintf("read of %s with the version %.8q", path, version), string(stored), string(image))
	}
	return string(stored)
}

// requireImage allows no refusal, because the save that request names must leave no log beside the database.
func (h *logHistory) requireImage(request, expected string) {
	actual, err := h.runner.server.Client.ReadFile(h.t.Context(), h.getPath(), client.ReadOptions{Sidecars: apitype.SidecarsApply})
	if err != nil {
		h.t.Fatalf("read after %s: %v\n%s", request, err, strings.Join(h.steps, "\n"))
	}
	h.checkImage(request, expected, string(actual))
}

func (h *logHistory) checkImage(request, expected, actual string) {
	isWhole := slices.ContainsFunc(h.samples, func(sample loggedDatabase) bool { return actual == sample.database || actual == sample.image })
	if actual != expected || !isWhole {
		h.t.Fatalf("%s: wrong image, is a sample: %t\n%s", request, isWhole, strings.Join(h.steps, "\n"))
	}
}

func (h *logHistory) checkReads() {
	for _, path := range h.listDatabases() {
		stored := h.checkRead(path, "")
		if path != h.getPath() {
			continue
		}
		output := h.t.TempDir()
		h.runner.runCommand("get", h.directory, output) // It fails for a log without a link, and writes the database.
		h.checkImage("get of the directory", stored, readLocalImage(h.t, filepath.Join(output, "takes.db")))
	}
	for _, version := range h.listVersions() {
		h.checkRead(h.getPath(), version.Claim)
	}
}

func TestRandomHistoriesKeepEachDatabaseWithItsLog(t *testing.T) {
	runner, samples := startRunners(t, 1)[0], generateLoggedDatabases(t, logHistoryLength)
	for seed := range testutil.SelectSize(40, 300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			history := logHistory{
				t: t, runner: runner, random: rand.New(rand.NewPCG(uint64(seed), 0)), directory: fmt.Sprint("film/", seed),
				samples: samples, staleBases: map[string]string{},
			}
			for step := range logHistoryLength {
				history.runStep(step)
				history.checkReads()
			}
		})
	}
}
