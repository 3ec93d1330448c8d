package cli

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/archive/purge"
)

// shortPurgeIDLength is the number of digits of a purge's id that the text output shows.
const shortPurgeIDLength = 12

func newPurgeCommand(app *application) *cobra.Command {
	var request apitype.PurgeRequest
	var listsPurges bool
	var canceledID string
	command := &cobra.Command{
		Use:   "purge {REMOTE [--yes] | --list | --cancel ID}",
		Short: "Erase all versions of a file or directory from every device",
		Long: `Erase all versions of the current and deleted files at or below a path, on every device.
Without --yes the command only lists them. With it, which needs an administrator's device, they are hidden at once,
and each device deletes their bytes after its purge_delay (7 days). Until then --cancel brings them back.`,
		Example: "  pmesh purge documentary/interviews/withdrawn\n  pmesh purge documentary/interviews/withdrawn --yes\n  pmesh purge --list",
		Args: cobra.MatchAll(cobra.MaximumNArgs(1), requireUTF8, func(command *cobra.Command, arguments []string) error {
			if (listsPurges || command.Flags().Changed("cancel")) == (len(arguments) == 1) {
				return newUsageError("purge needs exactly one of REMOTE, --list and --cancel ID")
			}
			return nil
		}),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			switch {
			case listsPurges:
				return app.printPurgeList(api.ListPurges(ctx))
			case len(arguments) == 0:
				return app.printCanceledPurge(api.CancelPurge(ctx, canceledID))
			}
			request.Path = arguments[0]
			return app.printPurgePlan(api.Purge(ctx, request))
		}),
	}
	command.Flags().BoolVar(&request.Confirm, "yes", false, "purge the versions instead of only listing them")
	command.Flags().BoolVar(&listsPurges, "list", false, "list the purges and prunes, and which devices have deleted the bytes")
	command.Flags().StringVar(&canceledID, "cancel", "", "cancel the purge or prune with this `id`")
	command.MarkFlagsMutuallyExclusive("list", "cancel")
	command.MarkFlagsMutuallyExclusive("list", "yes")
	return command
}

func newPruneCommand(app *application) *cobra.Command {
	var request apitype.PruneRequest
	command := &cobra.Command{
		Use:   "prune REMOTE --keep-within DURATION [--yes]",
		Short: "Erase old versions from every device",
		Long: `Purge the replaced and deleted versions at or below a path that none of the --keep rules keeps. The rules apply to each file
by itself, and a current version is never pruned. Without --yes the command only lists the versions.
"pmesh purge --list" and "pmesh purge --cancel" also cover prunes.`,
		Example:           "  pmesh prune documentary/autosaves --keep-within 30d --keep-monthly 12 --yes",
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		PreRunE: func(*cobra.Command, []string) error {
			if _, err := purge.ParsePolicy(request); err != nil {
				return newUsageError("%v", err)
			}
			return nil
		},
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			request.Path = arguments[0]
			return app.printPurgePlan(api.Prune(ctx, request))
		}),
	}
	flags := command.Flags()
	flags.StringVar(&request.KeepWithin, "keep-within", "", "keep the versions that were replaced or deleted within this `duration`, such as 30d")
	flags.IntVar(&request.KeepLast, "keep-last", 0, "keep each file's `N` newest versions, the current one included")
	flags.IntVar(&request.KeepDaily, "keep-daily", 0, "keep each file's last version of the last `N` days on which it has one")
	flags.IntVar(&request.KeepWeekly, "keep-weekly", 0, "keep each file's last version of the last `N` weeks in which it has one")
	flags.IntVar(&request.KeepMonthly, "keep-monthly", 0, "keep each file's last version of the last `N` months in which it has one")
	flags.BoolVar(&request.Confirm, "yes", false, "prune the versions instead of only listing them")
	return command
}

func (a *application) printPurgePlan(plan apitype.PurgePlan, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, plan, func(rows table) {
		addPurgedVersions(rows, plan.Versions, plan.VersionCount)
		if plan.SameBytesCount > 0 {
			rows.addRow("These other files have the same bytes, and stay:")
			addPurgedVersions(rows, plan.SameBytes, plan.SameBytesCount)
		}
		if plan.SparedCount > 0 {
			rows.addRow("Spared " + formatVersionCount(plan.SparedCount) + ": no later version has enough reachable copies, a merge or a database needs them, or their age is in doubt.")
		}
		if len(plan.UnsearchedProjects) > 0 {
			rows.addRow("Deleted files were spared because they may have been moved to these projects, which have no reachable subscriber with all claims: " + strings.Join(plan.UnsearchedProjects, ", "))
		}
		if plan.FileCount == 0 {
			rows.addRow("There is no version to remove.")
			return
		}
		rows.addRow(fmt.Sprintf("%s of %s, %s in all. Removing them frees %s on this device.",
			formatVersionCount(plan.VersionCount), english.Plural(int(plan.FileCount), "file", ""), formatSize(plan.ByteCount), formatSize(plan.FreedBytes)))
		if plan.ID == "" {
			rows.addRow("Nothing was changed. Check the list, then repeat the command with --yes.")
			return
		}
		rows.addRow("They are hidden now. Each device deletes them after its purge_delay, which is " + formatDelay(plan.DelaySeconds) + " of running time here.")
		rows.addRow("Until then, undo this with: pmesh purge --cancel " + plan.ID[:shortPurgeIDLength])
	})
}

func addPurgedVersions(rows table, versions []apitype.PurgedVersion, totalCount int64) {
	if len(versions) == 0 {
		return
	}
	rows.addRow("TIME", "SIZE", "VERSION", "PATH")
	for _, version := range versions {
		rows.addRow(formatTime(version.Timestamp), formatSize(version.Size), map[bool]string{true: "current", false: "old"}[version.Current], version.Path)
	}
	if omittedCount := totalCount - int64(len(versions)); omittedCount > 0 {
		rows.addRow(fmt.Sprintf("and %d more", omittedCount))
	}
	rows.addRow()
}

func formatVersionCount(count int64) string { return english.Plural(int(count), "version", "") }

// formatDelay rounds up to seconds, and from two days on to hours.
func formatDelay(seconds float64) string {
	if hourCount := int(math.Ceil(seconds / time.Hour.Seconds())); hourCount >= 48 {
		return strings.TrimSuffix(fmt.Sprintf("%dd %dh", hourCount/24, hourCount%24), " 0h")
	}
	return (time.Duration(math.Ceil(seconds)) * time.Second).String()
}

func describePurge(order apitype.Purge) string {
	if order.PathUnknown {
		order.Path = "an unknown path in " + order.Path
	}
	return fmt.Sprintf("%s %s of %s (%s, %s), ordered by %s on %s at %s", order.Kind, order.ID[:shortPurgeIDLength], order.Path,
		formatVersionCount(order.VersionCount), formatSize(order.ByteCount), order.Member, order.Device, formatTime(order.Time))
}

func describePurgeProgress(progress apitype.PurgeProgress) string {
	text := strings.ReplaceAll(string(progress.State), "_", " ")
	if progress.State == apitype.PurgePending {
		text += ", deletes after " + formatDelay(progress.RemainingSeconds) + " more of running time"
	}
	if progress.Reason != "" {
		text += ": " + progress.Reason
	}
	return text
}

// addUnfinishedPurgeRows is the part of the status.
func addUnfinishedPurgeRows(rows table, purges []apitype.Purge) {
	for _, order := range purges {
		rows.addRow()
		rows.addRow("Pending " + describePurge(order))
		rows.addRow("  On this device: " + describePurgeProgress(order.PurgeProgress))
	}
	if len(purges) > 0 {
		rows.addRow(`See "pmesh purge --list". "pmesh purge --cancel ID" keeps the versions.`)
	}
}

func (a *application) printPurgeList(list apitype.PurgeList, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, list, func(rows table) {
		if len(list.Purges) == 0 {
			rows.addRow("Nothing was purged or pruned.")
		}
		for index, order := range list.Purges {
			if index > 0 {
				rows.addRow()
			}
			rows.addRow(describePurge(order))
			if order.CanceledBy != "" {
				rows.addRow("  canceled on " + order.CanceledBy)
			} else if order.State == apitype.PurgeCanceled {
				rows.addRow("  " + describePurgeProgress(order.PurgeProgress))
			}
			for _, device := range order.Devices {
				rows.addRow("  "+device.Name, device.Member, describePurgeProgress(device.PurgeProgress))
			}
			for _, path := range order.Survivors {
				rows.addRow("  Not covered, because it was saved meanwhile or later, is a database log, or may be a discarded conflict copy: " + path)
			}
		}
	})
}

func (a *application) printCanceledPurge(order apitype.Purge, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, order, func(rows table) {
		rows.addRow("Canceled " + describePurge(order))
		isWhole := false
		for _, device := range order.Devices {
			text := "may lack the cancel (" + describePurgeProgress(device.PurgeProgress) + ")"
			if device.State == apitype.PurgeCanceled {
				text = fmt.Sprintf("has the cancel, and holds %d of %s", device.HeldCount, formatVersionCount(order.VersionCount))
				isWhole = isWhole || device.HeldCount == order.VersionCount
			}
			rows.addRow("  "+device.Name, device.Member, text)
		}
		if !isWhole {
			rows.addRow(`No device that answered holds all of the versions. They return from the devices that still have them; see "pmesh copies".`)
		}
	})
}

func newDiskUsageCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "du [REMOTE]",
		Short:             "Show the sizes of current and old versions, and what this device stores",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			usage, err := api.GetDiskUsage(ctx, getOptionalArgument(arguments))
			if err != nil {
				return err
			}
			if len(usage.SkippedProjects) > 0 {
				app.printNotice("the projects %q are not counted, because they are catching up or need an upgrade", usage.SkippedProjects)
			}
			return printResult(app, usage, func(rows table) {
				rows.addRow("STORED HERE", "CURRENT", "FILES", "OLD", "OLD VERSIONS", "PURGED", "PATH")
				for _, entry := range usage.Entries {
					addSpaceUsageRow(rows, entry, entry.Path)
				}
				if omittedCount := usage.EntryCount - int64(len(usage.Entries)); omittedCount > 0 {
					addSpaceUsageRow(rows, usage.SpaceUsage, fmt.Sprintf("total, with %d smaller entries", omittedCount))
				} else if usage.EntryCount != 1 {
					addSpaceUsageRow(rows, usage.SpaceUsage, "total")
				}
			})
		}),
	}
}

func addSpaceUsageRow(rows table, usage apitype.SpaceUsage, label string) {
	rows.addRow(formatSize(usage.StoredBytes), formatSize(usage.CurrentBytes), formatCount(usage.FileCount), formatSize(usage.OldBytes),
		formatCount(usage.OldVersionCount), formatSize(usage.PurgedBytes), label)
}
