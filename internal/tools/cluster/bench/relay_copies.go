package bench

import (
	"cmp"
	"context"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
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
	size := t.ScaleCount(12, 1) * mebibyte
	bytesBefore, beforeErr := pmeshFolders(peers).ReadSentBytes(ctx, 0)
	duration, err := replicateRandomFile(ctx, author, receivers, size)
	bytesAfter, afterErr := pmeshFolders(peers).ReadSentBytes(ctx, 0)
	if err := cmp.Or(beforeErr, err, afterErr); err != nil {
		return err
	}
	t.RecordValue(Metric{"T32", "Copies that the only relay uploads for each keeper", "", "1.15", ""}, float64(bytesAfter-bytesBefore)/float64(size*receiverCount))
	t.RecordValue(Metric{"T32", "Time until all keepers have the file", "s", "", ""}, duration.Seconds())
	return nil
}
