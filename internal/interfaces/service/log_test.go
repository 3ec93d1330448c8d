package service

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLogIsBoundedAndKeepsItsLatestLines(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, LogFileName)
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	testutil.RequireNoError(t, err)
	defer file.Close()
	writer := NewLogWriter(directory, file)
	const lineSize, lineCount = 1024, 3 * maxLogSize / 1024
	formatLine := func(index int) string { return fmt.Sprintf("%0*d\n", lineSize-1, index) }
	for index := range lineCount + 1000 {
		_, err := writer.Write([]byte(formatLine(index)))
		testutil.RequireNoError(t, err)
	}
	previous, err := os.ReadFile(path + ".1")
	testutil.RequireNoError(t, err)
	current, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	if len(previous) != maxLogSize || len(current) > maxLogSize+logCheckInterval {
		t.Fatalf("expected about %d bytes in each file at most, actual %d and %d", maxLogSize, len(previous), len(current))
	}
	retained := string(previous) + string(current)
	for offset := 0; offset < len(retained); offset += lineSize {
		testutil.RequireEqual(t, formatLine(lineCount+1000-(len(retained)-offset)/lineSize), retained[offset:offset+lineSize])
	}
}
