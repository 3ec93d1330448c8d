package copies_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	// seedVariable selects the seed of TestEvictionsUnderFaults. Flags do not reach an isolated process.
	seedVariable    = "PMESH_TEST_SEED"
	faultPeerCount  = 5
	faultCount      = 16
	faultInterval   = 600 * time.Millisecond
	faultMinCopies  = 2
	requestTimeout  = 15 * time.Second
	recentFileCount = 6
)

func TestSeparatedPeersBothRefuseToEvict(t *testing.T) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		cluster := clustertest.Start(t, 2, launcher.Options{Settings: []string{"min_copies = 1"}})
		cluster.CreateProject("film")
		cluster.PutFile(0, "film/clip", []byte("footage"))
		cluster.WaitForProject("film")
		cluster.Partition([]int{0})
		var evictions sync.WaitGroup
		for _, peer := range cluster.Peers() {
			evictions.Go(func() {
				if _, err := peer.Client().EvictPath(t.Context(), "film/clip"); !errors.Is(err, errcode.Conflict) || !strings.Contains(err.Error(), "did not answer") {
					t.Errorf("expected a refusal that names the silent device, actual %v", err)
				}
			})
		}
		evictions.Wait()
		cluster.Heal()
		cluster.WaitUntil(func() error {
			_, err := cluster.Peer(0).Client().EvictPath(t.Context(), "film/clip")
			return err
		})
	})
}

// savedFile is an acknowledged write. Files of one group share most of their chunks.
type savedFile struct {
	project, path string
	data          []byte
}

// faultRun is the state that the clients of TestEvictionsUnderFaults share.
type faultRun struct {
	t        *testing.T
	cluster  *clustertest.Cluster
	projects []string

	mutex         sync.Mutex
	files         []savedFile
	successCounts map[string]int
}

// Evictions are never reversed here, and dropped projects are never kept again, so a file that once
// went below min_copies by eviction stays there and the final count finds it.
func TestEvictionsUnderFaults(t *testing.T) {
	t.Parallel()
	clustertest.RunIsolated(t, func(t *testing.T) {
		seed := uint64(1)
		_, _ = fmt.Sscan(os.Getenv(seedVariable), &seed)
		run := &faultRun{t: t, cluster: clustertest.Start(t, faultPeerCount, launcher.Options{}), successCounts: map[string]int{}}
		for index := range 4 {
			run.projects = append(run.projects, fmt.Sprint("project", index))
			run.cluster.CreateProject(run.projects[index])
			run.cluster.PutFile(0, run.projects[index]+"/first", []byte("an empty project could be dropped by all"))
			run.cluster.WaitForProject(run.projects[index])
		}
		ctx, cancel := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for index := range uint64(3 * faultPeerCount) {
			clients.Go(func() {
				run.sendRequests(ctx, run.cluster.Peer(int(index%faultPeerCount)).Client(), rand.New(rand.NewPCG(seed, index+1)))
			})
		}
		run.injectFaults(rand.New(rand.NewPCG(seed, 0)))
		cancel()
		clients.Wait()
		for peer := range faultPeerCount {
			run.cluster.RestartPeer(peer)
		}
		t.Logf("seed %d: successful requests: %v", seed, run.successCounts)
		if run.successCounts["evict"] == 0 {
			t.Error("no eviction succeeded")
		}
		for _, file := range run.files {
			run.cluster.WaitUntil(func() error { return run.checkFile(file) })
		}
	})
}

func (r *faultRun) injectFaults(random *rand.Rand) {
	for range faultCount {
		time.Sleep(faultInterval)
		r.cluster.Heal()
		switch random.IntN(4) {
		case 0:
			r.cluster.Partition(random.Perm(faultPeerCount)[:1+random.IntN(2)])
		case 1, 2:
			r.cluster.RestartPeer(random.IntN(faultPeerCount))
		}
	}
	r.cluster.Heal()
}

func (r *faultRun) sendRequests(ctx context.Context, api *client.Client, random *rand.Rand) {
	for ctx.Err() == nil {
		requestCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		operation, err := r.sendRequest(requestCtx, api, random)
		cancel()
		if errors.Is(err, errcode.Internal) {
			r.t.Errorf("%s: %v", operation, err)
		}
		if r.mutex.Lock(); err == nil {
			r.successCounts[operation]++
		}
		r.mutex.Unlock()
		time.Sleep(time.Duration(random.IntN(50)) * time.Millisecond)
	}
}

func (r *faultRun) sendRequest(ctx context.Context, api *client.Client, random *rand.Rand) (operation string, err error) {
	r.mutex.Lock()
	recent := r.files[max(0, len(r.files)-recentFileCount):]
	r.mutex.Unlock()
	project := r.projects[random.IntN(len(r.projects))]
	switch choice := random.IntN(100); {
	case choice < 25 || len(recent) == 0:
		name := fmt.Sprint(random.Uint64())
		file := savedFile{project, project + "/" + name, append(testutil.GenerateBytes(random.IntN(20), 20_000+random.IntN(80_000)), name...)}
		if _, err = api.PutFile(ctx, file.path, bytes.NewReader(file.data), client.PutOptions{}); err == nil {
			r.mutex.Lock()
			r.files = append(r.files, file)
			r.mutex.Unlock()
		}
		return "put", err
	case choice < 27:
		_, err = api.DropProject(ctx, project)
		return "drop", err
	case choice < 35:
		_, err = api.ReclaimSpace(ctx)
		return "reclaim", err
	}
	// Only evictions of one file that overlap in time can go wrong, so all peers get the request.
	path := recent[random.IntN(len(recent))].path
	var evictions sync.WaitGroup
	defer evictions.Wait()
	for _, peer := range r.cluster.Peers() {
		if peer.Client() != api {
			evictions.Go(func() { _, _ = peer.Client().EvictPath(ctx, path) })
		}
	}
	_, err = api.EvictPath(ctx, path)
	return "evict", err
}

// checkFile counts the peers that list the file as complete and return its bytes. It does not rely on the copies query.
func (r *faultRun) checkFile(file savedFile) error {
	var holders []int
	for index, peer := range r.cluster.Peers() {
		if entry, err := peer.Client().GetEntry(r.t.Context(), file.path, client.ListOptions{}); err != nil || !entry.Complete {
			continue
		}
		if !bytes.Equal(file.data, r.cluster.ReadFile(index, file.path)) {
			r.t.Fatalf("%s has wrong bytes on peer %d", file.path, index)
		}
		holders = append(holders, index)
	}
	if len(holders) < faultMinCopies {
		return fmt.Errorf("expected %d holders of %s, actual %v", faultMinCopies, file.path, holders)
	}
	return nil
}
