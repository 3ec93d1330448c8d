package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// The run command exits with 1 on any violation.
func TestLocksAndStaleSavesKeepTheirPromises(t *testing.T) {
	t.Parallel()
	outputDirectory := t.ArtifactDir()
	plan := runCluster(t, "", "generate", "locks", "--seed", "1", "--peers", "4", "--duration", "8")
	runCluster(t, plan, "run", "-", "--output", outputDirectory)
	recorded, err := os.ReadFile(filepath.Join(outputDirectory, historyFileName))
	testutil.RequireNoError(t, err)
	testutil.RequireContains(t, string(recorded), `"confirmed":true`, `"kind":"save_locked"`, `"locks":`, `"edits":`)
}
