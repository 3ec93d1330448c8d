package cli

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

const (
	minDiskPollInterval = 20 * time.Millisecond
	maxDiskPollInterval = time.Second
)

func newDiskCommand(app *application) *cobra.Command {
	return newParentCommand("disk", "Store this device's content on several disks", newDiskAddCommand(app), newDiskListCommand(app), newDiskRemoveCommand(app))
}

func resolveDiskPath(argument string) (string, error) {
	path, err := resolveLocalPath(argument)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func newDiskAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "add PATH",
		Short: "Store bulk packs on the disk that is mounted at PATH",
		Long: `Store bulk packs in a new directory below PATH. The peer directory keeps the index, the small packs and the packs that it has.

For a disk of this peer that is mounted at a new path, or is being removed, it records the path and ends the removal.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			path, err := resolveDiskPath(arguments[0])
			if err != nil {
				return err
			}
			added, err := api.AddDisk(ctx, path)
			if err != nil {
				return err
			}
			return printResult(app, added, func(rows table) { addDiskRows(rows, []apitype.Disk{added}) })
		}),
	}
}

func newDiskListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the added disks and their states",
		Args:    cobra.NoArgs,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			list, err := api.ListDisks(ctx)
			if err != nil {
				return err
			}
			return printResult(app, list, func(rows table) { addDiskRows(rows, list.Disks) })
		}),
	}
}

func addDiskRows(rows table, disks []apitype.Disk) {
	if len(disks) == 0 {
		rows.addRow("No disks are added, so all content is in the peer directory.")
		return
	}
	rows.addRow("PATH", "STATE", "STORED", "FREE", "ID")
	for _, listed := range disks {
		freeSize := formatSize(listed.FreeBytes)
		if listed.State == apitype.DiskOffline {
			freeSize = "-"
		}
		rows.addRow(listed.Path, string(listed.State), formatSize(listed.StoredBytes), freeSize, listed.ID)
	}
	for _, listed := range disks {
		if listed.Problem != "" {
			rows.addRow(listed.Path + ": " + listed.Problem)
		}
	}
}

func newDiskRemoveCommand(app *application) *cobra.Command {
	var isLost bool
	command := &cobra.Command{
		Use:   "remove PATH",
		Short: "Move the packs of a disk to the others, and stop using it",
		Long: `Move the packs of a disk to the others, and return once it can be unplugged. PATH may also be the disk's id.

The peer continues after an interruption or a restart. "pmesh disk add PATH" ends the removal.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			name, err := resolveDiskName(ctx, api, arguments[0])
			if err != nil {
				return err
			}
			removed, err := api.RemoveDisk(ctx, apitype.RemoveDiskRequest{Path: name, Lost: isLost})
			if err == nil && removed.State != apitype.DiskRemoved {
				err = app.waitForDiskRemoval(ctx, api, removed)
			}
			if err != nil {
				return err
			}
			outcome := "moved to the other disks"
			if removed.State = apitype.DiskRemoved; isLost {
				outcome = "given up, and what this device keeps is fetched again"
			}
			return printResult(app, removed, func(rows table) {
				rows.addRow(fmt.Sprintf("Removed %s. Its %s are %s.", removed.Path, formatSize(removed.StoredBytes), outcome))
			})
		}),
	}
	command.Flags().BoolVar(&isLost, "lost", false, "give the packs up instead of moving them; other devices supply what they have")
	return command
}

// resolveDiskName returns argument if it is the id of a disk, and otherwise its absolute path.
func resolveDiskName(ctx context.Context, api *client.Client, argument string) (string, error) {
	list, err := api.ListDisks(ctx)
	if err != nil || slices.ContainsFunc(list.Disks, func(listed apitype.Disk) bool { return listed.ID == argument }) {
		return argument, err
	}
	return resolveDiskPath(argument)
}

func (a *application) waitForDiskRemoval(ctx context.Context, api *client.Client, removed apitype.Disk) (err error) {
	progress, remainingBytes := a.startSizedProgress(ctx, removed.StoredBytes), removed.StoredBytes
	defer progress.stop()
	pollErr := timing.PollUntil(ctx, minDiskPollInterval, maxDiskPollInterval, func() bool {
		var list apitype.DiskList
		list, err = api.ListDisks(ctx)
		index := slices.IndexFunc(list.Disks, func(listed apitype.Disk) bool { return listed.ID == removed.ID })
		if index < 0 {
			return true
		}
		switch current := list.Disks[index]; {
		case current.State == apitype.DiskOffline || (current.State == apitype.DiskRemoving && current.Problem != ""):
			err = errcode.Incomplete.Errorf("disk %s still has %s, and the peer keeps trying: %s", current.Path, formatSize(current.StoredBytes), current.Problem)
		case current.State != apitype.DiskRemoving:
			err = errcode.Conflict.Errorf("disk %s was added again", current.Path)
		default:
			progress.addBytes(remainingBytes - current.StoredBytes)
			remainingBytes = current.StoredBytes
		}
		return err != nil
	})
	if err != nil {
		return err
	}
	return pollErr
}

func addFailedDiskRows(rows table, disks []apitype.FailedDisk) {
	for _, failed := range disks {
		rows.addRow(fmt.Sprintf(`Disk %s of %s has failed; see "pmesh disk list" there.`, failed.Path, failed.Device))
	}
}
