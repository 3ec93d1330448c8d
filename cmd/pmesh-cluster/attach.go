package main

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/schedule"
)

func (f *runFlags) runAttached(command *cobra.Command, plan *schedule.Schedule) (err error) {
	if hasPartitions(plan) {
		return usageError{errors.New("--attach excludes a schedule with partitions")}
	}
	if f.options.AttachedPeers, err = readAttachedPeers(f.attachPath); err != nil {
		return usageError{fmt.Errorf("--attach %s: %w", f.attachPath, err)}
	}
	f.options.Cluster.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if err := f.recordHistory(command, plan); err != nil {
		return err
	}
	return f.report.checkHistories(command, []string{f.getOutputPath(historyFileName)})
}

// readAttachedPeers reads a file with one line "HOST:PORT TOKEN" for each peer.
func readAttachedPeers(path string) (clients []*client.Client, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	err = schedule.ScanLines(file, func(line []byte) error {
		fields := strings.Fields(string(line))
		if len(fields) != 2 {
			return fmt.Errorf("found %d fields, expected HOST:PORT and TOKEN", len(fields))
		}
		clients = append(clients, client.New(fields[0], fields[1]))
		_, _, err := net.SplitHostPort(fields[0])
		return err
	})
	if err == nil && clients == nil {
		err = errors.New("the file lists no peer")
	}
	return clients, err
}
