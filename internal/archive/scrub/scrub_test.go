package scrub_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var fileCount = flag.Int("files", 5000, "number of files in TestIndexRebuildNamesDamagedAndMissingBlobs")

// expectReport verifies node. Each of expected is "PATH DEFECT IS_REPAIRED".
func expectReport(t *testing.T, node *peertest.Node, repairTimeout time.Duration, expected ...string) apitype.VerifyReport {
	t.Helper()
	report, err := node.Scrubber().Verify(t.Context(), repairTimeout)
	var actual []string
	for _, file := range report.Files {
		actual = append(actual, fmt.Sprintf("%s %s %t", file.Path, file.Defect, file.Repaired))
	}
	if err != nil || !slices.Equal(expected, actual) {
		t.Fatalf("expected %q, actual %q, error %v", expected, actual, err)
	}
	return report
}

func TestBitRotIsNeverSpreadAndIsRepaired(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 3)
	damaged, intact, newKeeper := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
	project, clip := mesh.CreateProject("film", damaged, intact), testutil.GenerateBytes(1, 500_000)
	damaged.PutFile(project, "day1/clip", clip)
	intact.WaitForFile(project, "day1/clip", clip)
	intact.Stop()
	damaged.Stop() // It would serve the intact bytes of its push from memory.
	damaged.Start()
	damaged.FlipStoredBit(clip[:64], 0)

	mesh.CreateProject("film", damaged, newKeeper)
	if _, err := newKeeper.Namespace().OpenFile(t.Context(), project, "day1/clip", namespace.OpenOptions{Wait: time.Second}); !errors.Is(err, errcode.Incomplete) {
		t.Fatalf("expected incomplete, actual %v", err)
	}
	expectReport(t, damaged, 0, "film/day1/clip damaged false")
	intact.Start()
	expectReport(t, damaged, time.Minute, "film/day1/clip damaged true")
	expectReport(t, damaged, 0)
	if actual := damaged.Replication().FetchStats(); actual.ReceivedBlobs != 1 {
		t.Errorf("expected a repair with 1 blob, actual %+v", actual)
	}
	newKeeper.WaitForFile(project, "day1/clip", clip)
}

func TestIndexRebuildNamesDamagedAndMissingBlobs(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	node, project := mesh.Nodes[0], mesh.CreateProject("film")
	generateFile := func(index int) []byte { return testutil.GenerateBytes(index, 100) }
	batch, err := node.Namespace().NewBatch(t.Context(), project, namespace.BatchOptions{})
	testutil.RequireNoError(t, err)
	for index := range *fileCount {
		testutil.RequireNoError(t, batch.AddFile(t.Context(), fmt.Sprint(index), bytes.NewReader(generateFile(index)), namespace.PutOptions{}))
	}
	_, err = batch.Commit(t.Context())
	testutil.RequireNoError(t, err)
	batch.Close()
	node.Stop()
	node.FlipStoredBit(generateFile(0), 0)
	node.FlipStoredBit(generateFile(1), -10) // the record header, without which the blob is unknown
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.Options.Directory, "index")))
	node.Start()

	for index, file := range expectReport(t, node, 0, "film/0 damaged false", "film/1 missing false").Files {
		if expected := []string{blob.ComputeRef(generateFile(index)).String()}; !slices.Equal(expected, file.Blobs) {
			t.Errorf("expected blobs %q, actual %q", expected, file.Blobs)
		}
	}
	for index := 2; index < *fileCount; index++ {
		node.WaitForFile(project, fmt.Sprint(index), generateFile(index))
	}
}

func TestLostPackAndDamagedClaimAreRepaired(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	node, other := mesh.Nodes[0], mesh.Nodes[1]
	project, clip := mesh.CreateProject("film"), testutil.GenerateBytes(1, 500_000)
	node.PutFile(project, "unique-name", clip)
	other.WaitForFile(project, "unique-name", clip)
	other.Stop()
	node.Stop()
	for _, path := range node.ListPacks() {
		if strings.Contains(filepath.Base(path), "bulk") {
			testutil.RequireNoError(t, os.Remove(path))
		}
	}
	node.Start()
	expectReport(t, node, 0, "film/unique-name missing false")
	other.Start()
	node.WaitForFile(project, "unique-name", clip)

	node.FlipStoredBit([]byte("unique-name"), 0)
	if actual := expectReport(t, node, time.Minute); actual.DamagedBlobCount != 1 || actual.LostClaimCount != 0 {
		t.Errorf("expected 1 repaired claim, actual %+v", actual)
	}
}

func TestBackgroundScrubRepairsAndLogsTheFile(t *testing.T) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 2)
	node, project, clip := mesh.Nodes[0], mesh.CreateProject("film"), testutil.GenerateBytes(1, 500_000)
	node.PutFile(project, "clip", clip)
	mesh.Nodes[1].WaitForFile(project, "clip", clip)
	node.FlipStoredBit([]byte("PMT\x01"), 10) // a tree node
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, err)
	defer log.Close()
	defer scrub.Start(scrub.Options{
		Catalog: node.Catalog(), Content: node.Content(), Retention: node.Retention(), Fold: node.Fold(), Store: node.Store(), Syncer: node.Replication(),
		Logger: slog.New(slog.NewTextHandler(log, nil)), BytesPerSecond: node.Config().ScrubRate, StartDelay: time.Millisecond,
	}).Close()
	testutil.WaitUntil(t, func() error {
		actual, err := os.ReadFile(log.Name())
		if err == nil && (!bytes.Contains(actual, []byte("path=film/clip")) || !bytes.Contains(actual, []byte("is_repaired=true"))) {
			err = fmt.Errorf("expected a repaired file in the log, actual %q", actual)
		}
		return err
	})
}
