package main

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/runner"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// linkFlags vary the emulated links of households.
type linkFlags struct {
	queueDelay  time.Duration
	lossPercent float64
}

func (f *linkFlags) registerFlags(command *cobra.Command) {
	command.Flags().DurationVar(&f.queueDelay, "queue-delay", 500*time.Millisecond, "households: size of the buffer of each uplink and downlink")
	command.Flags().Float64Var(&f.lossPercent, "loss", 0, "households: `PERCENT` of the packets between households that are lost")
}

// validateNetworkFlags checks the flags whose meaning depends on whether plan has households.
func (f *runFlags) validateNetworkFlags(command *cobra.Command, plan *schedule.Schedule) error {
	hasLinkFlags := command.Flags().Changed("queue-delay") || command.Flags().Changed("loss")
	hasUplinkFlags := f.nat != natFlags{natPercent: f.nat.natPercent}
	switch {
	case hasLinkFlags && !plan.HasHouseholds():
		return errors.New("--queue-delay and --loss need a schedule with households")
	case command.Flags().Changed("loss") && f.hosts.isEnabled():
		return errors.New("--hosts excludes --loss")
	case !plan.HasHouseholds() && f.nat.isEnabled() && f.hosts.isEnabled():
		return errors.New("--hosts excludes --nat and the uplink flags")
	case !plan.HasHouseholds():
		return nil
	case hasUplinkFlags || f.attachPath != "" || f.hosts.hasDedicatedHosts:
		return errors.New("a schedule with households excludes --mixed-network, the uplink flags, --attach and --dedicated-hosts")
	case f.hosts.isEnabled() && len(f.hosts.names) != len(plan.Households):
		return fmt.Errorf("--hosts has %d machines, expected one for each of the %d households", len(f.hosts.names), len(plan.Households))
	case f.links.queueDelay <= 0:
		return fmt.Errorf("--queue-delay is %s, expected a positive duration", f.links.queueDelay)
	case f.links.lossPercent >= 0 && f.links.lossPercent < 100:
		return nil
	}
	return fmt.Errorf("--loss is %v, expected at least 0 and less than 100", f.links.lossPercent)
}

func (f *runFlags) runInHouseholds(command *cobra.Command, plan *schedule.Schedule, history io.Writer, options runner.Options) (err error) {
	networkOptions := netlab.HouseholdOptions{
		BasePort: f.hosts.layout.BasePort, NATPercent: f.nat.natPercent, QueueDelay: f.links.queueDelay, LossRate: f.links.lossPercent / 100,
	}
	var households *netlab.HouseholdNetwork
	if f.hosts.isEnabled() {
		households, err = netlab.NewMachineHousehold(plan.Header, networkOptions, f.hosts.layout.Hosts, f.hosts.hostIndex)
	} else {
		households, err = netlab.NewEmulatedHouseholds(command.Context(), plan.Header, networkOptions)
	}
	if err != nil {
		return fmt.Errorf("create the households' network: %w", err)
	}
	options.Cluster.Network, options.ReadLinkTraffic = households, households.ReadLinkTraffic
	// The routers map no ports on request. A later setting overrides these.
	options.Cluster.Settings = append([]string{netlab.MDNSSetting, "port_mapping = false"}, options.Cluster.Settings...)
	err = runner.Run(command.Context(), plan, history, options)
	if !f.hosts.isEnabled() {
		command.PrintErrln(households.DescribeEmulation())
	}
	return err
}
