package bench

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/bench/syncthing"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

// homeMesh is a folderMesh in which process 0 sends and the others receive.
type homeMesh interface {
	folderMesh
	ReadSentBytes(ctx context.Context, index int) (int64, error)
	// waitForImport returns once the sender has read files, which were moved to payloadName.
	waitForImport(ctx context.Context, files []*inputFile) error
	// countBacklogBytes returns a counter, averaged over the receivers, that grows with the backlog that they have got.
	// It is valid only after waitForImport.
	countBacklogBytes(ctx context.Context) (float64, error)
}

type startHomeFunc func(ctx context.Context, t *Trial, processCount int) (homeMesh, error)

func (j homeJob) startPmesh(ctx context.Context, t *Trial, peerCount int) (homeMesh, error) {
	if !j.hasFollowers {
		peers, err := t.StartKeepers(ctx, peerCount, 0)
		if err != nil {
			return nil, err
		}
		return pmeshFolders(peers), pmeshFolders(peers).requestFolders(ctx)
	}
	// The keeper is the sender, or else a further peer that goes offline.
	keeperIndex := min(j.absentFileCount, 1) * peerCount
	peers, err := t.startPeers(ctx, max(peerCount, keeperIndex+1), 0)
	if err != nil {
		return nil, err
	}
	keeper := peers[keeperIndex]
	if err := launcher.CreateProject(ctx, projectName, keeper); err != nil {
		return nil, err
	}
	err = launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error {
		if peer == keeper {
			return nil
		}
		return peer.Subscribe(ctx, apitype.SubscriptionRequest{Projects: []string{projectName}, Mode: apitype.ModeFollow})
	})
	if err == nil && j.absentFileCount > 0 {
		err = putAbsentFiles(ctx, keeper, t.ScaleCount(j.absentFileCount, 2))
	}
	if err == nil {
		err = waitForEqualClaims(ctx, keeper, peers)
	}
	if err == nil && j.absentFileCount > 0 {
		err = keeper.Stop()
	}
	if err != nil {
		return nil, err
	}
	folders := pmeshFolders(peers[:peerCount])
	return folders, folders.requestFolders(ctx)
}

// putAbsentFiles saves files of 8 kB and of 300 kB, which followers do not fetch while they have no folder.
func putAbsentFiles(ctx context.Context, holder *launcher.Peer, fileCount int) error {
	return putGeneratedTree(ctx, holder, projectName+"/archive", fileCount, func(index int) (path, content string) {
		data := make([]byte, []int{8_000, 8_000, 8_000, 300_000}[index%4])
		_, _ = rand.Read(data) // Documented never to return an error.
		return fmt.Sprintf("%d/%d", index%50, index), string(data)
	})
}

func waitForEqualClaims(ctx context.Context, source *launcher.Peer, peers []*launcher.Peer) error {
	expected, err := source.Client().GetProject(ctx, projectName)
	if err != nil {
		return err
	}
	return launcher.RunParallel(ctx, peers, func(ctx context.Context, peer *launcher.Peer) error {
		return launcher.WaitUntil(ctx, func() error {
			actual, err := peer.Client().GetProject(ctx, projectName)
			if err == nil && (actual.ClaimFingerprint != expected.ClaimFingerprint || actual.State == apitype.StateCatchingUp) {
				err = fmt.Errorf("%s is %s with %d claims, expected %d", peer.Name, actual.State, actual.ClaimCount, expected.ClaimCount)
			}
			return err
		})
	})
}

func (f pmeshFolders) ReadSentBytes(ctx context.Context, index int) (int64, error) {
	status, err := f[index].Client().GetStatus(ctx)
	return status.SentBytes, err
}

func (f pmeshFolders) waitForImport(ctx context.Context, files []*inputFile) error {
	return launcher.RunParallel(ctx, files, func(ctx context.Context, file *inputFile) error {
		return launcher.WaitUntil(ctx, func() error {
			_, err := f[0].Client().GetEntry(ctx, projectName+"/"+file.path, client.ListOptions{})
			return err
		})
	})
}

// countBacklogBytes subtracts what the sender has stored, because each save adds as much there as on a receiver.
func (f pmeshFolders) countBacklogBytes(ctx context.Context) (mean float64, err error) {
	for index, peer := range f {
		status, err := peer.Client().GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		if index == 0 {
			mean -= float64(status.StoredBytes)
		} else {
			mean += float64(status.StoredBytes) / float64(len(f)-1)
		}
	}
	return mean, nil
}

type homeSyncthing struct{ *syncthing.Mesh }

func startHomeSyncthing(ctx context.Context, t *Trial, deviceCount int) (homeMesh, error) {
	mesh, err := startSyncthing(ctx, t, deviceCount)
	return homeSyncthing{mesh}, err
}

func (s homeSyncthing) waitForImport(ctx context.Context, _ []*inputFile) error {
	return s.ReportChange(ctx, 0, payloadName)
}

func (s homeSyncthing) countBacklogBytes(ctx context.Context) (mean float64, err error) {
	receiverCount := len(s.ListProcessIDs()) - 1
	for index := range receiverCount {
		receivedBytes, err := s.ReadReceivedBytes(ctx, 1+index)
		if err != nil {
			return 0, err
		}
		mean += float64(receivedBytes) / float64(receiverCount)
	}
	return mean, nil
}
