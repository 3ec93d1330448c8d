//go:build unix

package cli_test

import (
	"path/filepath"
	"testing"
)

func TestPutOfAMemberWaitsForTheCopiesOfItsBundle(t *testing.T) {
	runner := startRunners(t, 1)[0]
	source := createLibrary(t, map[string]string{"event": "1"})
	runner.requireSuccess("put", source, libraryPath)
	for range 2 {
		runner.requireSuccess("put", filepath.Join(source, "event"), libraryPath+"/clip", "--copies", "1")
	}
}
