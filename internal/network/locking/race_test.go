package locking_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func readCount(t *testing.T, variable, fallback string) int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv(variable), fallback))
	testutil.RequireNoError(t, err)
	return count
}

// TestAtMostOneDeviceWinsEachRace lets all devices lock one file at once. Every fifth race, one of them is killed meanwhile.
func TestAtMostOneDeviceWinsEachRace(t *testing.T) {
	peerCount, raceCount := readCount(t, "PMESH_LOCK_PEER_COUNT", "5"), readCount(t, "PMESH_LOCK_RACE_COUNT", "15")
	cluster := clustertest.Start(t, peerCount, launcher.Options{Network: &network.Loopback{}})
	cluster.CreateProject("film")
	for race := range raceCount {
		cluster.PutFile(0, fmt.Sprint("film/", race), []byte("cut"))
	}
	cluster.WaitForProject("film")
	random, wonCount := rand.New(rand.NewPCG(1, uint64(peerCount))), 0
	for race := range raceCount {
		path, victim := fmt.Sprint("film/", race), -1
		var requests sync.WaitGroup
		if race%5 == 4 {
			victim = random.IntN(peerCount)
			delay := time.Duration(random.IntN(10_000)) * time.Microsecond
			requests.Go(func() {
				time.Sleep(delay)
				cluster.Peer(victim).Kill()
			})
		}
		winners := make(chan string, peerCount)
		for index := range peerCount {
			requests.Go(func() {
				lock, err := cluster.Peer(index).Client().LockFile(t.Context(), path)
				if err == nil && lock.Confirmed {
					winners <- lock.DeviceID
				} else if err != nil && index != victim && !errors.Is(err, apitype.CodeLocked) {
					t.Errorf("race %d: peer %d: %v", race, index, err)
				}
			})
		}
		if requests.Wait(); len(winners) > 1 {
			t.Fatalf("race %d: expected at most one holder, actual %d", race, len(winners))
		}
		if victim >= 0 {
			cluster.RestartPeer(victim)
		}
		if len(winners) == 1 {
			wonCount++
			requireHolder(t, cluster, path, <-winners)
		} else {
			logHolder(t, cluster, path, victim)
		}
	}
	t.Logf("%d of %d races had a winner", wonCount, raceCount)
	testutil.RequireEqual(t, true, wonCount >= raceCount/2)
}

// logHolder explains a race without a winner. victim is -1 if no peer was killed.
func logHolder(t *testing.T, cluster *clustertest.Cluster, path string, victim int) {
	t.Logf("%s had no winner, and the killed peer was %d", path, victim)
	for lock, err := range cluster.Peer(0).Client().ListLocks(t.Context(), path) {
		testutil.RequireNoError(t, err)
		t.Logf("%s is held by %s, confirmed: %t", path, lock.Device, lock.Confirmed)
	}
}

func requireHolder(t *testing.T, cluster *clustertest.Cluster, path, expected string) {
	for _, peer := range cluster.Peers() {
		cluster.WaitUntil(func() error {
			for lock, err := range peer.Client().ListLocks(t.Context(), path) {
				if err != nil || lock.DeviceID == expected {
					return err
				}
			}
			return fmt.Errorf("%s: expected the holder %s on %s", path, expected, peer.Name)
		})
	}
}
