package cli_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestForwardedAnswersAreLabelled(t *testing.T) {
	keeper, member := startKeeperAndMember(t)
	files := []string{"script", "text"}
	for index := range 8000 {
		files = append(files, fmt.Sprint("frames/", index), "")
	}
	keeper.server.ImportFiles("archive", files...)
	follower := member.followWithStalledCatchUp()
	isStatForwarded := func() bool {
		stdout, stderr := follower.runUntilAnswered(0, "stat", "archive/script", "--json")
		testutil.RequireEqual(t, strings.Contains(stderr, forwardingNotice), strings.Contains(stdout, `"answered_by"`))
		return strings.Contains(stderr, forwardingNotice)
	}
	follower.requireForwardedOutput("text", "cat", "archive/script", "--wait", "1m")
	testutil.RequireEqual(t, true, isStatForwarded())

	// The restart lets the catch-up finish. Each answer must be right whoever gives it.
	follower = newRunner(t, follower.server.Restart())
	testutil.WaitUntil(t, func() error {
		exitCode, stdout, stderr := follower.runCommand("cat", "archive/script", "--wait", "1m")
		testutil.RequireEqual(t, 0, exitCode)
		testutil.RequireEqual(t, "text", stdout)
		if isStatForwarded() || strings.Contains(stderr, forwardingNotice) {
			return errors.New("expected the follower's own answers, actual forwarded ones")
		}
		return nil
	})
}
