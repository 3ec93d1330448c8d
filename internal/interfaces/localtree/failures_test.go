//go:build unix

package localtree

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestEntriesThatVanishOrChangeAreReportedAndTheRestArrives(t *testing.T) {
	source, destination := t.TempDir(), t.TempDir()
	large := filepath.Join(source, "d-changes")
	testutil.RequireNoError(t, errors.Join(
		os.MkdirAll(filepath.Join(source, "a-peer"), 0o755), os.Mkdir(filepath.Join(source, "b-vanishes"), 0o755),
		os.WriteFile(filepath.Join(source, "a-peer/device.key"), nil, 0o644), os.WriteFile(filepath.Join(source, "a-peer/peer.lock"), nil, 0o644),
		os.WriteFile(filepath.Join(source, "c-vanishes"), nil, 0o644), os.WriteFile(large, make([]byte, 1<<20), 0o644),
		os.WriteFile(filepath.Join(source, "e"), nil, 0o644),
	))
	var stream bytes.Buffer
	var sent, received []string
	testutil.RequireNoError(t, WriteArchive(t.Context(), &stream, source, ArchiveOptions{
		AddProgress: func(int64) { _ = os.Truncate(large, 1<<19) },
		ReportSkipped: func(string, string) {
			_ = errors.Join(os.Remove(filepath.Join(source, "b-vanishes")), os.Remove(filepath.Join(source, "c-vanishes")))
		},
		ReportFailure: func(failure *tarstream.Failure) { sent = append(sent, failure.Name) },
	}))
	testutil.RequireNoError(t, ExtractArchive(t.Context(), &stream, destination, WriteOptions{
		AddProgress: ignoreProgress, ReportFailure: func(failure *tarstream.Failure) { received = append(received, failure.Name) },
	}))
	testutil.RequireEqual(t, []string{"b-vanishes", "c-vanishes", "d-changes"}, sent)
	testutil.RequireEqual(t, sent, received)
	requireChildCount(t, 2, destination) // They are e and the empty directory.
}

func TestTemporariesOfAKilledProcessAreRemoved(t *testing.T) {
	exited := exec.CommandContext(t.Context(), "true")
	testutil.RequireNoError(t, exited.Run())
	destination := t.TempDir()
	stale := filepath.Join(destination, fmt.Sprintf(".pmesh-tmp-%s-%d-%s", getHostID(), exited.Process.Pid, rand.Text()))
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(stale, "member"), 0o755))
	for _, name := range []string{newTemporaryName(), ".pmesh-tmp-" + rand.Text(), ".pmesh-tmp-notes"} {
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(destination, name), nil, 0o644))
	}
	testutil.RequireNoError(t, extractTo(t, destination, buildStream(t)))
	requireChildCount(t, 3, destination)
	testutil.RequireErrorText(t, "no such file", os.Remove(stale))
}
