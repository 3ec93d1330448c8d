package main

import (
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/demo"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

func newDemoCommand(flags *clusterFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show replication, deduplication, the merge of offline edits and the repair of a pool",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.requireEmptyDirectory(); err != nil {
				return err
			}
			return flags.runWithOptions(command, func(options launcher.Options) error {
				options.Logger = nil
				return demo.Run(command.Context(), options, command.OutOrStdout())
			})
		},
	}
}
