package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const payloadPath = projectName + "/" + payloadName

func listReadCostBenchmarks() []Benchmark {
	return []Benchmark{
		{Name: "range-read", Targets: []string{"T23"}, Description: "bytes that a follower fetches for HEAD and for 4 KiB of 500 MB", Pmesh: measureRangeRead},
		{Name: "stalled-transfers", Targets: []string{"T23"}, Description: "memory with 200 stalled downloads, and with 200 stalled uploads", Pmesh: measureStalledTransfers},
		{Name: "evict-versions", Targets: []string{"T23"}, Description: "bytes read to evict a 200 MiB file with 200 versions", Pmesh: measureVersionEviction},
	}
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data) // Documented never to return an error.
	return data
}

func putBytes(ctx context.Context, peer *launcher.Peer, remotePath string, data []byte) error {
	_, err := peer.Client().PutFile(ctx, remotePath, bytes.NewReader(data), client.PutOptions{Size: int64(len(data))})
	return err
}

func verifyRemoteBytes(ctx context.Context, peer *launcher.Peer, remotePath string, options client.ReadOptions, expected []byte) error {
	actual, err := peer.Client().ReadFile(ctx, remotePath, options)
	if err == nil && !bytes.Equal(expected, actual) {
		err = fmt.Errorf("%s on %s has the wrong content", remotePath, peer.Name)
	}
	return err
}

func measureRangeRead(ctx context.Context, t *Trial) error {
	peers, err := t.startPeers(ctx, 2, 0)
	if err != nil {
		return err
	}
	keeper, follower, data := peers[0], peers[1], generateRandomBytes(t.ScaleCount(500, 1)*1e6)
	err = cmp.Or(launcher.CreateProject(ctx, projectName, keeper),
		follower.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: apitype.ModeFollow}),
		putBytes(ctx, keeper, payloadPath, data), waitForEqualClaims(ctx, keeper, peers))
	if err != nil {
		return err
	}
	_, headErr := follower.CallRoute(ctx, http.MethodHead, "/v1/files/"+payloadPath+"?wait=1m", "")
	sleepErr := timing.Sleep(ctx, time.Second) // A download can outlast its request.
	afterHead, err := follower.Client().GetStatus(ctx)
	options := client.ReadOptions{Wait: time.Minute, Offset: int64(len(data) / 3), Length: smallFileSize}
	if err := cmp.Or(headErr, sleepErr, err, verifyRemoteBytes(ctx, follower, payloadPath, options, data[options.Offset:][:options.Length]), timing.Sleep(ctx, time.Second)); err != nil {
		return err
	}
	afterRange, err := follower.Client().GetStatus(ctx)
	t.RecordValue(Metric{"T23", "Fetched for 4 KiB of 500 MB", "MB", "3 chunks, 6.3 MB", ""}, float64(afterRange.ReceivedContentBytes-afterHead.ReceivedContentBytes)/1e6)
	t.RecordValue(Metric{"T23", "Fetched for HEAD", "MB", "0", ""}, float64(afterHead.ReceivedContentBytes)/1e6)
	return err
}

// stallingReader is an empty reader that blocks until its channel is closed.
type stallingReader chan struct{}

func (r stallingReader) Read([]byte) (int, error) {
	<-r
	return 0, io.EOF
}

func measureStalledTransfers(ctx context.Context, t *Trial) error {
	const fileSize, stallOffset = 40 * mebibyte, 20 * mebibyte
	peers, err := t.StartKeepers(ctx, 1, 0)
	if err != nil {
		return err
	}
	peer, data := peers[0], generateRandomBytes(fileSize)
	expected, _, err := hashStream(bytes.NewReader(data))
	if err := cmp.Or(err, putBytes(ctx, peer, payloadPath, data)); err != nil {
		return err
	}
	downloadFile := func(remotePath string, stall io.Reader) error {
		file, err := peer.Client().OpenFile(ctx, remotePath, client.ReadOptions{})
		if err != nil {
			return err
		}
		defer file.Close()
		if actual, _, err := hashStream(io.MultiReader(io.LimitReader(file, stallOffset), stall, file)); err != nil || actual != expected {
			return cmp.Or(err, fmt.Errorf("%s has the wrong content", remotePath))
		}
		return nil
	}
	uploadFile := func(index int, stall io.Reader) error {
		remotePath := fmt.Sprintf("%s/upload-%d", projectName, index)
		_, err := peer.Client().PutFile(ctx, remotePath, io.MultiReader(bytes.NewReader(data[:stallOffset]), stall, bytes.NewReader(data[stallOffset:])), client.PutOptions{})
		return cmp.Or(err, downloadFile(remotePath, http.NoBody))
	}
	err = t.recordStalledMemory(ctx, peer, data, "downloads", func(_ int, stall io.Reader) error { return downloadFile(payloadPath, stall) })
	return cmp.Or(err, peer.Stop(), peer.Start(ctx), t.recordStalledMemory(ctx, peer, data, "uploads", uploadFile))
}

// recordStalledMemory stalls 200 transfers, requires that data can be saved and read meanwhile, and lets them finish.
func (t *Trial) recordStalledMemory(ctx context.Context, peer *launcher.Peer, data []byte, kind string, transfer func(index int, stall io.Reader) error) error {
	var transfers errgroup.Group
	stall := make(stallingReader)
	for index := range t.ScaleCount(200, 2) {
		transfers.Go(func() error { return transfer(index, stall) })
	}
	err := timing.Sleep(ctx, time.Duration(t.ScaleCount(20, 1))*time.Second)
	startTime, remotePath := time.Now(), projectName+"/beside-"+kind
	err = cmp.Or(err, putBytes(ctx, peer, remotePath, data), verifyRemoteBytes(ctx, peer, remotePath, client.ReadOptions{}, data))
	duration := time.Since(startTime)
	close(stall)
	err = cmp.Or(err, transfers.Wait())
	usage, usageErr := launcher.ReadProcessUsage(peer.ProcessID(), false)
	t.RecordValue(Metric{"T23", "Peak RSS with 200 stalled " + kind, "MiB", "512 MiB", ""}, float64(usage.MaxRSSBytes)/mebibyte)
	t.RecordValue(Metric{"T23", "Saving and reading 40 MiB beside those " + kind, "s", "", ""}, duration.Seconds())
	return errors.Join(err, usageErr)
}

func measureVersionEviction(ctx context.Context, t *Trial) error {
	peers, err := t.StartKeepers(ctx, 3, 0)
	if err != nil {
		return err
	}
	data := generateRandomBytes(t.ScaleCount(200, 2) * mebibyte)
	for offset := 0; offset < len(data) && err == nil; offset += mebibyte {
		data[offset]++
		err = putBytes(ctx, peers[0], payloadPath, data)
	}
	if err := cmp.Or(err, waitForReplica(ctx, peers[0], peers[1]), waitForReplica(ctx, peers[0], peers[2])); err != nil {
		return err
	}
	status, statusErr := peers[1].Client().GetStatus(ctx)
	readBytes, _, err := measureFileTraffic(listProcessIDs(peers[1:]), func() error {
		_, err := peers[0].Client().EvictPath(ctx, payloadPath)
		return err
	})
	t.RecordValue(Metric{"T23", "Read on each other keeper to evict 200 versions of 200 MiB, over its stored bytes", "", "1", ""}, readBytes/2/float64(status.StoredBytes))
	return cmp.Or(statusErr, err, verifyRemoteBytes(ctx, peers[0], payloadPath, client.ReadOptions{Wait: time.Minute}, data))
}
