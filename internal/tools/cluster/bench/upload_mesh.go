package bench

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// uploadMesh is a homeMesh whose first process uploads footage and edits.
type uploadMesh interface {
	homeMesh
	saveFootage(ctx context.Context, size int64) error
	// measureEdits saves editCount files, and returns the milliseconds until each receiver has each.
	measureEdits(ctx context.Context, editCount int) ([]float64, error)
}

type startUploadFunc func(ctx context.Context, t *Trial, processCount int) (uploadMesh, error)

func startPmeshUpload(ctx context.Context, t *Trial, peerCount int) (uploadMesh, error) {
	peers, err := t.StartKeepers(ctx, peerCount, 0)
	return pmeshFolders(peers), err
}

func (f pmeshFolders) saveFootage(ctx context.Context, size int64) error {
	_, err := f[0].Client().PutFile(ctx, projectName+"/"+payloadName, io.LimitReader(rand.Reader, size), client.PutOptions{})
	return err
}

func (f pmeshFolders) measureEdits(ctx context.Context, editCount int) ([]float64, error) {
	receivers := f[1:]
	latencies := make([]float64, editCount*len(receivers))
	edits, ctx := errgroup.WithContext(ctx)
	for index := 0; index < editCount && timing.Sleep(ctx, linkEditInterval) == nil; index++ {
		path, content, startTime := fmt.Sprintf("%s/edit-%d", projectName, index), make([]byte, linkEditSize), time.Now()
		_, _ = rand.Read(content) // Documented never to return an error.
		edits.Go(func() error {
			_, err := f[0].Client().PutFile(ctx, path, bytes.NewReader(content), client.PutOptions{})
			return err
		})
		for receiverIndex, receiver := range receivers {
			edits.Go(func() error {
				err := waitForContent(ctx, receiver, path, content)
				latencies[index*len(receivers)+receiverIndex] = time.Since(startTime).Seconds() * 1000
				return err
			})
		}
	}
	return latencies, edits.Wait()
}

func waitForContent(ctx context.Context, peer *launcher.Peer, path string, expected []byte) error {
	const interval = 10 * time.Millisecond
	var file *client.File
	var openErr error
	if err := timing.PollUntil(ctx, interval, interval, func() bool {
		file, openErr = peer.Client().OpenFile(ctx, path, client.ReadOptions{})
		return openErr == nil
	}); err != nil {
		return fmt.Errorf("read %s on %s: %w: %w", path, peer.Name, err, openErr)
	}
	defer file.Close()
	actual, err := io.ReadAll(file)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s on %s differs from the saved content", path, peer.Name)
	}
	return err
}

func startSyncthingUpload(ctx context.Context, t *Trial, deviceCount int) (uploadMesh, error) {
	mesh, err := startSyncthing(ctx, t, deviceCount)
	return homeSyncthing{mesh}, err
}

func (s homeSyncthing) saveFile(ctx context.Context, file *inputFile) error {
	if err := writeRandomFiles(ctx, s.GetRoot(0), []*inputFile{file}); err != nil {
		return err
	}
	return s.ReportChange(ctx, 0, file.path)
}

func (s homeSyncthing) saveFootage(ctx context.Context, size int64) error {
	return s.saveFile(ctx, &inputFile{path: payloadName, size: size})
}

func (s homeSyncthing) measureEdits(ctx context.Context, editCount int) ([]float64, error) {
	const lastEditTimeout = 10 * time.Second
	receiverCount := len(s.ListProcessIDs()) - 1
	latencies := make([]float64, editCount*receiverCount)
	edits, ctx := errgroup.WithContext(ctx)
	waitContext, cancel := context.WithTimeout(ctx, time.Duration(editCount)*linkEditInterval+lastEditTimeout)
	defer cancel()
	for index := 0; index < editCount && timing.Sleep(ctx, linkEditInterval) == nil; index++ {
		edits.Go(func() error {
			files, startTime := []*inputFile{{path: fmt.Sprint("edit-", index), size: linkEditSize}}, time.Now()
			if err := s.saveFile(ctx, files[0]); err != nil {
				return err
			}
			for receiverIndex := range receiverCount {
				edits.Go(func() error {
					root := s.GetRoot(1 + receiverIndex)
					hasArrived := timing.PollUntil(waitContext, 10*time.Millisecond, linkSampleInterval, func() bool { return files[0].hasSize(root) }) == nil
					if latencies[index*receiverCount+receiverIndex] = time.Since(startTime).Seconds() * 1000; !hasArrived {
						return ctx.Err()
					}
					return verifyLocalFiles(ctx, root, files)
				})
			}
			return nil
		})
	}
	return latencies, edits.Wait()
}
