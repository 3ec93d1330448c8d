//go:build unix

package cli_test

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCtrlCThatAlsoKillsTheProducerSavesNothing(t *testing.T) {
	runner := startRunners(t, 1)[0]
	program := filepath.Join(t.TempDir(), "pmesh")
	testutil.RunProgram(t, "go", "build", "-o", program, "../../../cmd/pmesh")
	runner.server.WriteFile("film/x", "original")
	// A test that was started in the background ignores SIGINT. Its children inherit that, but not a handler.
	if interrupts := make(chan os.Signal, 1); signal.Ignored(os.Interrupt) {
		signal.Notify(interrupts, os.Interrupt)
		defer signal.Stop(interrupts)
	}
	for range 50 {
		reader, writer, err := os.Pipe()
		testutil.RequireNoError(t, err)
		producer := exec.CommandContext(t.Context(), "sleep", "600")
		producer.Stdout, producer.SysProcAttr = writer, &syscall.SysProcAttr{Setpgid: true}
		testutil.RequireNoError(t, producer.Start())
		put := exec.CommandContext(t.Context(), program, "--dir", runner.directory, "put", "-", "film/x")
		put.Stdin, put.SysProcAttr = reader, &syscall.SysProcAttr{Setpgid: true, Pgid: producer.Process.Pid}
		testutil.RequireNoError(t, errors.Join(put.Start(), reader.Close()))
		// The write exceeds the pipe's buffer, so it returns only once put is reading.
		_, err = writer.Write(make([]byte, 256<<10))
		testutil.RequireNoError(t, errors.Join(err, writer.Close(), syscall.Kill(-producer.Process.Pid, syscall.SIGINT)))
		if producer.Wait() == nil || put.Wait() == nil {
			t.Fatal("expected both programs to fail")
		}
		testutil.RequireEqual(t, len("original"), len(runner.server.ReadFile("film/x")))
	}
}
