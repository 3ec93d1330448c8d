package bench

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	// filesPerDirectory applies outside the directory "wide", which has one in wideShare of all files.
	filesPerDirectory = 100
	wideShare         = 20
	taggedFileCount   = 100
	footageSize       = 64 * mebibyte
)

func listCommandBenchmarks() []Benchmark {
	return []Benchmark{{Name: "commands", Description: "every command and route on projects of 2,000 and 1,000,000 files", Pmesh: measureCommands}}
}

// scriptStep is a pmesh command line, or "METHOD /route [BODY]". Variables such as $WORK are expanded.
type scriptStep struct {
	line string
	// The output must contain expectedText exactly expectedCount times. A change is also checked by a later step that reads it.
	expectedText  string
	expectedCount int
}

// commandScript runs steps on the first of two keepers.
type commandScript struct {
	*Trial
	peers     []*launcher.Peer
	fileCount int
	variables map[string]string
}

func measureCommands(ctx context.Context, t *Trial) error {
	t.options.Cluster.Settings = append(slices.Clip(t.options.Cluster.Settings), "min_copies = 1")
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	const smallCount = wideShare * filesPerDirectory
	script := &commandScript{Trial: t, peers: peers}
	for _, fileCount := range []int{smallCount, t.ScaleCount(1_000_000/smallCount, 2) * smallCount} {
		if err := script.growProject(ctx, fileCount); err != nil {
			return err
		}
		for range t.ScaleCount(repeatCount, 1) {
			if err := script.runScript(ctx); err != nil {
				return err
			}
		}
		if err := script.measureDrop(ctx); err != nil {
			return err
		}
	}
	return nil
}

func generateClip(index int) (path, content string) {
	directory := "wide"
	if index%wideShare != 0 {
		directoryIndex := (index - index/wideShare - 1) / filesPerDirectory
		directory = fmt.Sprintf("days/%d/%d", directoryIndex/filesPerDirectory, directoryIndex%filesPerDirectory)
	}
	return fmt.Sprintf("%s/clip-%07d.mov", directory, index), fmt.Sprintf("frames of %07d", index)
}

func (s *commandScript) growProject(ctx context.Context, fileCount int) error {
	firstIndex, start := s.fileCount, time.Now()
	s.fileCount = fileCount
	err := putGeneratedTree(ctx, s.peers[0], projectName, fileCount-firstIndex, func(index int) (string, string) { return generateClip(firstIndex + index) })
	s.recordTime("PUT /v1/trees with all files", start)
	for index := 0; index < taggedFileCount && err == nil; index++ {
		path, _ := generateClip(index * (wideShare - 1))
		_, err = s.peers[0].Client().UpdateMetadata(ctx, projectName+"/"+path, apitype.MetadataUpdate{AddTags: []string{"selected"}})
	}
	if err == nil {
		err = launcher.WaitForProject(ctx, projectName, s.peers...)
	}
	s.recordTime("the same until the second keeper has them", start)
	return err
}

func (s *commandScript) recordTime(name string, start time.Time) {
	s.recordValue(name, "ms", time.Since(start).Seconds()*1e3)
}

func (s *commandScript) recordValue(name, unit string, value float64) {
	s.RecordValue(Metric{Name: fmt.Sprintf("%s files: %s", humanize.Comma(int64(s.fileCount)), name), Unit: unit}, value)
}

// runScript runs all repeatable steps with new names and input files.
func (s *commandScript) runScript(ctx context.Context) error {
	name := "run-" + strings.ToLower(cryptorand.Text())
	local := filepath.Join(s.Directory, name)
	clipPath, clipContent := generateClip(s.fileCount - wideShare)
	s.variables = map[string]string{
		"NAME": name, "LOCAL": local, "WORK": projectName + "/" + name, "NOW": time.Now().UTC().Format(time.RFC3339Nano),
		"CLIP": projectName + "/" + clipPath, "CONTENT": clipContent, "REF": blob.ComputeRef([]byte(clipContent)).String(),
	}
	if err := writeRandomFiles(ctx, local, append(listSmallFiles(filesPerDirectory), &inputFile{path: "footage", size: footageSize})); err != nil {
		return err
	}
	if err := s.restartPeer(ctx); err != nil {
		return err
	}
	return s.runSteps(ctx, slices.Concat(listQuerySteps(s.fileCount), listEditSteps(s.fileCount), listRouteSteps(s.fileCount),
		listInterfaceSteps(), listDeviceSteps(), listStorageSteps(s.fileCount)))
}

func (s *commandScript) restartPeer(ctx context.Context) error {
	if err := s.peers[0].Stop(); err != nil {
		return err
	}
	defer s.recordTime("serve", time.Now())
	return s.peers[0].Start(ctx)
}

// measureDrop runs once for each size, because it transfers the whole project again. The restart resets the peak RSS.
func (s *commandScript) measureDrop(ctx context.Context) error {
	if err := s.restartPeer(ctx); err != nil {
		return err
	}
	dropErr := s.runSteps(ctx, []scriptStep{{"project drop bench --json", `"freed_bytes"`, 1}})
	usage, err := launcher.ReadProcessUsage(s.peers[0].ProcessID(), false)
	s.recordValue("peak RSS during the drop", "MiB", float64(usage.MaxRSSBytes)/mebibyte)
	return errors.Join(dropErr, err, s.runSteps(ctx, listResubscriptionSteps()))
}

func (s *commandScript) expandVariables(text string) string {
	return os.Expand(text, func(name string) string { return s.variables[name] })
}

// runSteps times and checks each step.
func (s *commandScript) runSteps(ctx context.Context, steps []scriptStep) (failures error) {
	for _, step := range steps {
		start := time.Now()
		output, err := s.runLine(ctx, step.line)
		s.recordTime("`"+step.line+"`", start)
		expected := s.expandVariables(step.expectedText)
		if actualCount := strings.Count(output, expected); err == nil && actualCount != step.expectedCount {
			err = fmt.Errorf("%s: the output has %q %d times, expected %d: %.400q", step.line, expected, actualCount, step.expectedCount, output)
		}
		failures = errors.Join(failures, err)
		s.saveOutput(output)
	}
	return cmp.Or(context.Cause(ctx), failures)
}

// saveOutput sets $OUTPUT, $ENTRY_PATH and $CLAIM for the next step. $PREVIOUS_CLAIM is from the step before.
func (s *commandScript) saveOutput(output string) {
	findField := func(name string) string {
		_, rest, _ := strings.Cut(output, `"`+name+`":"`)
		value, _, _ := strings.Cut(rest, `"`)
		return value
	}
	s.variables["PREVIOUS_CLAIM"], s.variables["CLAIM"] = s.variables["CLAIM"], findField("claim")
	s.variables["OUTPUT"], s.variables["ENTRY_PATH"] = strings.TrimSpace(output), findField("path")
}

func (s *commandScript) runLine(ctx context.Context, line string) (string, error) {
	words := strings.Fields(line)
	for index, word := range words {
		words[index] = s.expandVariables(word)
	}
	if words[0] != strings.ToUpper(words[0]) {
		return s.peers[0].RunCommand(ctx, words[0], words[1:]...)
	}
	output, err := s.peers[0].CallRoute(ctx, words[0], words[1], strings.Join(words[2:], " "))
	return string(output), err
}
