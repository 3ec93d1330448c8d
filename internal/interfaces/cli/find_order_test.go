//go:build unix

package cli_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
)

func TestFindRanksAllProjectsBeforeItsLimit(t *testing.T) {
	t.Parallel()
	runner := newRunner(t, apitest.StartMesh(t, 1)[0])
	runner.requireSuccess("project", "create", "zoo")
	runner.putText("film/take 10.mov", "a")
	runner.putText("film/take 9.mov", "abc")
	runner.putText("zoo/take.mov", "ab")
	runner.requireOutput("zoo/take.mov\n", "find", "--text", "take", "--limit", "1")
	runner.requireOutput("film/take 9.mov\nfilm/take 10.mov\n", "find", "film", "--sort", "name")
	runner.requireOutput("film/take 9.mov\nzoo/take.mov\n", "find", "--sort", "size", "--descending", "--limit", "2")
	runner.requireNotices(1, []string{"descending needs the sort"}, "find", "--descending")
	runner.requireNotices(1, []string{"is not relevance, name, size or mtime"}, "find", "--sort", "date")
}
