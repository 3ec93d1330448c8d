package bench

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
)

func newSixKeepersBenchmark() Benchmark {
	return Benchmark{
		Name: "six-keepers", Targets: []string{"T14"}, Description: "a clip of 200 MiB to the folders of six keepers on home links",
		Pmesh:     func(ctx context.Context, t *Trial) error { return measureSixKeepers(ctx, t, homeJob{}.startPmesh) },
		Syncthing: func(ctx context.Context, t *Trial) error { return measureSixKeepers(ctx, t, startHomeSyncthing) },
	}
}

func measureSixKeepers(ctx context.Context, t *Trial, startMesh startHomeFunc) error {
	const keeperCount = 6
	lab, err := netlab.NewNested()
	if err != nil {
		return err
	}
	defer lab.Close()
	t.lab = lab.NewNetwork(func(int) (*netlab.Node, error) {
		host, err := lab.AddHost()
		if err != nil {
			return nil, err
		}
		return host, host.ConnectToInternet(homeUplink)
	})
	mesh, err := startMesh(ctx, t, 1+keeperCount)
	if err != nil {
		return err
	}
	clip := &inputFile{path: payloadName, size: int64(t.ScaleCount(200, 1)) * mebibyte}
	latencies, err := replicateEdit(ctx, mesh, 0, clip.path, []*inputFile{clip})
	if err != nil {
		return err
	}
	t.RecordValue(Metric{"T14", "Time until six keepers have the clip", "s", "105 s", ""}, slices.Max(latencies)/1000)
	return nil
}
