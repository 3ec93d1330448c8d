package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Each answer must be right whoever gives it. The test repeats with new projects until a catch-up has lasted long enough.
func TestForwardedAnswersAreLabelled(t *testing.T) {
	const notice = "another subscriber has answered"
	runners := startRunners(t, 2)
	keeper, follower := runners[0], runners[1]
	files := []string{"script", "text"}
	for index := range 8000 {
		files = append(files, fmt.Sprint("frames/", index), "")
	}
	commands := map[string]func(project string) (isForwarded bool){
		"cat": func(project string) bool {
			exitCode, stdout, stderr := follower.runCommand("cat", project+"/script", "--wait", "1m")
			testutil.RequireEqual(t, 0, exitCode)
			testutil.RequireEqual(t, "text", stdout)
			return strings.Contains(stderr, notice)
		},
		"stat": func(project string) bool {
			exitCode, stdout, stderr := follower.runCommand("stat", project+"/script", "--json")
			testutil.RequireEqual(t, strings.Contains(stderr, notice), strings.Contains(stdout, `"answered_by"`))
			return exitCode == 0 && strings.Contains(stderr, notice)
		},
	}
	for name, isForwarded := range commands {
		for index, isDone := 0, false; !isDone; index++ {
			if index == 10 {
				t.Fatalf("expected a forwarded answer to %s, actual none in %d projects", name, index)
			}
			project := fmt.Sprint(name, index)
			keeper.requireSuccess("project", "create", project)
			keeper.server.ImportFiles(project, files...)
			follower.server.SyncProjects()
			_, err := follower.server.Subscribe(t.Context(), apitype.SubscriptionRequest{Projects: []string{project}, Mode: apitype.ModeFollow})
			testutil.RequireNoError(t, err)
			isDone = isForwarded(project)
		}
	}
}
