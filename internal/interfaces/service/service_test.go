//go:build unix

package service

import (
	"bytes"
	"encoding/xml"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const specialName = `R&D <"é"> it's 100%h %PATH% ${HOME} $(Arg0) \n;`

func TestSystemdUnitKeepsPaths(t *testing.T) {
	testutil.RequireContains(t, string(FormatSystemdUnit("/opt/a b/pmesh", "/"+specialName)),
		"\n"+`ExecStart="/opt/a b/pmesh" "/R&D <\"é\"> it's 100%%h %%PATH%% $${HOME} $$(Arg0) \\n;"`+"\n")
}

func TestSystemdAcceptsUnit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("systemd runs only on Linux")
	}
	for _, name := range []string{"R&D 100%h", specialName} {
		executable, unitPath := filepath.Join(t.TempDir(), name), filepath.Join(t.TempDir(), "pmesh.service")
		testutil.RequireNoError(t, os.WriteFile(executable, nil, 0o700))
		testutil.RequireNoError(t, os.WriteFile(unitPath, FormatSystemdUnit(executable, "serve", "--dir", "/"+specialName), 0o644))
		t.Setenv("XDG_RUNTIME_DIR", t.TempDir())
		testutil.RunProgram(t, "systemd-analyze", "--user", "verify", unitPath)
	}
}

func TestLaunchdAgentKeepsPaths(t *testing.T) {
	peer := target{name: "pmesh", executable: "/" + specialName + "/pmesh", directory: "/" + specialName}
	agent, err := newLaunchdService(peer)
	testutil.RequireNoError(t, err)
	var actual struct {
		Arguments []string `xml:"dict>array>string"`
	}
	testutil.RequireNoError(t, xml.Unmarshal(agent.definition, &actual))
	testutil.RequireEqual(t, []string{peer.executable, "serve", "--dir", peer.directory}, actual.Arguments)
}

func TestScheduledTaskKeepsPaths(t *testing.T) {
	peer := target{name: "pmesh", executable: `C:\R&D é 100%\pmesh.exe`, directory: filepath.Join(t.TempDir(), specialName)}
	testutil.RequireNoError(t, os.Mkdir(peer.directory, 0o700))
	task, err := newScheduledTask(peer)
	testutil.RequireNoError(t, err)
	decoder := xml.NewDecoder(unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().Reader(bytes.NewReader(task.definition)))
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	var actual struct {
		Command   string `xml:"Actions>Exec>Command"`
		Arguments string `xml:"Actions>Exec>Arguments"`
	}
	testutil.RequireNoError(t, decoder.Decode(&actual))
	testutil.RequireEqual(t, `"`+peer.executable+`"`, actual.Command)
	directory, log, err := EnterScheduledTask(strings.TrimPrefix(actual.Arguments, "service run "))
	testutil.RequireNoError(t, err)
	defer log.Close()
	testutil.RequireEqual(t, peer.directory, directory)

	_, err = newScheduledTask(target{executable: `C:\%PATH%\pmesh.exe`})
	testutil.RequireEqual(t, errcode.Invalid, errcode.Classify(err))
}

func TestEachDefinitionNamesItsDirectory(t *testing.T) {
	peer := target{name: "pmesh", executable: "/bin/pmesh", directory: "/" + specialName}
	for _, newService := range []func(target) (*Service, error){newSystemdService, newLaunchdService, newScheduledTask} {
		described, err := newService(peer)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, peer.directory, described.parseDirectory(described.definition))
	}
}

func TestEachDirectoryHasOneName(t *testing.T) {
	selectName := func(directory string) string {
		peer, err := newTarget("/bin/pmesh", directory, "/default")
		testutil.RequireNoError(t, err)
		return peer.name
	}
	testutil.RequireEqual(t, "pmesh", selectName("/default/"))
	testutil.RequireEqual(t, selectName("/first"), selectName("/second/../first"))
	testutil.RequireEqual(t, false, selectName("/first") == selectName("/second"))
	_, err := newTarget("/bin/pmesh", "/first\nsecond", "/default")
	testutil.RequireEqual(t, errcode.Invalid, errcode.Classify(err))
}

func TestDefinitionExistsOnlyWhileLoaded(t *testing.T) {
	testutil.FindProgram(t, "sh")
	loadedPath := filepath.Join(t.TempDir(), "loaded")
	service := Service{
		DefinitionPath: filepath.Join(t.TempDir(), "units", "pmesh"),
		loadSteps:      []step{newStep("sh", "-c", "echo refused >&2; exit 1")},
		unloadSteps:    []step{{command: []string{"false"}, mayFail: true}, newStep("rm", loadedPath)},
		probe:          []string{"test", "-e", loadedPath},
	}
	testutil.RequireContains(t, service.Install(t.Context()).Error(), ": refused (")
	testutil.RequireEqual(t, false, service.IsInstalled())

	service.loadSteps = []step{newStep("cp", service.DefinitionPath, loadedPath)}
	testutil.RequireNoError(t, service.Install(t.Context()))
	testutil.RequireEqual(t, true, service.IsInstalled())
	for range 2 {
		testutil.RequireNoError(t, service.Uninstall(t.Context()))
		testutil.RequireEqual(t, false, service.IsInstalled())
	}
	_, err := os.Stat(loadedPath)
	testutil.RequireEqual(t, true, os.IsNotExist(err))
}
