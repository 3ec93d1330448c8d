package locking_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// grant is a successful request for a lock.
type grant struct {
	peer int
	lock apitype.FileLock
}

// TestHealedPartitionLeavesOneHolderAndEverySave lets all devices race for several files while they are split into two
// sides. Each device that is given a lock saves the file.
func TestHealedPartitionLeavesOneHolderAndEverySave(t *testing.T) {
	clustertest.RunIsolated(t, func(t *testing.T) {
		const fileCount = 10
		peerCount, partitionCount := readCount(t, "PMESH_LOCK_PEER_COUNT", "4"), readCount(t, "PMESH_LOCK_PARTITION_COUNT", "1")
		cluster, random := clustertest.Start(t, peerCount, launcher.Options{}), rand.New(rand.NewPCG(2, uint64(peerCount)))
		cluster.CreateProject("film")
		for round := range partitionCount {
			grants := map[string][]grant{}
			for index := range fileCount {
				path := fmt.Sprintf("film/%d-%d/cut", round, index)
				cluster.PutFile(0, path, []byte("\x00base"))
				grants[path] = nil
			}
			cluster.WaitForProject("film")
			side, start := random.Perm(peerCount)[:1+random.IntN(peerCount/2)], time.Now()
			cluster.Partition(side)
			raceForLocks(t, cluster, grants)
			t.Logf("partition %d of %d peers: the races took %s", len(side), peerCount, time.Since(start).Round(time.Second))
			cluster.Heal()
			cluster.WaitForProject("film")
			for path, granted := range grants {
				requireOneWinnerPerSide(t, path, granted, side)
				requireSettled(t, cluster, path, granted)
			}
		}
	})
}

func raceForLocks(t *testing.T, cluster *clustertest.Cluster, grants map[string][]grant) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	for _, path := range slices.Collect(maps.Keys(grants)) {
		for index, peer := range cluster.Peers() {
			requests.Go(func() {
				lock, err := peer.Client().LockFile(t.Context(), path)
				if err == nil {
					_, err = peer.Client().PutFile(t.Context(), path, strings.NewReader(fmt.Sprint("\x00", index)), client.PutOptions{})
				}
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					grants[path] = append(grants[path], grant{peer: index, lock: lock})
				} else if !errors.Is(err, apitype.CodeLocked) || lock.Confirmed {
					t.Errorf("%s: peer %d: %v", path, index, err)
				}
			})
		}
	}
	requests.Wait()
}

func requireOneWinnerPerSide(t *testing.T, path string, grants []grant, side []int) {
	confirmedCounts := map[bool]int{}
	for _, granted := range grants {
		if granted.lock.Confirmed {
			confirmedCounts[slices.Contains(side, granted.peer)]++
		}
	}
	if max(confirmedCounts[false], confirmedCounts[true]) > 1 {
		t.Errorf("%s: expected at most one holder on each side of %v, actual %+v", path, side, grants)
	}
}

// requireSettled requires one holder on all peers, a warning on each other device of grants, and the saves of all.
func requireSettled(t *testing.T, cluster *clustertest.Cluster, path string, grants []grant) {
	holders := map[string]bool{}
	for _, peer := range cluster.Peers() {
		entry, err := peer.Client().GetEntry(t.Context(), path, client.ListOptions{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, entry.Lock != nil)
		holders[entry.Lock.DeviceID] = true
	}
	testutil.RequireEqual(t, 1, len(holders))
	var contents []string
	directory := strings.TrimSuffix(path, "/cut")
	for entry, err := range cluster.Peer(0).Client().ListEntries(t.Context(), directory, client.ListOptions{}) {
		testutil.RequireNoError(t, err)
		contents = append(contents, string(cluster.ReadFile(0, directory+"/"+entry.Name)))
	}
	for _, granted := range grants {
		if !slices.Contains(contents, fmt.Sprint("\x00", granted.peer)) {
			t.Errorf("%s: expected the save of peer %d, actual %q", path, granted.peer, contents)
		}
		if !holders[granted.lock.DeviceID] {
			testutil.RequireContains(t, cluster.RunCommand(granted.peer, "status"), "has lost the lock of "+path)
		}
	}
}
