package bench

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// runCommand runs command to its end and returns its CPU time.
func runCommand(command *exec.Cmd) (time.Duration, error) {
	if output, err := command.CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%s: %w: %s", command, err, strings.TrimSpace(string(output)))
	}
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), nil
}

// putPayload runs "pmesh put" on payloadName in directory and returns the command's CPU time.
func putPayload(ctx context.Context, peer *launcher.Peer, directory string) (time.Duration, error) {
	return runCommand(peer.NewCommand(ctx, "put", filepath.Join(directory, payloadName), projectName+"/"+payloadName))
}

// waitForBlobs waits until receiver has indexed as many blobs as sender. Unlike a fingerprint, that
// count costs a busy peer nothing to report.
func waitForBlobs(ctx context.Context, sender, receiver *launcher.Peer) error {
	expected, err := sender.Client().GetStatus(ctx)
	if err != nil {
		return err
	}
	return pollUntil(ctx, func() (bool, error) {
		actual, err := receiver.Client().GetStatus(ctx)
		return actual.BlobCount >= expected.BlobCount, err
	})
}

// waitForReplica waits until receiver has the current claims of sender and all of their content.
func waitForReplica(ctx context.Context, sender, receiver *launcher.Peer) error {
	expected, err := sender.Client().GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	if err := waitForBlobs(ctx, sender, receiver); err != nil {
		return err
	}
	return pollUntil(ctx, func() (bool, error) {
		actual, err := receiver.Client().GetProject(ctx, projectName)
		return actual.ClaimFingerprint == expected.ClaimFingerprint && actual.IncompleteCount == 0 && actual.State != apitype.StateCatchingUp, err
	})
}

// verifyRemoteFiles reads files from peer, without waiting for replication, and compares their digests.
func verifyRemoteFiles(ctx context.Context, peer *launcher.Peer, files []*inputFile) error {
	return launcher.RunParallel(ctx, files, func(ctx context.Context, file *inputFile) error {
		content, err := peer.Client().OpenFile(ctx, projectName+"/"+file.path, client.ReadOptions{})
		if err != nil {
			return fmt.Errorf("read %s on %s: %w", file.path, peer.Name, err)
		}
		defer content.Close()
		actual, _, err := hashStream(content)
		if err == nil && actual != file.digest {
			err = fmt.Errorf("%s on %s has SHA-256 %x, expected %x", file.path, peer.Name, actual, file.digest)
		}
		return err
	})
}

func listProcessIDs(peers []*launcher.Peer) (processIDs []int) {
	for _, peer := range peers {
		processIDs = append(processIDs, peer.ProcessID())
	}
	return processIDs
}

// putGeneratedTree saves fileCount files below remotePath in one request, without local files.
func putGeneratedTree(ctx context.Context, peer *launcher.Peer, remotePath string, fileCount int, generate func(index int) (path, content string)) error {
	_, err := tarstream.Pipe(func(output io.Writer) error {
		return tarstream.Write(ctx, output, func(int64) {}, func(submit func(tarstream.Opener) error) (err error) {
			for index := 0; index < fileCount && err == nil; index++ {
				path, content := generate(index)
				err = submit(func() (tarstream.Member, error) {
					return tarstream.Member{Name: path, ModTime: time.Now(), Size: int64(len(content)), Content: io.NopCloser(strings.NewReader(content))}, nil
				})
			}
			return err
		})
	}, func(archive io.Reader) (apitype.ImportResult, error) {
		return peer.Client().PutTree(ctx, remotePath, archive)
	})
	return err
}

func setPaused(ctx context.Context, target *launcher.Peer, isPaused bool) error {
	_, err := target.Client().UpdateNetworkSettings(ctx, apitype.NetworkUpdate{Paused: &isPaused})
	return err
}
