package bench

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// runInsertion publishes a file, and then a copy with one more byte. publish replicates the staged
// file and returns the total of the bytes that the sender has sent so far.
func runInsertion(ctx context.Context, t *Trial, publish func([]*inputFile) (int64, error)) error {
	staging := t.getStagingDirectory()
	files := []*inputFile{{path: payloadName, size: int64(t.ScaleCount(512, 1)) * mebibyte}}
	if err := writeRandomFiles(ctx, staging, files); err != nil {
		return err
	}
	content, err := os.ReadFile(filepath.Join(staging, payloadName))
	if err != nil {
		return err
	}
	sentBefore, err := publish(files)
	if err != nil {
		return err
	}
	// All programs of a round get the same offset.
	offset := rand.New(rand.NewPCG(uint64(t.Round), 0)).IntN(len(content) / 10)
	if err := files[0].writeContent(staging, bytes.NewReader(slices.Insert(content, offset, 'x'))); err != nil {
		return err
	}
	sentAfter, err := publish(files)
	t.RecordValue(Metric{"T7", "Sent after inserting 1 byte in the first tenth of 512 MiB", "MB", "3 chunks, 6.3 MB", ""}, float64(sentAfter-sentBefore)/1e6)
	return err
}

func measureInsertion(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 2, 0)
	if err != nil {
		return err
	}
	return runInsertion(ctx, t, func(files []*inputFile) (int64, error) {
		if _, err := putPayload(ctx, peers[0], t.getStagingDirectory()); err != nil {
			return 0, err
		}
		if err := waitForReplica(ctx, peers[0], peers[1]); err != nil {
			return 0, err
		}
		verifyErr := verifyRemoteFiles(ctx, peers[1], files)
		status, err := peers[0].Client().GetStatus(ctx)
		return status.SentBytes, errors.Join(verifyErr, err)
	})
}

func measureSyncthingInsertion(ctx context.Context, t *Trial) error {
	mesh, err := startSyncthing(ctx, t, 2)
	if err != nil {
		return err
	}
	return runInsertion(ctx, t, func(files []*inputFile) (int64, error) {
		if err := replicatePayload(ctx, t, mesh, files); err != nil {
			return 0, err
		}
		if err := verifyLocalFiles(ctx, mesh.GetRoot(1), files); err != nil {
			return 0, err
		}
		return mesh.ReadSentBytes(ctx, 0)
	})
}
