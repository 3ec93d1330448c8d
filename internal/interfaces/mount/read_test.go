//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestConcurrentSeeksReturnExactRanges(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	content := apitest.GenerateContent(1, 40<<20+123)
	server.WriteFile("film/clip", content)
	file := openFile(t, film+"/clip")
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			for range 10 {
				requireRange(t, content, file, random.IntN(len(content)), 1<<random.IntN(23))
			}
			requireRange(t, content, file, 0, len(content)+1)
		})
	}
}

func TestOpenFileKeepsItsVersion(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	contents := []string{apitest.GenerateContent(1, 3<<20), apitest.GenerateContent(2, 3<<20), "short", apitest.GenerateContent(3, 4<<20)}
	// Equal mtimes leave the kernel no attribute by which to distinguish the first two versions.
	options := client.PutOptions{ModTime: statPath(t, film).ModTime()}
	var files []*os.File
	for _, content := range contents {
		_, err := server.PutFile(t.Context(), "film/clip", strings.NewReader(content), options)
		testutil.RequireNoError(t, err)
		files = append(files, openFile(t, film+"/clip"))
		requireRange(t, content, files[len(files)-1], 0, 100)
	}
	_, err := server.Move(t.Context(), "film/clip", "film/moved")
	testutil.RequireNoError(t, err)
	_, err = server.Delete(t.Context(), "film/moved", client.DeleteOptions{})
	testutil.RequireNoError(t, err)
	_, err = os.Open(film + "/clip")
	testutil.RequireErrorIs(t, syscall.ENOENT, err)

	for index, file := range files {
		info, err := file.Stat()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, int64(len(contents[index])), info.Size())
		requireContent(t, contents[index], file)
	}
}

func TestReadsDuringEditsAreWholeAndMonotonic(t *testing.T) {
	const versionCount = 100
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	generateVersion := func(version byte) string { return strings.Repeat(string([]byte{version}), 9000+int(version%3)*5000) }
	server.WriteFile("film/clip", generateVersion(0))
	result := make(chan error, 1)
	go func() {
		var err error
		for version := byte(1); version <= versionCount && err == nil; version++ {
			_, err = server.PutFile(t.Context(), "film/clip", strings.NewReader(generateVersion(version)), client.PutOptions{})
		}
		result <- err
	}()
	var version byte
	for isLastRead := false; !isLastRead; {
		isLastRead = len(result) > 0
		actual, err := os.ReadFile(film + "/clip")
		testutil.RequireNoError(t, err)
		version = max(version, actual[0])
		testutil.RequireEqual(t, generateVersion(version), string(actual))
	}
	testutil.RequireNoError(t, <-result)
	testutil.RequireEqual(t, versionCount, version)
}

func TestReadContinuesAcrossPeerRestart(t *testing.T) {
	server, film := startKeeper(t, mount.Options{Timeout: longTimeout})
	content := apitest.GenerateContent(1, 4<<20)
	server.WriteFile("film/clip", content)
	file := openFile(t, film+"/clip")
	server.Stop()
	pipeReader, pipeWriter := io.Pipe()
	go func() {
		_, err := io.Copy(pipeWriter, file)
		pipeWriter.CloseWithError(err)
	}()
	server.Restart().WriteFile("film/later", "text")
	requireContent(t, content, pipeReader)
	requireContent(t, "text", openFile(t, film+"/later"))
}

func TestDamagedContentIsAnErrorUntilRepaired(t *testing.T) {
	for _, isStreaming := range []bool{false, true} {
		t.Run(fmt.Sprint("streaming=", isStreaming), func(t *testing.T) {
			const damagedOffset = 3<<20 + 700_000
			server, film := startKeeper(t, mount.Options{Timeout: shortTimeout, IsStreaming: isStreaming})
			content := apitest.GenerateContent(1, 6<<20)
			server.WriteFile("film/clip", content)
			server.Node.FlipStoredBit([]byte(content[damagedOffset:][:16]), 0)
			file := openFile(t, film+"/clip")
			prefix, err := io.ReadAll(file)
			testutil.RequireErrorIs(t, syscall.EIO, err)
			testutil.RequireEqual(t, true, strings.HasPrefix(content[:damagedOffset], string(prefix)))
			if isStreaming {
				requireRange(t, content, file, 5<<20, 1<<20)
			}
			server.WriteFile("film/copy", content)
			requireRange(t, content, file, 0, len(content))
		})
	}
}

func TestFollowedFileIsFetchedWhenOpened(t *testing.T) {
	content := apitest.GenerateContent(1, 4<<20)
	keeper, follower := startFollower(t, content)
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout})
	testutil.RequireEqual(t, int64(len(content)), statPath(t, film+"/clip").Size())
	testutil.RequireEqual(t, false, isClipComplete(t, follower))
	file := openFile(t, film+"/clip")
	keeper.Stop()
	requireContent(t, content, file)
}

func TestUnavailableContentIsAnError(t *testing.T) {
	keeper, follower := startFollower(t, apitest.GenerateContent(1, 4<<20))
	keeper.Stop()
	film, _ := startMount(t, follower, mount.Options{Timeout: shortTimeout})
	_, err := os.Open(film + "/clip")
	testutil.RequireErrorIs(t, syscall.EIO, err)
	film, _ = startMount(t, follower, mount.Options{Timeout: shortTimeout, IsStreaming: true})
	_, err = io.ReadAll(openFile(t, film+"/clip"))
	testutil.RequireErrorIs(t, syscall.EIO, err)
	follower.Stop()
	_, err = os.Stat(film + "/absent")
	testutil.RequireErrorIs(t, syscall.EIO, err)
}

func TestSignalInterruptsOpen(t *testing.T) {
	keeper, follower := startFollower(t, apitest.GenerateContent(1, 1<<20))
	keeper.Stop()
	// An open that ignored the signal would outlast the test's deadline.
	film, _ := startMount(t, follower, mount.Options{Timeout: 60 * longTimeout})
	command := exec.Command(testutil.FindProgram(t, "cat"), film+"/clip")
	testutil.RequireNoError(t, command.Start())
	testutil.WaitUntil(t, func() error {
		if len(follower.Node.Replication().ListTransfers()) == 0 {
			return errors.New("open has not started a transfer")
		}
		return nil
	})
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	testutil.RequireEqual(t, "signal: terminated", fmt.Sprint(command.Wait()))
}

func TestStreamReadsRangesOfIncompleteFile(t *testing.T) {
	content := apitest.GenerateContent(1, 40<<20)
	keeper, follower := startFollower(t, content)
	keeper.Node.FlipStoredBit([]byte(content[100:116]), 0) // No peer can supply the first chunk.
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout, IsStreaming: true})
	file := openFile(t, film+"/clip")
	requireRange(t, content, file, 39<<20, 1<<20)
	requireRange(t, content, file, 5<<20+17, 12<<20)
	testutil.RequireEqual(t, false, isClipComplete(t, follower))
}

func TestStreamFetchesOnlyTheRangeThatIsRead(t *testing.T) {
	content := apitest.GenerateContent(1, 8<<20)
	keeper, follower := startFollower(t, content)
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout, IsStreaming: true})
	requireRange(t, content, openFile(t, film+"/clip"), 4<<20, 1)
	// A transfer of the rest would be queued before this one.
	keeper.WriteFile("film/later", apitest.GenerateContent(2, 1<<20))
	follower.SyncProjects()
	follower.ReadFile("film/later")
	testutil.RequireEqual(t, 0, len(follower.Node.Replication().ListTransfers()))
	if actual := follower.Node.Replication().FetchStats().ReceivedBytes; actual > 3<<20 {
		t.Fatalf("expected at most 3 MiB for one block and a file of 1 MiB, actual %d received bytes", actual)
	}
}

func TestHeaderOfAClipIsFetchedWithItsFirstFrameAndItsIndex(t *testing.T) {
	const clipSize = 16 << 20
	keeper, follower := startFollower(t, "other")
	content := apitest.GenerateContent(1, clipSize)
	keeper.WriteFile("film/take.MOV", content)
	follower.SyncProjects()
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout, IsStreaming: true})
	file := openFile(t, film+"/take.MOV")
	requireRange(t, content, file, 0, 4096)
	testutil.WaitUntil(t, func() error {
		if actual := follower.Node.Replication().FetchStats().ReceivedBytes; actual < 5<<19 || len(follower.Node.Replication().ListTransfers()) > 0 {
			return fmt.Errorf("expected the first 2 MiB and the last block, actual %d received bytes", actual)
		}
		return nil
	})
	keeper.Stop()
	requireRange(t, content, file, clipSize-4096, 4096)
	requireRange(t, content, file, 1<<20, 4096)
	if actual := follower.Node.Replication().FetchStats().ReceivedBytes; actual > 4<<20 {
		t.Fatalf("expected at most 4 MiB, actual %d received bytes", actual)
	}
}

func TestImageSequenceIsReadAhead(t *testing.T) {
	keeper, follower := startFollower(t, "clip")
	for number := range byte(40) {
		keeper.WriteFile(fmt.Sprintf("film/shot.%04d.exr", number), apitest.GenerateContent(number, 100<<10))
	}
	follower.SyncProjects()
	film, _ := startMount(t, follower, mount.Options{Timeout: longTimeout, IsStreaming: true})
	isFrameComplete := func(number int) bool {
		entry, err := follower.GetEntry(t.Context(), fmt.Sprintf("film/shot.%04d.exr", number), client.ListOptions{})
		testutil.RequireNoError(t, err)
		return entry.Complete
	}
	for _, number := range []byte{20, 8, 9, 10} {
		requireContent(t, apitest.GenerateContent(number, 100<<10), openFile(t, fmt.Sprintf("%s/shot.%04d.exr", film, number)))
	}
	testutil.WaitUntil(t, func() error {
		if !isFrameComplete(11) || !isFrameComplete(18) {
			return errors.New("the frames after 10 are incomplete")
		}
		return nil
	})
	testutil.RequireEqual(t, false, isFrameComplete(19) || isFrameComplete(21))
}

func TestFFmpegSeeksAndDecodes(t *testing.T) {
	original := filepath.Join(t.TempDir(), "clip.mov")
	testutil.RunProgram(t, "ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=size=640x360:rate=25:duration=20", "-c:v", "mpeg4", "-q:v", "2", original)
	content, err := os.ReadFile(original)
	testutil.RequireNoError(t, err)
	keeper, follower := startFollower(t, string(content))
	hashFrames := func(path string) string {
		return testutil.RunProgram(t, "ffmpeg", "-v", "error", "-xerror", "-ss", "13", "-i", path, "-frames:v", "50", "-f", "framemd5", "-")
	}
	expected := hashFrames(original)
	testutil.RequireEqual(t, 50, strings.Count(expected, "\n0,"))
	for _, server := range []*apitest.Server{keeper, follower} {
		film, _ := startMount(t, server, mount.Options{Timeout: longTimeout, IsStreaming: server == follower})
		testutil.RequireEqual(t, expected, hashFrames(film+"/clip"))
	}
}

func TestContentThatDoesNotFitReportsAFullDisk(t *testing.T) {
	_, follower := startFollower(t, apitest.GenerateContent(1, 4<<20))
	follower.Stop()
	testutil.RequireNoError(t, config.Update(follower.Node.Options.Directory, func(settings *config.Config) { settings.ReserveBytes = 1 << 50 }))
	follower = follower.Restart()
	film, _ := startMount(t, follower, mount.Options{Timeout: shortTimeout})
	testutil.WaitUntil(t, func() error {
		if _, err := os.Open(film + "/clip"); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("expected ENOSPC, actual %w", err)
		}
		return nil
	})
}

// The kernel queues the reads beyond the mount's limit of background requests, where no timeout applies to them.
func TestReadersOfUnavailableFilesWaitInParallel(t *testing.T) {
	const readerCount = 20
	keeper, follower := startFollower(t, apitest.GenerateContent(0, 1<<20))
	for index := range byte(readerCount) {
		keeper.WriteFile(fmt.Sprint("film/", index), apitest.GenerateContent(1+index, 1<<20))
	}
	follower.SyncProjects()
	keeper.Stop()
	var requestedRefs sync.Map
	var requestedCount atomic.Int64
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: follower.Address()})
	forwarder.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if ref := request.URL.Query().Get("ref"); ref != "" {
			if _, isKnown := requestedRefs.LoadOrStore(ref, nil); !isKnown {
				requestedCount.Add(1)
			}
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	connect := func() (*client.Client, error) { return client.New(proxy.Listener.Addr().String(), follower.Token), nil }
	film, _ := startMount(t, follower, mount.Options{Connect: connect, Timeout: 60 * longTimeout, IsStreaming: true})
	for index := range readerCount {
		command := exec.Command(testutil.FindProgram(t, "cat"), fmt.Sprint(film, "/", index))
		testutil.RequireNoError(t, command.Start())
		defer func() { // The mount ends before the test's cleanup functions run.
			testutil.RequireNoError(t, command.Process.Kill())
			testutil.RequireEqual(t, "signal: killed", fmt.Sprint(command.Wait()))
		}()
	}
	testutil.WaitUntil(t, func() error {
		if actual := requestedCount.Load(); actual < readerCount {
			return fmt.Errorf("expected requests for %d files, actual %d", readerCount, actual)
		}
		return nil
	})
}
