package service_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/service"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestRefusedReinstallKeepsTheService(t *testing.T) {
	mockDirectory := t.TempDir()
	testutil.RequireNoError(t, os.Symlink(testutil.FindProgram(t, "true"), filepath.Join(mockDirectory, "systemctl")))
	t.Setenv("PATH", mockDirectory)
	t.Setenv("XDG_CONFIG_HOME", mockDirectory)
	directory := apitest.StartServer(t, peertest.NewMesh(t, 1).Nodes[0]).Node.Directory()
	registration, err := service.New(directory, "")
	testutil.RequireNoError(t, err)
	for _, expected := range []bool{false, true} {
		testutil.RequireErrorText(t, "already running", registration.Reinstall(t.Context(), directory))
		testutil.RequireIdentical(t, "IsInstalled", expected, registration.IsInstalled())
		testutil.RequireNoError(t, registration.Install(t.Context()))
	}
}

func TestServiceIsFoundThroughAnotherSpellingOfItsDirectory(t *testing.T) {
	mockDirectory := t.TempDir()
	testutil.RequireNoError(t, os.Symlink(testutil.FindProgram(t, "true"), filepath.Join(mockDirectory, "systemctl")))
	t.Setenv("PATH", mockDirectory)
	t.Setenv("XDG_CONFIG_HOME", mockDirectory)
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), `100% "$link"`)
	testutil.RequireNoError(t, os.Symlink(directory, link))
	newService := func(path string) *service.Service {
		registration, err := service.New(path, "")
		testutil.RequireNoError(t, err)
		return registration
	}
	for installedPath, otherPath := range map[string]string{directory: link, link: directory} {
		testutil.RequireNoError(t, newService(installedPath).Install(t.Context()))
		testutil.RequireIdentical(t, "IsInstalled for an unrelated directory", false, newService(t.TempDir()).IsInstalled())
		testutil.RequireNoError(t, newService(otherPath).Uninstall(t.Context()))
		testutil.RequireIdentical(t, "IsInstalled", false, newService(installedPath).IsInstalled())
	}
}
