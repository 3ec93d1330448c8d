package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// maxStatusLockCount is the number of locks that status lists.
const maxStatusLockCount = 10

func newLockCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "lock REMOTE",
		Short: "Keep other devices from changing a file or a bundle",
		Long: `Keep other devices from changing a file or a bundle until "pmesh unlock". The exit code is 0 if this device
holds the lock, 1 if another does, and 4 if the lock is saved but no other device has confirmed it.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			lock, err := api.LockFile(ctx, paths[0])
			if err != nil {
				return err
			}
			if err := printResult(app, lock, func(rows table) { rows.addRow("Locked " + lock.Path) }); err != nil || lock.Confirmed {
				return err
			}
			return errcode.Incomplete.Errorf("no other device has confirmed the lock, so one may hold it too; run this command again when connected")
		}),
	}
}

func newUnlockCommand(app *application) *cobra.Command {
	var isForced bool
	command := &cobra.Command{
		Use:               "unlock REMOTE",
		Short:             "End the lock of a file or a bundle",
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			mutation, err := api.UnlockFile(ctx, paths[0], isForced)
			if err != nil {
				return err
			}
			message := "Unlocked " + paths[0]
			if mutation.Claim == "" {
				message = paths[0] + " is not locked"
			}
			return printResult(app, mutation, func(rows table) { rows.addRow(message) })
		}),
	}
	command.Flags().BoolVar(&isForced, "force", false, `end another device's lock; "pmesh log" shows who did`)
	return command
}

func newLocksCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "locks [REMOTE]",
		Short:             "List the locks at or below a path, or in all subscribed projects",
		Args:              cobra.MatchAll(cobra.MaximumNArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			return printList(app, "locks", api.ListLocks(ctx, getOptionalArgument(arguments)), formatFileLock)
		}),
	}
}

func formatHolder(holder apitype.Holder) string { return holder.Member + " (" + holder.Device + ")" }

func formatFileLock(lock apitype.FileLock) string { return lock.Path + "  " + describeLock(lock.Lock) }

func describeLock(lock apitype.Lock) string {
	text := formatHolder(lock.Holder) + " since " + formatTime(lock.Time)
	if !lock.Confirmed {
		text += ", unconfirmed"
	}
	for _, loser := range lock.Losers {
		text += "; " + formatHolder(loser) + " lost it"
	}
	return text
}

func addLockRows(rows table, locks []apitype.FileLock, ownDeviceID string) {
	for _, lock := range locks[:min(len(locks), maxStatusLockCount)] {
		rows.addRow("Lock", formatFileLock(lock))
	}
	if len(locks) > maxStatusLockCount {
		rows.addRow("Lock", fmt.Sprintf(`%d more; see "pmesh locks"`, len(locks)-maxStatusLockCount))
	}
	for _, lock := range locks {
		if slices.ContainsFunc(lock.Losers, func(loser apitype.Holder) bool { return loser.DeviceID == ownDeviceID }) {
			rows.addRow("Warning", fmt.Sprintf("this device has lost the lock of %s to %s, so its saves become conflict copies", lock.Path, formatHolder(lock.Holder)))
		}
	}
}
