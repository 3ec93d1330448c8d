package thumbnail_test

import (
	"bytes"
	"image/jpeg"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// generateMedia returns a red picture of 640 by 360 pixels, in the format of name.
func generateMedia(t *testing.T, name string, options ...string) string {
	path := filepath.Join(t.TempDir(), name)
	testutil.RunProgram(t, "ffmpeg", append(append([]string{"-v", "error", "-f", "lavfi", "-i", "color=red:640x360:rate=25"}, options...), path)...)
	data, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(data)
}

func requireRedPicture(t *testing.T, thumbnail apitype.Thumbnail) {
	t.Helper()
	picture, err := jpeg.Decode(bytes.NewReader(thumbnail.JPEG))
	if err != nil {
		t.Fatalf("expected a JPEG, actual %+v: %v", thumbnail, err)
	}
	red, green, _, _ := picture.At(160, 90).RGBA()
	testutil.RequireEqual(t, true, picture.Bounds().Dx() == 320 && picture.Bounds().Dy() == 180 && red > 0xc000 && green < 0x4000)
}

func TestClipsAndImagesGetAPictureAndTheirProperties(t *testing.T) {
	t.Parallel()
	server := apitest.StartMesh(t, 1)[0]
	for _, test := range []struct {
		name, codec, timecode string
		duration              float64
		options               []string
	}{
		{"take.mov", "prores", "10:00:00:05", 2, []string{"-t", "2", "-c:v", "prores", "-timecode", "10:00:00:05"}},
		{"take.mxf", "mpeg2video", "01:02:03:04", 2, []string{"-t", "2", "-timecode", "01:02:03:04"}},
		{"take.mp4", "mpeg4", "", 3, []string{"-t", "3", "-c:v", "mpeg4"}},
		{"frame.exr", "exr", "", 0, []string{"-frames:v", "1"}},
		{"frame.dpx", "dpx", "", 0, []string{"-frames:v", "1"}},
		{"still.jpg", "mjpeg", "", 0, []string{"-frames:v", "1"}},
	} {
		server.WriteFile("film/"+test.name, generateMedia(t, test.name, test.options...))
		actual, err := server.GetThumbnail(t.Context(), "film/"+test.name)
		testutil.RequireNoError(t, err)
		requireRedPicture(t, actual)
		actual.JPEG = nil
		expected := apitype.Thumbnail{Codec: test.codec, Width: 640, Height: 360, DurationSeconds: test.duration, Timecode: test.timecode}
		testutil.RequireEqual(t, expected, actual)
	}
}

func TestFileCannotMakeFFmpegOpenAnotherFileOrAddress(t *testing.T) {
	t.Parallel()
	server, clipPath := apitest.StartMesh(t, 1)[0], filepath.Join(t.TempDir(), "other.ts")
	testutil.RequireNoError(t, os.WriteFile(clipPath, []byte(generateMedia(t, "other.ts", "-t", "1")), 0o644))
	var requestCount atomic.Int64
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	defer other.Close()
	for _, target := range []string{"file://" + clipPath, other.URL + "/other.ts", "tcp://" + other.Listener.Addr().String()} {
		for _, text := range []string{
			"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n" + target + "\n#EXT-X-ENDLIST\n", "ffconcat version 1.0\nfile '" + target + "'\n", "",
		} {
			server.WriteFile("film/clip.mov", text)
			actual, err := server.GetThumbnail(t.Context(), "film/clip.mov")
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, apitype.Thumbnail{Problem: "ffmpeg finds no picture that it can show"}, actual)
		}
	}
	testutil.RequireEqual(t, 0, requestCount.Load())
}

func TestFollowerFetchesNoFootageAndAPurgeEndsTheThumbnail(t *testing.T) {
	t.Parallel()
	keeper, follower := apitest.StartKeeperAndFollower(t)
	keeper.WriteFile("film/take.mov", generateMedia(t, "take.mov", "-t", "1", "-vf", "noise=alls=9:allf=t", "-c:v", "prores"))
	follower.SyncProjects()
	actual, err := follower.GetThumbnail(t.Context(), "film/take.mov")
	testutil.RequireNoError(t, err)
	requireRedPicture(t, actual)
	entry, err := follower.GetEntry(t.Context(), "film/take.mov", client.ListOptions{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, false, entry.Complete)
	testutil.RequireEqual(t, 0, follower.Node.Replication().FetchStats().ReceivedBytes)

	_, err = keeper.Purge(t.Context(), apitype.PurgeRequest{Path: "film/take.mov", Confirm: true})
	testutil.RequireNoError(t, err)
	follower.SyncProjects()
	for _, server := range []*apitest.Server{keeper, follower} {
		_, err = server.GetThumbnail(t.Context(), "film/take.mov")
		testutil.RequireErrorIs(t, apitype.CodeNotFound, err)
	}
}
