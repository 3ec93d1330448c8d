//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startGuestDrive returns the drive of a guest with write access, and a function that changes that.
func startGuestDrive(t *testing.T) (d *testDrive, owner *apitest.Server, setRole func(catalog.Role)) {
	t.Parallel()
	mesh := peertest.NewMesh(t, 1)
	guest, project := mesh.AddNode(mesh.Nodes[0], peer.InviteOptions{MemberName: "guest", IsGuest: true}), mesh.CreateProject("film", mesh.Nodes[0])
	owner = apitest.StartServer(t, mesh.Nodes[0])
	setRole = func(role catalog.Role) {
		_, err := owner.Node.SetGrant(t.Context(), catalog.Grant{ProjectName: "film", MemberName: "guest", Role: role}, func(catalog.Project, []catalog.Device) error { return nil })
		testutil.RequireNoError(t, err)
		testutil.WaitUntil(t, func() error {
			if actual := guest.Catalog().GetRole(guest.DeviceID(), project); actual != role {
				return fmt.Errorf("expected the role %v, actual %v", role, actual)
			}
			return nil
		})
	}
	setRole(catalog.RoleWrite)
	d = mountDrive(t, apitest.StartServer(t, guest))
	_, err := d.Subscribe(t.Context(), apitype.SubscriptionRequest{Mode: apitype.ModeKeep, All: true})
	testutil.RequireNoError(t, err)
	return d, owner, setRole
}

func TestReaderChangesNothingAndReadsDatabases(t *testing.T) {
	d, owner, setRole := startGuestDrive(t)
	setRole(catalog.RoleRead)
	database := filepath.Join(t.TempDir(), "takes.db")
	testutil.RunProgram(t, "sqlite3", database, "pragma journal_mode = wal; create table takes(data); insert into takes values (1);")
	content, err := os.ReadFile(database)
	testutil.RequireNoError(t, err)
	owner.ImportFiles("film", "takes.db", string(content), "day/cut", "first")
	d.waitForLocal("day/cut", "first")
	path := d.getPath("day/cut")
	for _, actual := range []error{
		os.WriteFile(path, nil, 0o644), os.WriteFile(path+".tmp", nil, 0o644), os.Truncate(path, 1), os.Chmod(path, 0o755), os.Remove(path),
		os.Rename(path, path+"2"), os.Mkdir(path+"2", 0o755), os.Symlink("cut", path+"2"), os.Rename(d.getPath("day"), d.getPath("night")),
	} {
		testutil.RequireErrorIs(t, syscall.EROFS, actual)
	}
	testutil.RequireEqual(t, "1\n", d.runScript("sqlite3 takes.db 'select count(*) from takes'"))
	d.waitForLocal("day/cut", "first")
	testutil.WaitUntil(t, func() error {
		return d.Node.Retention().CheckPublished(d.Node.Catalog().ListSubscribedProjects()[0].ID)
	})
}

func TestUnpublishedWorkOutlastsTheLossOfWriteAccess(t *testing.T) {
	d, owner, setRole := startGuestDrive(t)
	owner.ImportFiles("film", "kept", "first", "discarded", "first")
	var files []*os.File
	for _, name := range []string{"kept", "discarded"} {
		d.waitForLocal(name, "first")
		file := d.openLocal(name, os.O_WRONLY|os.O_TRUNC)
		writeAt(t, file, "second", 0)
		testutil.RequireNoError(t, file.Sync())
		files = append(files, file)
	}
	setRole(catalog.RoleRead)
	testutil.RequireNoError(t, errors.Join(files[0].Close(), files[1].Close()))
	testutil.WaitUntil(t, func() error {
		if status, err := d.GetStatus(t.Context()); strings.Count(strings.Join(status.Warnings, "\n"), "on the drive is not published") != 2 {
			return fmt.Errorf("expected two warnings, actual %q, error %w", status.Warnings, err)
		}
		return nil
	})
	_, err := d.DiscardProject(t.Context(), "film")
	testutil.RequireErrorText(t, "unpublished file", err)
	testutil.RequireNoError(t, os.Remove(d.getPath("discarded")))
	d.waitForLocal("discarded", "first")
	d.waitForLocal("kept", "second")
	setRole(catalog.RoleWrite)
	waitForPublished(t, owner, "kept", "second")
	testutil.RequireEqual(t, 1, countVersions(t, owner, "discarded"))
}
