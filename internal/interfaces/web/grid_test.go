package web_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestGridShowsClipsAndSequencesWithTheirProperties(t *testing.T) {
	server, directory := startPeers(t, 1)[0], t.TempDir()
	generateMedia := func(name string, options ...string) string {
		path := filepath.Join(directory, name)
		testutil.RunProgram(t, "ffmpeg", append(append([]string{"-v", "error", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=25"}, options...), path)...)
		data, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		return string(data)
	}
	server.WriteFile("film/"+markup+".mov", generateMedia("take.mov", "-t", "2", "-c:v", "prores", "-timecode", "10:00:00:05"))
	frame := generateMedia("frame.dpx", "-frames:v", "1")
	for index := range 3 {
		server.WriteFile(fmt.Sprintf("film/plate.%04d.dpx", index), frame)
		server.WriteFile(fmt.Sprintf("film/render/shot.%04d.dpx", index), frame)
	}
	server.WriteFile("film/notes.txt", "call sheet")

	page := openPage(t, server, "film", "Thumbnails")
	page.waitForText(".tiles", "0:02 · prores · 320×180 · TC 10:00:00:05", "3 frames, to plate.0002.dpx", "3 files · dpx")
	page.waitForResult("4,3", `() => ['.tile', '.tile canvas'].map((selector) => document.querySelectorAll(selector).length)`)
	page.checkView("grid")
	page.activateControls("notes.txt")
	page.waitForText(".preview", "call sheet")
	page.activateControls("List")
	page.waitForText("#view table", "plate.0001.dpx")
}
