package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	exitNotFound, exitCatchingUp = 3, 4
	forwardingNotice             = "another subscriber has answered"
)

// startKeeperAndMember returns a keeper of the project "archive", and a device of the member "marta" without a subscription.
func startKeeperAndMember(t *testing.T, createFlags ...string) (keeper, member commandRunner) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	keeper = newRunner(t, apitest.StartServer(t, mesh.Nodes[0]))
	keeper.requireSuccess(append([]string{"project", "create", "archive"}, createFlags...)...)
	return keeper, newRunner(t, apitest.StartServer(t, mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "marta"})))
}

func (r commandRunner) followWithStalledCatchUp() commandRunner {
	return newRunner(r.t, r.server.FollowWithStalledCatchUp("archive"))
}

// requireForwardedOutput repeats the command while it is refused, because a busy machine can exceed a request's wait.
func (r commandRunner) requireForwardedOutput(expected string, arguments ...string) {
	r.t.Helper()
	stdout, stderr := r.runUntilAnswered(0, arguments...)
	testutil.RequireEqual(r.t, expected, stdout)
	testutil.RequireContains(r.t, stderr, forwardingNotice)
}

func (r commandRunner) runUntilAnswered(expectedCode int, arguments ...string) (stdout, stderr string) {
	r.t.Helper()
	var exitCode int
	testutil.WaitUntil(r.t, func() error {
		if exitCode, stdout, stderr = r.runCommand(arguments...); exitCode == exitCatchingUp {
			return apitype.CodeCatchingUp
		}
		return nil
	})
	if exitCode != expectedCode {
		r.t.Fatalf("%q: expected exit code %d, actual %d with %q", arguments, expectedCode, exitCode, stderr)
	}
	return stdout, stderr
}

func TestForwardedAnswersResolveMembersOfBundles(t *testing.T) {
	keeper, member := startKeeperAndMember(t)
	bundlePaths := []string{"archive/cut.fcpbundle", "archive/converted"}
	for _, bundlePath := range bundlePaths {
		keeper.server.ImportBundle(bundlePath, "index", "old", "removed", "old")
		keeper.server.ImportBundle(bundlePath, "index", "new", "media/clip", "frames")
	}
	follower := member.followWithStalledCatchUp()
	localPath := filepath.Join(t.TempDir(), "index")
	testutil.RequireNoError(t, os.WriteFile(localPath, []byte("edited"), 0o644))
	for _, bundlePath := range bundlePaths {
		follower.requireForwardedOutput("frames", "cat", bundlePath+"/media/clip")
		follower.requireForwardedOutput("index\nmedia/\n", "ls", bundlePath)
		follower.runUntilAnswered(exitNotFound, "cat", bundlePath+"/removed")
		// A version with only this member would replace the whole bundle.
		follower.requireFailure(exitCatchingUp, "catching up", "put", localPath, bundlePath+"/index")
		follower.requireForwardedOutput("new", "cat", bundlePath+"/index")
	}
}

func TestNewSubscriberReadsNoPurgedVersion(t *testing.T) {
	keeper, member := startKeeperAndMember(t)
	keeper.server.ImportFiles("archive/interviews", "early", "first secret", "late", "second secret", "public", "text")
	getEntry := func(name string) apitype.Entry {
		entry, err := keeper.server.GetEntry(t.Context(), "archive/interviews/"+name, client.ListOptions{})
		testutil.RequireNoError(t, err)
		return entry
	}
	early, late := getEntry("early"), getEntry("late")
	keeper.requireSuccess("purge", "archive/interviews/early", "--yes")
	follower := member.followWithStalledCatchUp()
	openContent := func(entry apitype.Entry) error {
		reader, err := follower.server.OpenContent(t.Context(), "archive", entry, client.ContentOptions{IdleTimeout: time.Minute})
		if err == nil {
			return reader.Close()
		}
		return err
	}
	var err error
	testutil.WaitUntil(t, func() error {
		if err = openContent(early); errors.Is(err, apitype.CodeCatchingUp) {
			return err
		}
		return nil
	})
	testutil.RequireErrorIs(t, apitype.CodeNotFound, err)
	follower.requireForwardedOutput("late\npublic\n", "ls", "archive/interviews")
	follower.requireForwardedOutput("second secret", "cat", "archive/interviews/late")

	keeper.requireSuccess("purge", "archive/interviews/late", "--yes")
	follower.requireForwardedOutput("public\n", "ls", "archive/interviews")
	follower.runUntilAnswered(exitNotFound, "cat", "archive/interviews/late")
	testutil.RequireErrorIs(t, apitype.CodeNotFound, openContent(late))
}

func TestForwardedAnswersOfAPrivateProjectEndWithTheAccess(t *testing.T) {
	keeper, member := startKeeperAndMember(t, "--private")
	keeper.server.ImportFiles("archive/sources", "read", "first", "unread", "second")
	keeper.requireSuccess("project", "grant", "archive", "marta", "--read-only")
	follower := member.followWithStalledCatchUp()
	follower.requireForwardedOutput("read\nunread\n", "ls", "archive/sources")
	follower.requireForwardedOutput("first", "cat", "archive/sources/read")

	keeper.requireSuccess("project", "revoke", "archive", "marta", "--yes")
	keeper.server.WriteFile("archive/sources/later", "third")
	for _, arguments := range [][]string{{"cat", "archive/sources/unread"}, {"stat", "archive/sources/later"}} {
		if exitCode, stdout, stderr := follower.runCommand(arguments...); exitCode == 0 || stdout != "" || strings.Contains(stderr, forwardingNotice) {
			t.Fatalf("%q: expected a refusal, actual exit code %d with %q and %q", arguments, exitCode, stdout, stderr)
		}
	}
}
