package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// corpusVariable names a directory of real files that the compression benchmark measures too.
const corpusVariable = "PMESH_BENCH_CORPUS"

func listCompressionBenchmarks() []Benchmark {
	return []Benchmark{{Name: "compression", Targets: []string{"T16"}, Description: "bytes stored and sent for documents and frames, against the program zstd", Pmesh: measureCompression}}
}

// sumZstdSizes returns the size of data after "zstd -3" has compressed each chunk.
func sumZstdSizes(ctx context.Context, data []byte) (total float64, err error) {
	chunker, err := tree.NewChunker(tree.DefaultMeanChunkSize)
	if err != nil {
		return 0, err
	}
	err = chunker.SplitBytes(data, func(chunk []byte) error {
		command := exec.CommandContext(ctx, "zstd", "-3", "--stdout")
		command.Stdin = bytes.NewReader(chunk)
		output, err := command.Output()
		total += float64(len(output))
		return err
	})
	return total, err
}

func measureCompression(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	measureFile := func(name string, data []byte) error {
		remotePath := projectName + "/" + name
		before, beforeErr := peers[1].Client().GetStatus(ctx)
		result, err := t.measureCost(listProcessIDs(peers), func() (time.Duration, error) {
			return 0, cmp.Or(putBytes(ctx, peers[0], remotePath, data), waitForReplica(ctx, peers[0], peers[1]))
		})
		after, afterErr := peers[1].Client().GetStatus(ctx)
		zstdSize, zstdErr := sumZstdSizes(ctx, data)
		storedBytes := float64(after.StoredBytes - before.StoredBytes)
		t.RecordValue(Metric{"T16", name + ": stored, of its size", "%", "", ""}, 100*storedBytes/float64(len(data)))
		t.RecordValue(Metric{"T16", name + ": stored, over zstd -3", "", "1.2", ""}, storedBytes/zstdSize)
		t.RecordValue(Metric{"T16", name + ": sent, over zstd -3", "", "1.2", ""}, float64(after.ReceivedBytes-before.ReceivedBytes)/zstdSize)
		t.RecordValue(Metric{"T16", name + ": CPU time of both peers", "ms/MB", "", ""}, 1e9*result.cpuSeconds/float64(len(data)))
		return cmp.Or(beforeErr, err, afterErr, zstdErr, verifyRemoteBytes(ctx, peers[1], remotePath, client.ReadOptions{}, data))
	}
	for _, kind := range []documentKind{kindSource, kindXML, kindCSV, kindWAV, kindFrames, kindFootage} {
		if err := measureFile("generated "+kind.name, kind.generate(t.ScaleCount(100, 1)*1e6)); err != nil {
			return fmt.Errorf("%s: %w", kind.name, err)
		}
	}
	if os.Getenv(corpusVariable) == "" {
		return nil
	}
	return filepath.WalkDir(os.Getenv(corpusVariable), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return measureFile(entry.Name(), data)
	})
}
