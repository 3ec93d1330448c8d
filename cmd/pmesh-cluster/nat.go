package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/runner"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// natFlags put every peer of a run in its own network namespace.
type natFlags struct {
	natPercent int
	uplink     netlab.Uplink
	isMixed    bool
}

func (f *natFlags) registerFlags(command *cobra.Command) {
	command.Flags().IntVar(&f.natPercent, "nat", 0, "`PERCENT` of the peers that are each behind a NAT router; writes links.jsonl")
	command.Flags().BoolVar(&f.isMixed, "mixed-network", false, "put most peers behind NAT and six on two shared LANs, with mixed rates and round trips")
	command.Flags().DurationVar(&f.uplink.Delay, "uplink-delay", 0, "delay of each peer's uplink in each direction; a round trip has four")
	command.Flags().Func("uplink-rate", "upload `RATE` of each peer, such as 20Mbit/s", func(text string) error {
		bytesPerSecond, err := config.ParseRate(text)
		f.uplink.BitsPerSecond = 8 * bytesPerSecond
		return err
	})
}

func (f *natFlags) isEnabled() bool { return *f != natFlags{} }

func (f *natFlags) validateFlags() error {
	switch {
	case f.natPercent < 0 || f.natPercent > 100:
		return fmt.Errorf("--nat is %d, expected 0 to 100", f.natPercent)
	case f.isMixed && *f != natFlags{isMixed: true}:
		return errors.New("--mixed-network excludes --nat and the uplink flags")
	case f.uplink.Delay < 0:
		return fmt.Errorf("--uplink-delay is %s, expected at least 0", f.uplink.Delay)
	}
	return nil
}

func (f *runFlags) runInLab(command *cobra.Command, plan *schedule.Schedule, history io.Writer, options runner.Options) error {
	lab, err := netlab.New()
	if err != nil {
		return err
	}
	options.Cluster.Network = lab.NewHomeNetwork(f.nat.natPercent, f.nat.uplink)
	if f.nat.isMixed {
		options.Cluster.Network, options.Cluster.Settings = lab.NewMixedNetwork(), append(options.Cluster.Settings, netlab.MDNSSetting)
	}
	samples, err := os.Create(f.getOutputPath("links.jsonl"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(command.Context())
	var sampler sync.WaitGroup
	var last netlab.LinkSample
	var sampleErr error
	sampler.Go(func() { last, sampleErr = netlab.SampleLinks(ctx, options.Cluster.Directory, samples) })
	err = runner.Run(ctx, plan, history, options)
	cancel()
	sampler.Wait()
	fmt.Fprintln(command.ErrOrStderr(), last)
	return errors.Join(err, sampleErr, samples.Close())
}
