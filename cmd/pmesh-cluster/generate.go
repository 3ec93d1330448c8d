package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/workload"
)

func newGenerateCommand() *cobra.Command {
	var options workload.Options
	description := "Print the schedule of a workload. Equal flags give equal schedules.\n\nWorkloads:"
	for _, item := range workload.ListWorkloads() {
		description += fmt.Sprintf("\n  %-17s %s", item.Name, item.Description)
	}
	command := &cobra.Command{
		Use:   "generate WORKLOAD",
		Short: "Print the schedule of a workload",
		Long:  description,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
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
	flags.Func("duration", "length of the load in `SECONDS`, or with a unit (default 60, and 150 for households)", func(text string) (err error) {
		options.Duration, err = parseLoadDuration(text)
		return err
	})
	flags.Float64Var(&options.EditRate, "edit-rate", 0, "small edits a second (default: the workload's)")
	flags.Float64Var(&options.ChunkRate, "chunk-rate", 0, "mean new bulk chunks a second (default: the workload's)")
	households := &options.Households
	flags.Float64Var(&households.SlowDownloadMbit, "slow-download", 0, "households: download rate of the slowest links in `MBIT_S` (default 20)")
	flags.Float64Var(&households.DocumentRate, "document-rate", 0, "households: documents of 1 to 3 MB a second, each of which a follower reads")
	flags.Float64Var(&households.AuthorScale, "author-scale", 0, "households: `FACTOR` of the number of footage authors (default 1)")
	flags.BoolVar(&households.HasPrivateProjects, "private", false, "households: make a third of the projects private to their crews")
	flags.BoolVar(&households.OmitsFootage, "no-footage", false, "households: save no clips")
	flags.BoolVar(&households.OmitsChurn, "no-churn", false, "households: keep all peers running")
	flags.BoolVar(&households.OmitsHosts, "no-hosts", false, "households: make no peer a host of the pool")
	return command
}

func parseLoadDuration(text string) (time.Duration, error) {
	if _, err := strconv.ParseFloat(strings.TrimSpace(text), 64); err == nil {
		text += "s"
	}
	duration, err := units.ParseDuration(text)
	if err == nil && duration <= 0 {
		err = fmt.Errorf("duration is %s, expected at least 1s", duration)
	}
	return duration, err
}
