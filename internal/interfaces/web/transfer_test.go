package web_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func writeLocalFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

// dropFiles drags local files and directories onto the page, as from a file manager.
func (p *tab) dropFiles(paths ...string) {
	data := &input.DragData{Items: []*input.DragDataItem{}, Files: paths, DragOperationsMask: 1}
	for _, step := range []input.DispatchDragEventType{input.DispatchDragEventTypeDragEnter, input.DispatchDragEventTypeDragOver, input.DispatchDragEventTypeDrop} {
		if step == input.DispatchDragEventTypeDrop {
			p.checkView("drag")
			// Like a refresh, this changes the element under the pointer just before the drop.
			p.evaluateScript(`() => {
				const element = document.elementFromPoint(300, 400).closest('#view');
				element?.toggleAttribute('inert');
				addEventListener('drop', () => element?.toggleAttribute('inert'), { once: true });
			}`)
		}
		_, err := chromedp.Call(p.ctx, input.DispatchDragEvent, input.DispatchDragEventParams{Type: step, X: 300, Y: 400, Data: data})
		testutil.RequireNoError(p.t, err)
	}
}

// limitUploadRate takes bytes per second, or -1 for no limit.
func (p *tab) limitUploadRate(rate float64) {
	_, err := chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
		MatchedNetworkConditions: []*network.Conditions{{UploadThroughput: rate, DownloadThroughput: -1}},
	})
	testutil.RequireNoError(p.t, err)
}

func TestDroppedFilesAndDirectoriesAreUploadedAndDownloaded(t *testing.T) {
	servers, directory := startPeers(t, 2), t.TempDir()
	expected := map[string]string{markup + ".bin": apitest.GenerateContent(1, 300_000), "card/empty.txt": ""}
	// This exceeds one result of readEntries and one batch, and the PAX records' lengths pass from 2 digits to 3.
	for index := range 120 {
		expected["card/clips/é"+strings.Repeat("x", index)] = fmt.Sprint("clip ", index)
	}
	for name, content := range expected {
		writeLocalFile(t, directory, name, content)
	}
	modTime := time.Date(2024, 5, 6, 7, 8, 9, 0, time.UTC)
	testutil.RequireNoError(t, os.Chtimes(filepath.Join(directory, "card/empty.txt"), modTime, modTime))
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(directory, "card/unused"), 0o755))

	page := openPage(t, servers[0], "film")
	page.dropFiles(filepath.Join(directory, "card"), filepath.Join(directory, markup+".bin"))
	page.waitForText("#uploads", "122 files saved on this device")
	page.waitForEntries("card", markup+".bin")
	servers[1].SyncProjects()
	for name, content := range expected {
		testutil.RequireEqual(t, content, servers[1].ReadFile("film/"+name))
	}
	testutil.RequireEqual(t, []string{"clips", "empty.txt", "unused"}, listNames(t, servers[1], "film/card"))
	testutil.RequireEqual(t, modTime, getEntry(t, servers[1], "film/card/empty.txt").ModTime)
	// A malformed batch would be sent again as single files, each with a claim of its own.
	project, err := servers[1].GetProject(t.Context(), "film")
	if err != nil || project.ClaimCount > 10 {
		t.Fatalf("expected at most 10 claims, actual %d with error %v", project.ClaimCount, err)
	}

	page.activateControls(markup+".bin", "Download")
	testutil.RequireEqual(t, expected[markup+".bin"], page.takeDownload(".bin"))
	page.activateControls("Details of card", "Download")
	testutil.RequireContains(t, page.takeDownload(".tar"), "clips/éxxx", "clip 119")
}

func TestUploadAsksBeforeReplacingAndCanBeCanceledAndRetried(t *testing.T) {
	server, content := startPeers(t, 1)[0], apitest.GenerateContent(2, 4_000_000)
	server.WriteFile("film/clip.bin", "original")
	page := openPage(t, server, "film", "Check copies")
	page.limitUploadRate(20_000)
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[multiple]"), []string{writeLocalFile(t, t.TempDir(), "clip.bin", content)}))
	page.waitForText("dialog", "1 name is already in use", "clip.bin")
	page.activateControls("Replace")
	page.waitForText("#uploads", "Uploading 1 file", "kB of 4 MB")
	page.waitForText("#details", "Do not erase", "the upload is not finished")
	page.checkView("upload")
	page.activateControls("Cancel upload")
	page.waitForText("#uploads", "1 file not uploaded", "canceled")
	testutil.RequireEqual(t, "original", server.ReadFile("film/clip.bin"))
	page.limitUploadRate(-1)
	page.activateControls("Try again")
	page.waitForText("#uploads", "1 file saved")
	testutil.RequireEqual(t, content, server.ReadFile("film/clip.bin"))
}

func TestRefusedFileOfAChosenDirectoryKeepsItUnsafeToErase(t *testing.T) {
	server, directory := startPeers(t, 1)[0], t.TempDir()
	writeLocalFile(t, directory, "card/accepted", "accepted")
	writeLocalFile(t, directory, "card/refused", "a file cannot replace a directory")
	server.WriteFile("film/card/refused/child", "child")
	page := openPage(t, server, "film")
	page.runActions(chromedp.SetUploadFiles(chromedp.CSS("input[webkitdirectory]"), []string{filepath.Join(directory, "card")}))
	page.activateControls("Upload anyway")
	page.waitForText("#uploads", "1 file not uploaded", "refused", "folder")
	testutil.RequireEqual(t, "accepted", server.ReadFile("film/card/accepted"))
	page.activateControls("Close", "Details of card")
	page.waitForText("#details", "Do not erase", "1 of 2 files saved")
}

func generateMedia(t *testing.T, name, arguments string) string {
	path := filepath.Join(t.TempDir(), name)
	if output, err := exec.CommandContext(t.Context(), testutil.FindProgram(t, "ffmpeg"), append(strings.Fields("-f lavfi -i "+arguments), path)...).CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v: %s", err, output)
	}
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func TestImageIsShownAndVideoSeeksAndPlays(t *testing.T) {
	server := startPeers(t, 1)[0]
	server.WriteFile("film/"+markup+".PNG", generateMedia(t, "still.png", "testsrc2=size=320x180 -frames:v 1"))
	server.WriteFile("film/clip.mov", generateMedia(t, "clip.mov", "testsrc2=size=320x180:rate=10:duration=60 -preset ultrafast -g 10 -pix_fmt yuv420p"))
	server.WriteFile("film/prores.mov", generateMedia(t, "prores.mov", "testsrc2=size=320x180:duration=1 -f lavfi -i sine=duration=1 -c:v prores -c:a aac"))
	server.WriteFile("film/invalid.mp4", "not a video")
	page := openPage(t, server, "film", markup+".PNG")
	page.waitForResult("320", `() => document.querySelector('.preview img')?.naturalWidth`)
	page.activateControls("invalid.mp4")
	page.waitForText(".preview", "The browser cannot show this file")

	page.activateControls("prores.mov")
	page.waitForText(".preview", "The browser cannot show")
	page.checkView("codec")

	page.activateControls("clip.mov")
	page.waitForResult("60", `() => document.querySelector('video').seekable.end(0)`)
	page.evaluateScript(`() => Object.assign(document.querySelector('video'), { currentTime: 45, muted: true }).play()`)
	page.submitText("#details [name=tag]", "select") // It must not restart the video.
	page.waitForText(".tags", "select")
	page.waitForResult("45,true", `() => [document.querySelector('video').played.start(0), document.querySelector('video').currentTime > 45.2]`)
	page.checkView("video")
	page.waitForResult("0", `() => document.querySelector('video').clientHeight - document.querySelector('.preview').clientHeight`)
}

func TestUploadPanelLeavesEveryControlReachable(t *testing.T) {
	server := startPeers(t, 1)[0]
	for index := range 30 {
		server.WriteFile(fmt.Sprint("film/take ", index), "clip")
	}
	page := openPage(t, server, "film")
	page.waitForText("#view", "take 29")
	page.dropFiles(writeLocalFile(t, t.TempDir(), "z", "last"))
	page.waitForText("#uploads", "1 of 1 file")
	page.runActions(chromedp.EmulateViewport(1280, 800))
	page.waitForResult("31", `() => [...document.querySelectorAll('#view td.controls a')].filter((control) => {
		control.scrollIntoView({ block: 'start', behavior: 'instant' });
		const { x, y, width, height } = control.getBoundingClientRect();
		return !document.elementFromPoint(x + width / 2, y + height / 2).closest('#uploads');
	}).length`)
}
