//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/clustertest"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// faultRun is a modelRun whose peer and mount are processes, and whose peer has a disk of its own.
type faultRun struct {
	*modelRun
	cluster *clustertest.Cluster
	peer    *launcher.Peer
	mount   *exec.Cmd
	// fillerPath is the file that fills the disk, and may be absent.
	fillerPath string
}

// startMountProcess returns once the project is listed on mountPoint.
func startMountProcess(t *testing.T, cluster *clustertest.Cluster, peer *launcher.Peer, mountPoint string) *exec.Cmd {
	command := peer.NewCommand(t.Context(), "mount", "--write", "--timeout", "2m", mountPoint)
	testutil.RequireNoError(t, peer.StartCommand(command))
	t.Cleanup(func() {
		_ = command.Wait() // The end of the context has killed it.
		_ = unix.Unmount(mountPoint, unix.MNT_DETACH)
	})
	cluster.WaitUntil(func() error {
		_, err := os.ReadDir(filepath.Join(mountPoint, "film"))
		return err
	})
	return command
}

func (r *faultRun) killMount() {
	testutil.RequireNoError(r.t, r.mount.Process.Kill())
	_ = r.mount.Wait() // It reports the signal.
	for index, file := range r.actual.files {
		if file != nil {
			file.Close()
			r.actual.files[index] = nil
		}
	}
	r.closeFiles()
	testutil.RequireNoError(r.t, unix.Unmount(filepath.Dir(r.actual.root), unix.MNT_DETACH))
	r.mount = startMountProcess(r.t, r.cluster, r.peer, filepath.Dir(r.actual.root))
}

// fillDisk returns once the drive refuses a write. Less than half of the reserve is then free.
func (r *faultRun) fillDisk() {
	const freeBytes = 16 << 20
	var usage unix.Statfs_t
	r.emptyDisk()
	testutil.RequireNoError(r.t, unix.Statfs(filepath.Dir(r.fillerPath), &usage))
	testutil.RunProgram(r.t, "fallocate", "-l", fmt.Sprint(int64(usage.Bavail)*usage.Bsize-freeBytes), r.fillerPath)
	probePath := filepath.Join(r.actual.root, "probe.tmp")
	r.cluster.WaitUntil(func() error {
		if err := os.WriteFile(probePath, []byte("probe"), 0o644); !errors.Is(err, syscall.ENOSPC) {
			return fmt.Errorf("expected ENOSPC, actual %w", err)
		}
		return nil
	})
	testutil.RequireNoError(r.t, os.RemoveAll(probePath))
}

func (r *faultRun) emptyDisk() { testutil.RequireNoError(r.t, os.RemoveAll(r.fillerPath)) }

// repeatWithSpace makes room when the drive refuses operation, and repeats that.
func (r *faultRun) repeatWithSpace(operation modelOperation) modelOperation {
	return modelOperation{operation.description, func(m *modelTree) (result string, err error) {
		r.cluster.WaitUntil(func() error {
			if result, err = operation.apply(m); !errors.Is(err, syscall.ENOSPC) {
				return nil
			}
			r.emptyDisk()
			return err
		})
		return result, err
	}}
}

func (r *faultRun) setPaused(isPaused bool) {
	r.emptyDisk()
	_, err := r.peer.Client().UpdateNetworkSettings(r.t.Context(), apitype.NetworkUpdate{Paused: &isPaused})
	testutil.RequireNoError(r.t, err)
}

// acceptFiles closes each file as a writer, which publishes those that were open at a kill of the mount.
func (r *faultRun) acceptFiles() error {
	return filepath.WalkDir(r.actual.root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return errors.Join(err, file.Close())
	})
}

func startFaultRun(t *testing.T, seed uint64) *faultRun {
	disk, mountPoint := testutil.MountDisk(t, 1<<30, "rw"), filepath.Join(t.TempDir(), "mount")
	cluster := clustertest.Start(t, 2, launcher.Options{})
	cluster.CreateProject("film")
	r := &faultRun{cluster: cluster, peer: cluster.Peer(1), fillerPath: filepath.Join(disk.Directory, "filler")}
	testutil.RequireNoError(t, r.peer.Stop())
	testutil.RunProgram(t, "sh", "-ec", `mv "$0" "$1"; ln -s "$1" "$0"`, r.peer.Directory, filepath.Join(disk.Directory, "peer"))
	testutil.RequireNoError(t, r.peer.Start(t.Context()))
	r.modelRun, r.mount = newModelRun(t, seed, filepath.Join(mountPoint, "film")), startMountProcess(t, cluster, r.peer, mountPoint)
	return r
}

func TestRandomOperationsMatchAPlainDirectoryThroughKillsAndAFullDisk(t *testing.T) {
	if !isAdapter("") {
		t.Skip("the command pmesh has only go-fuse on Linux")
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	testutil.RequirePrerequisite(t, errors.Join(err, device.Close()))
	for seed := range uint64(testutil.SelectSize(1, 24)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := startFaultRun(t, seed)
			defer r.closeFiles()
			killPeer := func() {
				r.peer.Kill()
				testutil.RequireNoError(t, r.peer.Start(t.Context()))
			}
			faults := []struct {
				name  string
				apply func()
			}{
				{"kill the peer", killPeer}, {"kill the mount", r.killMount}, {"fill the disk", r.fillDisk},
				{"go offline", func() { r.setPaused(true) }}, {"go online", func() { r.setPaused(false) }},
			}
			for _, index := range rand.New(rand.NewPCG(seed, 1)).Perm(3 * len(faults)) {
				for range r.random.IntN(60) {
					r.applyOperation(r.repeatWithSpace(r.generateOperation()))
				}
				// The fault comes before, during or after a publication.
				time.Sleep(time.Duration(r.random.Int64N(int64(100 * time.Millisecond))))
				fault := faults[index%len(faults)]
				r.steps = append(r.steps, fault.name)
				fault.apply()
				testutil.RequireNoError(t, r.compareTrees(r.actual.root, false))
			}
			r.closeFiles()
			r.setPaused(false)
			testutil.RequireNoError(t, r.acceptFiles())
			published := filepath.Join(t.TempDir(), "published")
			startMountProcess(t, r.cluster, r.cluster.Peer(0), published)
			r.cluster.WaitUntil(func() error { return r.compareTrees(filepath.Join(published, "film"), true) })
			testutil.RequireNoError(t, r.compareTrees(r.actual.root, false))
		})
	}
}
