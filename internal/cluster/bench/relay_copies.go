package bench

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/cluster/netlab"
)

// measureRelayCopies counts what peer 0 uploads when it relays every link among keepers behind symmetric NATs.
func measureRelayCopies(ctx context.Context, t *Trial) error {
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	defer lab.Close()
	t.lab = lab.NewNetwork(func(peer int) (*netlab.Node, error) {
		host, err := lab.AddHost()
		if err != nil {
			return nil, err
		}
		if peer == 0 {
			return host, host.ConnectToInternet(homeUplink)
		}
		router, err := lab.AddRouter(netlab.RandomNAT, homeUplink)
		if err != nil {
			return nil, err
		}
		return host, host.JoinLAN(router)
	})
	receiverCount := min(t.ScaleCount(160, 2), 16)
	peers, err := t.startPeers(ctx, 2+receiverCount, 0)
	if err != nil {
		return err
	}
	author, receivers := peers[1], peers[2:]
	if err := launcher.CreateProject(ctx, projectName, peers[1:]...); err != nil {
		return err
	}
	content := make([]byte, t.ScaleCount(12, 1)*mebibyte)
	_, _ = rand.Read(content) // Documented never to return an error.
	bytesBefore, beforeErr := pmeshFolders(peers).ReadSentBytes(ctx, 0)
	startTime := time.Now()
	_, err = author.Client().PutFile(ctx, projectName+"/"+payloadName, bytes.NewReader(content), client.PutOptions{})
	for index := 0; index < len(receivers) && err == nil; index++ {
		err = waitForReplica(ctx, author, receivers[index])
	}
	duration := time.Since(startTime)
	bytesAfter, afterErr := pmeshFolders(peers).ReadSentBytes(ctx, 0)
	if err := cmp.Or(beforeErr, err, afterErr); err != nil {
		return err
	}
	t.RecordValue(Metric{"T32", "Copies that the only relay uploads for each keeper", "", "1.15", ""}, float64(bytesAfter-bytesBefore)/float64(len(content)*receiverCount))
	t.RecordValue(Metric{"T32", "Time until all keepers have the file", "s", "", ""}, duration.Seconds())
	return launcher.RunParallel(ctx, receivers, func(ctx context.Context, receiver *launcher.Peer) error {
		return verifyRemoteFiles(ctx, receiver, []*inputFile{{path: payloadName, digest: sha256.Sum256(content)}})
	})
}
