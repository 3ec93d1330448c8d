package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/coordinator"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/runner"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

// The files in the output directory through which the operator coordinates the machines.
const (
	inviteFileName = "invite.txt"
	readyFileName  = "ready"
	startFileName  = "start-time.txt"
	stopFileName   = "stop"
)

// hostFlags describe this machine's part of a run on several machines.
type hostFlags struct {
	names             []string
	hostIndex         int
	invite            string
	recoveryKeyPath   string
	hasDedicatedHosts bool
	coordinatorPort   uint16

	layout     network.HostLayout
	localPeers []int
	startTime  time.Time
}

func (f *hostFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.names, "hosts", nil, "run on several machines: their `NAMES` or IPv4 addresses, separated by commas")
	flags.IntVar(&f.hostIndex, "host-index", 0, "index of this machine in --hosts")
	flags.BoolVar(&f.hasDedicatedHosts, "dedicated-hosts", false, "run each peer that keeps all projects alone on one of the last machines of --hosts")
	flags.Uint16Var(&f.layout.BasePort, "base-port", 10000, "listen port of each machine's first peer")
	flags.Uint16Var(&f.coordinatorPort, "coordinator-port", 0, "machine 0 passes the invites and the start time on this `PORT`, without authentication")
	flags.StringVar(&f.invite, "invite", "", "contents of the invite.txt that machine 0 writes to its output directory; with households, its line number --host-index")
	flags.StringVar(&f.recoveryKeyPath, "recovery-key", "", "`FILE` with the recovery.key of peer 0, which the workload mixed needs on the other machines")
	flags.Func("start-time", "agreed `TIME` of time_ms 0 on all machines, such as 2027-01-31T12:00:00Z (default: wait for "+startFileName+" in the output directory)",
		func(text string) (err error) {
			if text != "" {
				f.startTime, err = units.ParseTime(text, time.Now())
			}
			return err
		})
}

func (f *hostFlags) isEnabled() bool { return len(f.names) > 0 }

func (f *hostFlags) validateFlags() error {
	switch {
	case !f.isEnabled() && (f.invite != "" || !f.startTime.IsZero() || f.hostIndex != 0):
		return errors.New("--invite, --start-time and --host-index need --hosts")
	case !f.isEnabled() && (f.hasDedicatedHosts || f.coordinatorPort != 0):
		return errors.New("--dedicated-hosts and --coordinator-port need --hosts")
	case !f.isEnabled():
		return nil
	case f.hostIndex < 0 || f.hostIndex >= len(f.names):
		return fmt.Errorf("--host-index is %d, expected 0 to %d", f.hostIndex, len(f.names)-1)
	case f.coordinatorPort != 0 && (f.invite != "" || !f.startTime.IsZero()):
		return errors.New("--coordinator-port excludes --invite and --start-time")
	case f.coordinatorPort == 0 && (f.hostIndex == 0) != (f.invite == ""):
		return fmt.Errorf("--host-index is %d: every machine but 0 needs --invite, and machine 0 takes none", f.hostIndex)
	case !f.startTime.IsZero() && time.Until(f.startTime) < 0:
		return fmt.Errorf("--start-time %s is in the past", f.startTime.Format(time.RFC3339))
	}
	return nil
}

func (f *hostFlags) resolveLayout(ctx context.Context, header schedule.Header) error {
	peerCount := len(header.Peers)
	if len(f.names) > peerCount {
		return usageError{fmt.Errorf("--hosts has %d machines for %d peers", len(f.names), peerCount)}
	}
	f.layout.PeerCount = peerCount
	for _, peer := range header.Peers {
		if f.hasDedicatedHosts && peer.Keeps.All {
			f.layout.DedicatedPeers = append(f.layout.DedicatedPeers, peer.Peer)
		}
	}
	if count := len(f.layout.DedicatedPeers); f.hasDedicatedHosts && count >= len(f.names) {
		return usageError{fmt.Errorf("--hosts has %d machines, and --dedicated-hosts needs more than the %d peers that keep all projects", len(f.names), count)}
	}
	for _, name := range f.names {
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", strings.TrimSpace(name))
		if err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
		f.layout.Hosts = append(f.layout.Hosts, addresses[0].Unmap())
	}
	switch {
	case !f.isEnabled():
		return nil
	case header.HasHouseholds():
		f.localPeers = header.ListHouseholdPeers()[f.hostIndex]
	default:
		f.localPeers = f.layout.ListPeers(f.hostIndex)
	}
	if len(f.localPeers) == 0 {
		return usageError{fmt.Errorf("--dedicated-hosts leaves machine %d without peers", f.hostIndex)}
	}
	return nil
}

// removeStaleFiles removes the files of an earlier run that would tell the operator to continue too early.
func (f *hostFlags) removeStaleFiles(outputDirectory string) error {
	if !f.isEnabled() {
		return nil
	}
	err := errors.Join(os.RemoveAll(filepath.Join(outputDirectory, readyFileName)), os.RemoveAll(filepath.Join(outputDirectory, stopFileName)))
	if f.hostIndex == 0 {
		err = errors.Join(err, os.RemoveAll(filepath.Join(outputDirectory, inviteFileName)))
	}
	return err
}

func (f *hostFlags) configureShard(options *runner.Options, outputDirectory string) {
	invitePath := filepath.Join(outputDirectory, inviteFileName)
	options.Shard = &runner.Shard{
		Peers: f.localPeers,
		WaitForStartTime: func(ctx context.Context) (time.Time, error) {
			if !f.startTime.IsZero() {
				return f.startTime, nil
			}
			options.Cluster.Logger.Info("waiting for the start time", "path", filepath.Join(outputDirectory, startFileName))
			return waitForStartFile(ctx, outputDirectory)
		},
		IsStopRequested: func() bool {
			_, err := os.Stat(filepath.Join(outputDirectory, stopFileName))
			return err == nil
		},
		PublishInvite: func(invite string) error {
			options.Cluster.Logger.Info("writing the invite for the other machines", "path", invitePath)
			return atomicfile.Write(invitePath, []byte(invite+"\n"))
		},
	}
	options.Cluster.Invite, options.Cluster.RecoveryKeyPath = strings.TrimSpace(f.invite), f.recoveryKeyPath
}

// connectCoordinator follows configureShard, and replaces the files for the invite and the start time.
func (f *hostFlags) connectCoordinator(ctx context.Context, options *runner.Options) (closeServer func() error, err error) {
	client := coordinator.Client{Address: netip.AddrPortFrom(f.layout.Hosts[0], f.coordinatorPort).String(), MachineIndex: f.hostIndex}
	options.Shard.WaitForStartTime = client.WaitForStartTime
	if f.hostIndex > 0 {
		options.Cluster.Logger.Info("waiting for the invite", "coordinator", client.Address)
		options.Cluster.Invite, err = client.WaitForInvite(ctx)
		return func() error { return nil }, err
	}
	listener, err := net.Listen("tcp", client.Address)
	if err != nil {
		return nil, fmt.Errorf("--coordinator-port: %w", err)
	}
	server := coordinator.StartServer(listener, len(f.names))
	options.Shard.PublishInvite = func(lines string) error {
		server.PublishInvites(strings.Split(lines, "\n"))
		return nil
	}
	return server.Close, nil
}

// waitForStartFile reports that the setup has ended, and returns the time that is written in response.
func waitForStartFile(ctx context.Context, outputDirectory string) (start time.Time, err error) {
	startPath := filepath.Join(outputDirectory, startFileName)
	if err := errors.Join(os.RemoveAll(startPath), os.WriteFile(filepath.Join(outputDirectory, readyFileName), nil, 0o600)); err != nil {
		return start, err
	}
	const pollInterval = 50 * time.Millisecond
	var text []byte
	if cause := timing.PollUntil(ctx, pollInterval, pollInterval, func() bool {
		text, err = os.ReadFile(startPath)
		return len(text) > 0 || (err != nil && !errors.Is(err, fs.ErrNotExist))
	}); cause != nil || err != nil {
		return start, cmp.Or(cause, err)
	}
	return units.ParseTime(string(text), time.Now())
}
