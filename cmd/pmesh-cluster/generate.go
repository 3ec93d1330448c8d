package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/workload"
)

func newGenerateCommand() *cobra.Command {
	var options workload.Options
	var durationText string
	description := "Print the schedule of a workload. Equal flags give equal schedules.\n\nWorkloads:"
	for _, item := range workload.ListWorkloads() {
		description += fmt.Sprintf("\n  %-17s %s", item.Name, item.Description)
	}
	command := &cobra.Command{
		Use:   "generate WORKLOAD",
		Short: "Print the schedule of a workload",
		Long:  description,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if _, err := strconv.ParseFloat(strings.TrimSpace(durationText), 64); err == nil {
				durationText += "s"
			}
			if options.Duration, err = units.ParseDuration(durationText); err != nil {
				return usageError{fmt.Errorf("--duration: %w", err)}
			}
			plan, err := workload.Generate(arguments[0], options)
			if err != nil {
				return usageError{err}
			}
			return plan.Encode(command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of all random choices")
	flags.IntVar(&options.PeerCount, "peers", 20, "number of peers")
	flags.StringVar(&durationText, "duration", "60", "length of the load in `SECONDS`, or with a unit")
	flags.Float64Var(&options.EditRate, "edit-rate", 0, "small edits a second (default: the workload's)")
	flags.Float64Var(&options.ChunkRate, "chunk-rate", 0, "mean new bulk chunks a second (default: the workload's)")
	return command
}
