package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The run command exits with 1 on any violation. With this seed the thief revokes every peer, so that only the relay has the late damage.
func TestRecoveryUndoesATheft(t *testing.T) {
	t.Parallel()
	outputDirectory := t.ArtifactDir()
	plan := runCluster(t, "", "generate", "theft", "--seed", "1", "--peers", "6", "--duration", "10")
	runCluster(t, plan, "run", "-", "--output", outputDirectory)
	recorded, err := os.ReadFile(filepath.Join(outputDirectory, historyFileName))
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{`"kind":"damage"`, `"kind":"inspect"`, `"conflict_paths":`, `"kind":"list_members"`} {
		if !strings.Contains(string(recorded), expected) {
			t.Errorf("expected %s in the history", expected)
		}
	}
}
