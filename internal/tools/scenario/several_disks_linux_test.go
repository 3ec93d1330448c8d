package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	serverDiskCount = 4
	serverClipSize  = 12 << 20
	// triggerSize is too large for a small pack.
	triggerSize  = 5 << 20
	loadFileSize = 200 << 10
)

// diskServer is peer 0 with four loop devices, each of which has one clip. Peer 1 keeps the project too.
type diskServer struct {
	*clustertest.Cluster
	t     *testing.T
	disks []*testutil.Disk
	// saved has the seed of each file whose put has succeeded.
	saved map[string]int
}

func getClipPath(diskIndex int) string { return fmt.Sprint("film/clip", diskIndex) }

func startDiskServer(t *testing.T) *diskServer {
	s := &diskServer{t: t, saved: map[string]int{}}
	for range serverDiskCount {
		s.disks = append(s.disks, testutil.MountDisk(t, 160<<20, "defaults"))
	}
	s.Cluster, _ = startDevices(t, 2, launcher.Options{ChunkSize: 256 << 10, Settings: []string{`reserve = "4 MiB"`}})
	for index, disk := range s.disks {
		s.RunCommand(0, "disk", "add", disk.Directory)
		s.PutFile(1, getClipPath(index), testutil.GenerateBytes(index, serverClipSize))
		s.WaitForProject("film")
		testutil.RequireEqual(t, true, s.getStatus().Disks[index].StoredBytes >= serverClipSize)
	}
	return s
}

func (s *diskServer) getStatus() apitype.Status {
	status, err := s.Peer(0).Client().GetStatus(s.t.Context())
	testutil.RequireNoError(s.t, err)
	return status
}

// startLoad saves files on both peers in turn. A put on the server may fail while a disk does.
func (s *diskServer) startLoad() (stop func() (remoteBytes int64)) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var writer sync.WaitGroup
	var remoteBytes int64
	clients := []*client.Client{s.Peer(0).Client(), s.Peer(1).Client()}
	writer.Go(func() {
		for seed, lastSeed := 1000+100*len(s.saved), 1060+100*len(s.saved); seed < lastSeed && timing.Sleep(ctx, 20*time.Millisecond) == nil; seed++ {
			path := fmt.Sprint("film/load/", seed)
			if _, err := clients[seed%2].PutFile(s.t.Context(), path, bytes.NewReader(testutil.GenerateBytes(seed, loadFileSize)), client.PutOptions{}); err == nil {
				s.saved[path] = seed
			}
			remoteBytes += loadFileSize
		}
	})
	return func() int64 {
		cancel()
		writer.Wait()
		return remoteBytes
	}
}

// waitForOffline tolerates a reopening of the server.
func (s *diskServer) waitForOffline(expected ...string) {
	s.t.Helper()
	s.WaitUntil(func() error {
		output, err := s.Peer(0).RunCommand(s.t.Context(), "status")
		for _, disk := range s.disks {
			if isNamed := bytes.Contains([]byte(output), []byte("disk "+disk.Directory+" is offline")); isNamed != slices.Contains(expected, disk.Directory) {
				err = errors.Join(err, fmt.Errorf("expected the offline disks %q in: %s", expected, output))
			}
		}
		return err
	})
}

// requireCopies checks that the server confirms and serves exactly the clips that are not on the disk at failedIndex.
func (s *diskServer) requireCopies(failedIndex int) {
	s.t.Helper()
	for index := range s.disks {
		countCopies := func() error {
			_, err := s.Peer(1).RunCommand(s.t.Context(), "copies", getClipPath(index), "--minimum", "2")
			return err
		}
		if index == failedIndex {
			testutil.RequireErrorText(s.t, "exit status 4", countCopies())
			continue
		}
		s.WaitUntil(countCopies)
		testutil.RequireEqual(s.t, true, bytes.Equal(testutil.GenerateBytes(index, serverClipSize), []byte(s.RunCommand(0, "cat", getClipPath(index)))))
	}
}

// requireEverything reads all files from the server alone.
func (s *diskServer) requireEverything() {
	s.t.Helper()
	s.WaitForProject("film")
	testutil.RequireNoError(s.t, s.Peer(1).Stop())
	s.RunCommand(0, "verify", "--wait", "1ms")
	for path, seed := range s.saved {
		testutil.RequireEqual(s.t, true, bytes.Equal(testutil.GenerateBytes(seed, loadFileSize), s.ReadFile(0, path)))
	}
}

// diskFault injects a fault into the disk at index. offline has the mount points that go offline.
type diskFault func(s *diskServer, index int) (offline []string, repair func())

func listDiskFaults() map[string]diskFault {
	return map[string]diskFault{
		"unmounted": func(s *diskServer, index int) ([]string, func()) {
			disk := s.disks[index]
			disk.Unmount(s.t)
			return []string{disk.Directory}, func() {
				testutil.RequireNoError(s.t, errors.Join(os.Remove(disk.Directory), os.Mkdir(disk.Directory, 0o700))) // It must be empty.
				disk.MountAt(s.t, disk.Directory)
			}
		},
		"errors": func(s *diskServer, index int) ([]string, func()) {
			return []string{s.disks[index].Directory}, s.disks[index].ShutDown(s.t)
		},
		"hung": func(s *diskServer, index int) ([]string, func()) {
			// The disk with the most room takes the next write.
			for other, disk := range s.disks {
				if other != index {
					testutil.RequireNoError(s.t, os.WriteFile(filepath.Join(disk.Directory, "filler"), make([]byte, 40<<20), 0o600))
				}
			}
			_ = os.Remove(filepath.Join(s.disks[index].Directory, "filler"))
			return []string{s.disks[index].Directory}, s.disks[index].Freeze(s.t)
		},
		"filled": func(s *diskServer, index int) ([]string, func()) {
			s.disks[index].Fill(s.t)
			return nil, func() {
				fillers, _ := filepath.Glob(filepath.Join(s.disks[index].Directory, "filler*"))
				for _, path := range fillers {
					testutil.RequireNoError(s.t, os.Remove(path))
				}
			}
		},
		"swapped": func(s *diskServer, index int) ([]string, func()) {
			left, right := s.disks[index], s.disks[(index+1)%serverDiskCount]
			leftPath, rightPath := left.Directory, right.Directory
			left.Unmount(s.t)
			right.Unmount(s.t)
			left.MountAt(s.t, rightPath)
			right.MountAt(s.t, leftPath)
			return nil, func() {}
		},
	}
}

func (s *diskServer) runFault(injectFault diskFault, index int, restarts bool) {
	var offline []string
	var repair func()
	if restarts {
		testutil.RequireNoError(s.t, s.Peer(0).Stop())
		offline, repair = injectFault(s, index)
		s.RestartPeer(0)
	}
	receivedBytes, stopLoad := s.getStatus().ReceivedContentBytes, s.startLoad()
	if !restarts {
		offline, repair = injectFault(s, index)
	}
	s.PutFile(1, fmt.Sprint("film/trigger", index), testutil.GenerateBytes(100+index, triggerSize))
	failedIndex := -1
	if s.waitForOffline(offline...); len(offline) > 0 {
		failedIndex = index
		s.WaitUntil(func() error {
			health, err := s.Peer(1).Client().GetHealth(s.t.Context(), apitype.HealthRequest{})
			if err == nil && (len(health.FailedDisks) != 1 || health.FailedDisks[0].Path != offline[0]) {
				err = fmt.Errorf("health names the disks %v", health.FailedDisks)
			}
			return err
		})
	}
	s.requireCopies(failedIndex)
	loadBytes := stopLoad()
	s.saved[fmt.Sprint("film/during", index)] = 200 + index
	s.PutFile(0, fmt.Sprint("film/during", index), testutil.GenerateBytes(200+index, loadFileSize))
	repair()
	s.waitForOffline()
	s.WaitForProject("film")
	s.requireCopies(-1)
	if fetchedBytes := s.getStatus().ReceivedContentBytes - receivedBytes; fetchedBytes > loadBytes+triggerSize+serverClipSize/4 {
		s.t.Errorf("the server has fetched %d bytes, and the load has saved %d", fetchedBytes, loadBytes)
	}
}

func TestFaultOfOneOfFourDisksCostsOnlyItsPacks(t *testing.T) {
	t.Parallel()
	for name, injectFault := range listDiskFaults() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startDiskServer(t)
			for round := range testutil.SelectSize(2, 2*serverDiskCount) {
				s.runFault(injectFault, (round+round/serverDiskCount)%serverDiskCount, round%2 == 1)
			}
			s.requireEverything()
		})
	}
}

func TestDisksAreRemovedAcrossKillsAndALostOneIsFetchedAgain(t *testing.T) {
	t.Parallel()
	s := startDiskServer(t)
	stopLoad := s.startLoad()
	_, err := s.Peer(0).Client().RemoveDisk(t.Context(), apitype.RemoveDiskRequest{Path: s.disks[0].Directory})
	testutil.RequireNoError(t, err)
	s.RestartPeer(0)
	stopLoad()
	waitForValue(t, serverDiskCount-1, func() int { return len(s.getStatus().Disks) })
	testutil.RequireContains(t, s.RunCommand(0, "disk", "remove", s.disks[1].Directory), "moved to the other disks")
	testutil.RequireEqual(t, true, s.getStatus().ReceivedContentBytes < serverClipSize)

	s.disks[2].ShutDown(t)
	s.waitForOffline(s.disks[2].Directory)
	for _, command := range [][]string{{"disk", "remove", s.disks[2].Directory}, {"reclaim"}, {"evict", getClipPath(3)}} {
		_, err = s.Peer(0).RunCommand(t.Context(), command[0], command[1:]...)
		testutil.RequireErrorText(t, "offline", err)
	}
	testutil.ExpectFailure(t, err) // The evicted clip is on another disk, and peer 1 has it.
	s.RunCommand(0, "disk", "remove", "--lost", s.disks[2].Directory)
	s.requireCopies(-1)
	s.requireEverything()
}
