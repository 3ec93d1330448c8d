package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
)

// measureDiskWriters returns the seconds that writerCount concurrent writers need to make fileSize bytes each durable.
func measureDiskWriters(ctx context.Context, t *Trial, writerCount int, fileSize int64) (float64, error) {
	block := make([]byte, mebibyte)
	_, _ = rand.Read(block) // Documented never to return an error.
	result, err := t.measureCost(nil, func() (time.Duration, error) {
		writers, ctx := errgroup.WithContext(ctx)
		for range writerCount {
			writers.Go(func() error { return writeDurableFile(ctx, t.Directory, block, fileSize) })
		}
		return 0, writers.Wait()
	})
	return result.seconds, err
}

// writeDurableFile appends block repeatedly while a second goroutine fsyncs, so that the disk never waits for the copying.
func writeDurableFile(ctx context.Context, directory string, block []byte, fileSize int64) error {
	file, err := os.CreateTemp(directory, "disk-")
	if err != nil {
		return err
	}
	syncRequests := workqueue.NewSignal()
	var syncer errgroup.Group
	syncer.Go(func() (err error) {
		for range syncRequests {
			err = errors.Join(err, file.Sync())
		}
		return err
	})
	for remaining := fileSize; remaining > 0 && err == nil && ctx.Err() == nil; remaining -= int64(len(block)) {
		_, err = file.Write(block[:min(remaining, int64(len(block)))])
		syncRequests.Notify() // A pending fsync also starts after this write.
	}
	close(syncRequests)
	return errors.Join(err, context.Cause(ctx), syncer.Wait(), file.Close())
}
