package thumbnail

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	programTimeout = 15 * time.Second
	maxOutputSize  = 256 << 10
	maxTextLength  = 64
	// The frame is taken after a tenth of the clip, and at most maxFrameTime, because clips tend to start with black.
	maxFrameTime = 10.0
)

// inputOptions allow only the formats that consist of one file. Playlists and scripts could name others.
var inputOptions = []string{
	"-v", "error", "-max_alloc", "1073741824", "-max_pixels", "150000000", "-threads", "1", "-protocol_whitelist", "http,tcp",
	"-format_whitelist", "mov,mxf,matroska,avi,mpegts,mpeg,dv,asf,flv,ogg,wav,w64,aiff,flac,mp3," +
		"jpeg_pipe,png_pipe,tiff_pipe,exr_pipe,dpx_pipe,webp_pipe,bmp_pipe,psd_pipe,gif,gif_pipe",
}

var errNoProgram = errcode.Incomplete.Errorf("ffmpeg and ffprobe are not installed")

type probeTags struct {
	Timecode string `json:"timecode"`
}

type probeStream struct {
	Type   string    `json:"codec_type"`
	Codec  string    `json:"codec_name"`
	Width  int       `json:"width"`
	Height int       `json:"height"`
	Tags   probeTags `json:"tags"`
}

type probeResult struct {
	Streams []probeStream `json:"streams"`
	Format  struct {
		Duration float64   `json:"duration,string"`
		Tags     probeTags `json:"tags"`
	} `json:"format"`
}

// renderThumbnail describes a file. If the programs cannot read it, the result has a Problem, and there is no error.
func renderThumbnail(ctx context.Context, file io.ReaderAt, size int64) (result apitype.Thumbnail, err error) {
	source, err := startSourceProxy(file, size)
	if err != nil {
		return result, err
	}
	defer source.stop()
	if result, err = probeSource(ctx, source); err == nil && result.Width > 0 {
		result.JPEG, err = extractFrame(ctx, source, result)
	}
	_, hasRefused := errors.AsType[*exec.ExitError](err)
	if err != nil && !hasRefused {
		return result, err
	}
	if hasRefused || len(result.JPEG) == 0 {
		result.JPEG, result.Problem = nil, "ffmpeg finds no picture that it can show"
	}
	return result, nil
}

func probeSource(ctx context.Context, source *sourceProxy) (apitype.Thumbnail, error) {
	const entries = "stream=codec_type,codec_name,width,height:stream_tags=timecode:format=duration:format_tags=timecode"
	output, err := runProgram(ctx, source, "ffprobe", "-of", "json", "-show_entries", entries, sourceURL)
	var probed probeResult
	if err != nil || json.Unmarshal(output, &probed) != nil || len(probed.Streams) == 0 {
		return apitype.Thumbnail{}, err
	}
	first := probed.Streams[max(0, slices.IndexFunc(probed.Streams, func(s probeStream) bool { return s.Type == "video" }))]
	timecode := probed.Format.Tags.Timecode
	for _, stream := range probed.Streams {
		timecode = cmp.Or(timecode, stream.Tags.Timecode)
	}
	return apitype.Thumbnail{
		Codec: first.Codec, Width: first.Width, Height: first.Height, DurationSeconds: probed.Format.Duration,
		Timecode: fmt.Sprintf("%.*s", maxTextLength, timecode),
	}, nil
}

func extractFrame(ctx context.Context, source *sourceProxy, probed apitype.Thumbnail) ([]byte, error) {
	arguments := []string{"-nostdin", "-filter_threads", "1"}
	if probed.Codec == "exr" {
		arguments = append(arguments, "-apply_trc", "iec61966_2_1") // Its values are linear.
	}
	if probed.DurationSeconds >= 1 {
		arguments = append(arguments, "-noaccurate_seek", "-ss", strconv.FormatFloat(min(probed.DurationSeconds/10, maxFrameTime), 'f', 3, 64))
	}
	return runProgram(ctx, source, "ffmpeg", append(arguments, "-i", sourceURL, "-map", "0:v:0", "-frames:v", "1", "-threads", "1",
		"-vf", "scale=iw*sar:ih,scale=320:320:force_original_aspect_ratio=decrease", "-q:v", "6", "-c:v", "mjpeg", "-f", "image2pipe", "pipe:1")...)
}

// runProgram returns an *exec.ExitError only if the program has failed by itself.
func runProgram(ctx context.Context, source *sourceProxy, name string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, programTimeout, errcode.Incomplete.Errorf("%s took longer than %s", name, programTimeout))
	defer cancel()
	command := exec.CommandContext(ctx, name, slices.Concat(inputOptions, arguments)...)
	if command.Err != nil {
		return nil, errNoProgram
	}
	command.Env = source.environment
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	limitProcess(command.Process.Pid)
	var output bytes.Buffer
	_, readErr := io.Copy(&output, io.LimitReader(stdout, maxOutputSize))
	_ = stdout.Close() // A program that writes more then fails.
	err = command.Wait()
	return output.Bytes(), cmp.Or(context.Cause(ctx), readErr, err)
}
