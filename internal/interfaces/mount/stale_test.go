//go:build linux

package mount_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func deleteTree(t *testing.T, server *apitest.Server, remotePath string) {
	t.Helper()
	_, err := server.Delete(t.Context(), remotePath, client.DeleteOptions{Recursive: true})
	testutil.RequireNoError(t, err)
}

func TestListingFailsIfItsDirectoryIsMovedOrReplaced(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	for _, name := range []string{"/moved", "/replaced"} {
		putFrames(t, server, "film"+name)
		directory := openFile(t, film+name)
		_, err := directory.Readdirnames(1)
		testutil.RequireNoError(t, err)
		_, err = server.Move(t.Context(), "film"+name, "film/old"+name)
		if testutil.RequireNoError(t, err); name == "/replaced" {
			server.WriteFile("film/replaced/other", "")
		}
		_, err = directory.Readdirnames(0)
		testutil.RequireErrorIs(t, syscall.ESTALE, err)
	}
}

func TestOpenSeesAReplacedSymlinkAndAChangedType(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	server.ImportFiles("film", "v1/cut", "v1", "v2/cut", "v2", "latest", "file")
	requireContent(t, "file", openFile(t, film+"/latest"))
	deleteTree(t, server, "film/latest")
	server.WriteFile("film/latest/cut", "directory")
	requireContent(t, "directory", openFile(t, film+"/latest/cut"))
	deleteTree(t, server, "film/latest")
	for _, target := range []string{"v1", "v2"} {
		_, err := server.PutFile(t.Context(), "film/latest", strings.NewReader(target), client.PutOptions{Symlink: true})
		testutil.RequireNoError(t, err)
		requireContent(t, target, openFile(t, film+"/latest/cut"))
	}
}

func TestOpenIsCurrentAfterARetryThatFoundADirectory(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	server.WriteFile("film/export", "first")
	statPath(t, film+"/export")
	deleteTree(t, server, "film/export")
	server.WriteFile("film/export/reel", "")
	_, err := os.ReadFile(film + "/export")
	testutil.RequireErrorIs(t, syscall.EISDIR, err)
	deleteTree(t, server, "film/export")
	server.WriteFile("film/export", "second")
	testutil.WaitUntil(t, func() error {
		if statPath(t, film+"/export").IsDir() {
			return syscall.EISDIR
		}
		return nil
	})
	server.WriteFile("film/export", "third")
	requireContent(t, "third", openFile(t, film+"/export"))
}

func TestOperationsFailWhileThePeerDoesNotAnswer(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	server.WriteFile("film/clip", "content")
	var isStalled atomic.Bool
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(&url.URL{Scheme: "http", Host: server.Address()}) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !isStalled.Load() || timing.Sleep(request.Context(), longTimeout) == nil {
			forwarder.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	film, _ := startMount(t, server, mount.Options{Timeout: shortTimeout, Connect: func() (*client.Client, error) {
		return client.New(proxy.Listener.Addr().String(), server.Token), nil
	}})
	file, directory := openFile(t, film+"/clip"), openFile(t, film)
	isStalled.Store(true)
	var listing errgroup.Group
	listing.Go(func() error {
		_, err := directory.Readdirnames(0)
		return err
	})
	_, err := io.ReadAll(file)
	testutil.RequireErrorIs(t, syscall.EIO, listing.Wait())
	testutil.RequireErrorIs(t, syscall.EIO, err)
	isStalled.Store(false)
	requireContent(t, "content", file)
}
