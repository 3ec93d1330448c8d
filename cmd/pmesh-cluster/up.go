package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func newUpCommand(flags *clusterFlags) *cobra.Command {
	var peerCount int
	var chunkSizeText string
	command := &cobra.Command{
		Use:   "up",
		Short: "Start and join peers, and run them until Ctrl-C",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if peerCount < 1 || peerCount > schedule.MaxPeerCount {
				return usageError{fmt.Errorf("--peers is %d, expected 1 to %d", peerCount, schedule.MaxPeerCount)}
			}
			chunkSize, err := units.ParseSize(chunkSizeText)
			if err != nil {
				return usageError{fmt.Errorf("--chunk-size: %w", err)}
			}
			return flags.runWithOptions(command, func(options launcher.Options) error {
				options.Peers, options.ChunkSize = launcher.NewPeerSpecs(peerCount), chunkSize
				return runUp(command.Context(), options, command.OutOrStdout())
			})
		},
	}
	command.Flags().IntVar(&peerCount, "peers", 3, "number of peers")
	command.Flags().StringVar(&chunkSizeText, "chunk-size", "2MiB", "mean chunk `SIZE` of a new mesh")
	return command
}

func runUp(ctx context.Context, options launcher.Options, output io.Writer) (err error) {
	cluster, err := launcher.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	peers := cluster.Peers()
	if err := launcher.WaitForCatalog(ctx, peers...); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PEER\tPID\tLISTEN\tAPI\tDIRECTORY")
	for _, peer := range peers {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", peer.Name, peer.ProcessID(), peer.Endpoint.Listen, peer.Endpoint.API, peer.Directory)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(output, "\nThe mesh is ready; Ctrl-C stops it. To talk to a peer:\n  %q --dir %q status\n", options.Binary, peers[0].Directory)
	<-ctx.Done()
	return launcher.RunParallel(context.WithoutCancel(ctx), peers, func(_ context.Context, peer *launcher.Peer) error { return peer.Stop() })
}
