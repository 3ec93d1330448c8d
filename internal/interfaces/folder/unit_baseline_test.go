//go:build linux

package folder_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// startEvictingTrio starts three keepers whose folders ignore "*.mov". The first is to evict, and the second to save.
func startEvictingTrio(t *testing.T) (laptop, server *device, devices []*device) {
	devices, _ = startDevices(t, linux, linux, linux)
	devices[0].WriteFile(".pmeshignore", "*.mov\n")
	syncDevices(devices...)
	return devices[0], devices[1], devices
}

func (d *device) evictPath(path string) {
	_, err := d.node.Retention().EvictPath(d.T.Context(), d.project, path)
	d.requireNoError(err)
}

// putMember saves a file through the API's view, which also writes into bundles.
func (d *device) putMember(path, content string) {
	view := bundleview.New(d.node.Namespace(), d.node.Content(), d.node.Retention())
	_, err := view.PutFile(d.T.Context(), d.project, path, strings.NewReader(content), namespace.PutOptions{})
	d.requireNoError(err)
}

func (d *device) readMember(path string) string {
	d.T.Helper()
	file, err := bundleview.New(d.node.Namespace(), d.node.Content(), d.node.Retention()).OpenFile(d.T.Context(), d.project, path, namespace.OpenOptions{})
	d.requireNoError(err)
	content, err := io.ReadAll(file)
	d.requireNoError(errors.Join(err, file.Close()))
	return string(content)
}

// removeBaselines leaves the cache directory as format 2 had it.
func (d *device) removeBaselines() {
	paths, _ := filepath.Glob(d.getPeerPath("*/*.cache/*.baselines"))
	for _, path := range paths {
		d.requireNoError(os.RemoveAll(path))
	}
}

func TestEvictedRepositoryReceivesTheNextCommit(t *testing.T) {
	for _, hasBaseline := range []bool{true, false} {
		t.Run(fmt.Sprint("baseline=", hasBaseline), func(t *testing.T) {
			laptop, server, devices := startEvictingTrio(t)
			server.WriteFile("script/act1", "0")
			server.runGit("init", "-q", "--template=")
			server.commitFile("act1", "1")
			syncDevices(devices...)
			laptop.evictPath("script")
			if !hasBaseline {
				laptop.removeBaselines()
			}
			laptop.runGit("status")
			commit := server.commitFile("act1", "22")
			syncDevices(devices...)
			testutil.RequireEqual(t, [][]string{{commit}, {commit}}, [][]string{server.listRepositoryHeads(), laptop.listRepositoryHeads()})
		})
	}
}

func TestSaveOfAnEvictedBundleKeepsItsIgnoredMembers(t *testing.T) {
	for _, layout := range []string{"bundle", "bundle without baseline", "plain directory"} {
		t.Run(layout, func(t *testing.T) {
			laptop, server, devices := startEvictingTrio(t)
			if layout == "plain directory" {
				server.putFile(library+"/timeline", "cut 1")
			} else {
				server.WriteFile(library+"/timeline", "cut 1")
			}
			syncDevices(devices...)
			server.putMember(library+"/clip.mov", "footage")
			syncDevices(devices...)
			laptop.evictPath(library)
			if layout == "bundle without baseline" {
				laptop.removeBaselines()
			}
			laptop.WriteFile(library+"/timeline", "second cut")
			syncDevices(devices...)
			testutil.RequireEqual(t, []string{"second cut", "footage"}, []string{server.readMember(library + "/timeline"), server.readMember(library + "/clip.mov")})
		})
	}
}

func TestOfflineSaveOfAnEvictedBundleIsNoConflict(t *testing.T) {
	laptop, server, devices := startEvictingTrio(t)
	server.WriteFile(library+"/timeline", "cut 1")
	syncDevices(devices...)
	laptop.evictPath(library)
	laptop.setConnected(false)
	laptop.WriteFile(library+"/timeline", "second cut")
	laptop.scanFolder()
	laptop.setConnected(true)
	expectLibraries([]snapshot{{"timeline": "second cut"}}, devices...)
}

// startIgnoringPair starts two devices whose folders ignore the member "Event/clip.mov" of library.
func startIgnoringPair(t *testing.T) (a, b *device) {
	a, b = startPair(t, linux, snapshot{".pmeshignore": "*.mov\n", library + "/Event/timeline": "cut 1"})
	b.putMember(library+"/Event/clip.mov", "footage")
	syncDevices(a, b)
	return a, b
}
