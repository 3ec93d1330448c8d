package cli_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startMembers returns the administrator's runner, and then one for each invite.
func startMembers(t *testing.T, invites ...peer.InviteOptions) (runners []commandRunner) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	for _, invite := range invites {
		mesh.AddNode(mesh.Nodes[0], invite)
	}
	for _, node := range mesh.Nodes {
		runners = append(runners, newRunner(t, apitest.StartServer(t, node)))
	}
	return runners
}

func (r commandRunner) putText(remotePath, text string) {
	r.t.Helper()
	r.stdin = text
	r.requireSuccess("put", "-", remotePath)
}

// waitForOutput waits until a command prints expected, among other text, and succeeds.
func (r commandRunner) waitForOutput(expected string, arguments ...string) {
	r.t.Helper()
	testutil.WaitUntil(r.t, func() error {
		if exitCode, stdout, stderr := r.runCommand(arguments...); exitCode != 0 || !strings.Contains(stdout, expected) {
			return fmt.Errorf("%q: expected %.80q, actual %.400q and %q", arguments, expected, stdout, stderr)
		}
		return nil
	})
}

func (r commandRunner) waitForRole(project string, expected apitype.Role) {
	r.t.Helper()
	testutil.WaitUntil(r.t, func() error {
		projects := decodeResult[apitype.ProjectList](r, "project", "list").Projects
		if !slices.ContainsFunc(projects, func(p apitype.Project) bool { return p.Name == project && p.Role == expected }) {
			return fmt.Errorf("expected the role %s in %s, actual %+v", expected, project, projects)
		}
		return nil
	})
}

// requireNoMarker fails if a file of the peer directory contains marker.
func (r commandRunner) requireNoMarker(marker string) {
	r.t.Helper()
	r.server.Stop()
	testutil.RequireNoError(r.t, filepath.WalkDir(r.directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(marker)) {
			return fmt.Errorf("%s contains the marker", path)
		}
		return err
	}))
}

func TestPrivateProjectReachesOnlyTheMembersWithAGrant(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "mia"}, peer.InviteOptions{MemberName: "sam"}, peer.InviteOptions{MemberName: "gil", IsGuest: true})
	admin, mia, server, guest := runners[0], runners[1], runners[2], runners[3]
	server.requireSuccess("project", "keep", "--all")
	server.requireSuccess("pool", "join", "--capacity", "1GB")
	guest.requireSuccess("project", "keep", "--all")
	mia.requireFailure(1, "not an administrator", "project", "create", "sources", "--private")
	admin.requireSuccess("project", "create", "sources", "--private")
	admin.requireSuccess("project", "create", "sources", "--private")
	const marker = "7f3a-confidential-91c4"
	clip := apitest.GenerateContent(1, 200<<10) + marker + apitest.GenerateContent(2, 200<<10)
	admin.putText("sources/"+marker+".mov", clip)

	for _, excluded := range runners[1:] {
		excluded.waitForRole("sources", apitype.RoleNone)
		for _, command := range [][]string{{"ls"}, {"project", "keep"}, {"project", "create"}} {
			excluded.requireFailure(1, `has no read access to project "sources": an administrator (`, append(command, "sources")...)
		}
	}
	admin.requireSuccess("project", "grant", "sources", "mia")
	mia.waitForRole("sources", apitype.RoleWrite)
	mia.requireSuccess("project", "keep", "sources")
	mia.waitForOutput(clip, "cat", "sources/"+marker+".mov")
	mia.putText("sources/notes", marker)
	admin.waitForOutput(marker, "cat", "sources/notes")
	access := decodeResult[apitype.ProjectAccess](admin, "project", "access", "sources")
	testutil.RequireEqual(t, true, access.Private && len(access.Members) == 2)

	admin.requireSuccess("project", "create", "film")
	admin.requireFailure(1, "exists and is open", "project", "create", "film", "--private")
	admin.putText("film/script", "open")
	server.waitForOutput("open", "cat", "film/script")
	guest.waitForRole("film", apitype.RoleNone)
	guest.requireFailure(1, "no read access", "cat", "film/script")
	guest.requireFailure(1, "is a guest", "invite")
	guest.requireFailure(1, "is a guest", "project", "create", "own")
	admin.requireSuccess("project", "grant", "film", "gil", "--read-only")
	guest.waitForOutput("open", "cat", "film/script")
	for _, command := range [][]string{{"put", "-"}, {"rm"}, {"lock"}} {
		guest.requireFailure(1, "no write access", append(command, "film/script")...)
	}
	server.requireNoMarker(marker)
	guest.requireNoMarker(marker)
}

func TestEndOfAccessKeepsOldFilesAndWithholdsNewOnes(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "mia"})
	admin, mia := runners[0], runners[1]
	admin.requireSuccess("project", "create", "film")
	mia.requireSuccess("project", "keep", "film")
	admin.putText("film/old", "old")
	mia.waitForOutput("old", "cat", "film/old")
	admin.requireFailure(1, "is open", "project", "revoke", "film", "mia")
	testutil.RequireContains(t, admin.requireSuccess("project", "set", "film", "--private"), "lost access")
	const marker = "written-after-the-end-5d1e"
	admin.putText("film/"+marker, marker)

	mia.waitForOutput(`project "film" does not sync`, "status")
	mia = newRunner(t, mia.server.Restart())
	mia.waitForOutput("old", "cat", "film/old")
	mia.requireFailure(1, "no write access", "rm", "film/old")
	mia.waitForOutput("peer0", "copies", "film/old", "--minimum", "2")
	testutil.RequireEqual(t, 1, decodeResult[apitype.ProjectList](admin, "project", "list").Projects[0].KeeperCount)
	mia.requireNoMarker(marker)

	mia = newRunner(t, mia.server.Restart())
	admin.requireSuccess("project", "set", "film", "--private=false")
	mia.waitForOutput(marker, "cat", "film/"+marker)
}

func TestDeviceWithoutAccessStillServesWhatOnlyItHolds(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "mia"})
	admin, mia := runners[0], runners[1]
	mia.requireSuccess("project", "create", "film")
	clip := apitest.GenerateContent(1, 5<<20)
	mia.putText("film/clip.mov", clip)
	admin.requireSuccess("project", "follow", "film")
	admin.waitForOutput("clip.mov", "ls", "film")
	exitCode, stdout, _ := admin.runCommand("project", "set", "film", "--private")
	testutil.RequireEqual(t, true, exitCode != 0)
	testutil.RequireContains(t, stdout, "clip.mov")
	mia.waitForRole("film", apitype.RoleWrite)

	admin.requireSuccess("project", "set", "film", "--private", "--yes")
	mia.waitForRole("film", apitype.RoleNone)
	admin.waitForOutput(clip, "cat", "film/clip.mov")
}

func TestUnsentWorkOfADemotedWriterStaysOnItsDevice(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "mia"})
	admin, mia := runners[0], runners[1]
	admin.requireSuccess("project", "create", "film")
	mia.requireSuccess("project", "keep", "film")
	mia.putText("film/sent", "sent")
	admin.waitForOutput("sent", "cat", "film/sent")
	mia.requireSuccess("pause")
	mia.putText("film/unsent", "unsent")
	admin.requireSuccess("project", "grant", "film", "mia", "--read-only")
	mia.requireSuccess("resume")

	mia.waitForOutput("this device has unsent changes", "status")
	mia.requireOutput("unsent", "cat", "film/unsent")
	_, unconfirmed, _ := mia.runCommand("copies", "film", "--minimum", "2")
	testutil.RequireEqual(t, true, strings.Contains(unconfirmed, "film/unsent") && !strings.Contains(unconfirmed, "film/sent"))
	admin.requireFailure(3, "does not exist", "cat", "film/unsent")
	admin.requireOutput("sent", "cat", "film/sent")
	admin.requireSuccess("project", "grant", "film", "mia")
	admin.waitForOutput("unsent", "cat", "film/unsent")
}

func TestReaderWithoutUnsentWorkKeepsReceiving(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "mia"})
	admin, mia := runners[0], runners[1]
	mia.requireSuccess("project", "create", "film")
	mia.putText("film/own", "own")
	admin.requireSuccess("project", "keep", "film")
	admin.waitForOutput("own", "cat", "film/own")
	admin.requireSuccess("project", "grant", "film", "mia", "--read-only")
	admin.putText("film/new", "new")
	mia.waitForOutput("new", "cat", "film/new")
	testutil.RequireEqual(t, 0, len(decodeResult[apitype.Status](mia, "status").Warnings))
}

func TestGrantEndsByTheClockOfTheServingDevice(t *testing.T) {
	runners := startMembers(t, peer.InviteOptions{MemberName: "gil", IsGuest: true})
	admin, guest := runners[0], runners[1]
	admin.requireSuccess("project", "create", "film")
	admin.requireFailure(1, "not in the future", "project", "grant", "film", "gil", "--until", "2020-01-01")
	admin.requireSuccess("project", "grant", "film", "gil", "--until", "2h")
	guest.waitForRole("film", apitype.RoleWrite)
	guest.requireSuccess("project", "keep", "film")
	guest.putText("film/grade", "grade")
	admin.waitForOutput("grade", "cat", "film/grade")

	admin.server.Node.Options.ClockOffset = 3 * time.Hour
	admin = newRunner(t, admin.server.Restart())
	const marker = "written-after-the-expiry-0b7c"
	admin.putText("film/"+marker, marker)
	admin.requireSuccess("project", "create", "later")
	guest.waitForRole("later", apitype.RoleNone) // The two devices have synced since the save.
	testutil.RequireContains(t, admin.requireSuccess("project", "access", "film"), "none")
	guest.requireNoMarker(marker)
}

func TestLockHasNoEffectWhileItsHolderCannotWrite(t *testing.T) {
	for name, restriction := range map[string][]string{"no access": {"revoke", "film", "mia", "--yes"}, "reader": {"grant", "film", "mia", "--read-only"}} {
		t.Run(name, func(t *testing.T) {
			runners := startMembers(t, peer.InviteOptions{MemberName: "mia"})
			admin, mia := runners[0], runners[1]
			admin.requireSuccess("project", "create", "film", "--private")
			admin.putText("film/cut", "first")
			admin.requireSuccess("project", "grant", "film", "mia")
			mia.waitForRole("film", apitype.RoleWrite)
			mia.requireSuccess("project", "keep", "film")
			mia.waitForOutput("first", "cat", "film/cut")
			mia.waitForOutput("Locked", "lock", "film/cut")
			admin.waitForOutput("film/cut", "locks")

			admin.requireSuccess(append([]string{"project"}, restriction...)...)
			admin.requireOutput("", "locks")
			admin.putText("film/cut", "second")
			admin.requireOutput("second", "cat", "film/cut")
		})
	}
}
