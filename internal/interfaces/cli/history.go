package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newHistoryCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "history REMOTE",
		Short:             "List the versions that a path has had, newest first",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			history, err := api.GetHistory(ctx, arguments[0])
			if err != nil {
				return err
			}
			return printResult(app, history, func(rows table) {
				rows.addRow("TIME", "AUTHOR", "SIZE", "CLAIM")
				for _, version := range history.Versions {
					rows.addRow(formatTime(version.Timestamp), version.AuthorName, formatVersionSize(version), version.Claim+formatMergeMark(version))
				}
				addMergeInputs(rows, history.Versions)
				addAttributeHistory(rows, history.Attributes)
			})
		}),
	}
}

func formatMergeMark(version apitype.Version) string {
	if !version.Merged {
		return ""
	}
	if len(version.Inputs) == 1 {
		return "  (database merged with its log)"
	}
	return fmt.Sprintf("  (merge of %d versions)", len(version.Inputs))
}

// addMergeInputs lists the versions that each merge combines.
func addMergeInputs(rows table, versions []apitype.Version) {
	indexes := make(map[string]int, len(versions))
	for index, version := range versions {
		indexes[version.Claim] = index
	}
	for _, merge := range versions {
		if merge.Merged {
			rows.addRow()
			rows.addRow("Merge " + merge.Claim + " combines:")
		}
		for _, claim := range slices.SortedFunc(slices.Values(merge.Inputs), func(a, b string) int { return indexes[a] - indexes[b] }) {
			if index, isListed := indexes[claim]; isListed {
				rows.addRow("  "+formatTime(versions[index].Timestamp), versions[index].AuthorName, claim)
			} else {
				rows.addRow("", "", claim)
			}
		}
	}
}

func addAttributeHistory(rows table, values []apitype.AttributeValue) {
	if len(values) > 0 {
		rows.addRow()
		rows.addRow("TIME", "AUTHOR", "ATTRIBUTE")
	}
	for _, value := range values {
		assignment := value.Name + " unset"
		if value.Value != nil {
			assignment = value.Name + "=" + *value.Value
		}
		if value.Conflict {
			assignment += "  (conflict)"
		}
		rows.addRow(formatTime(value.Timestamp), value.AuthorName, assignment)
	}
}

func formatVersionSize(version apitype.Version) string {
	switch {
	case version.Deleted:
		return "deleted"
	case version.Ref == "":
		return "directory"
	}
	return formatSize(version.Size)
}

func newRestoreCommand(app *application) *cobra.Command {
	var request apitype.RestoreRequest
	var at time.Time
	command := &cobra.Command{
		Use:   "restore REMOTE",
		Short: "Bring back a deleted entry, or an earlier state of a file or directory",
		Long: `Bring back a deleted entry, or an earlier state of a file or directory, as a new version.

Without --version or --at, undo the delete of an entry, or else the last change of a file.
If a deleted entry's name is in use again, move the listed entry away first.`,
		Example:           `  pmesh restore documentary/edits --at "2027-01-31 14:30"`,
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			request.Path, request.At = arguments[0], encodeTime(at)
			return app.printChangeSummary(api.Restore(ctx, request))
		}),
	}
	addClaimFlag(command, &request.Version, "version", `the version to restore (see "pmesh history")`)
	addTimeFlag(command, &at, "at", "restore the state at this time")
	command.Flags().BoolVar(&request.DeleteNewer, "delete-newer", false, "also delete what was added to the directory since")
	addWaitFlag(command, &request.Wait)
	command.MarkFlagsMutuallyExclusive("version", "at")
	return command
}

func addWaitFlag(command *cobra.Command, target *string) {
	command.Flags().StringVar(target, "wait", "", "the maximum `duration` of the fetch of a version that is not on this device (default 30s)")
}

func newDeviceRevertCommand(app *application) *cobra.Command {
	var since time.Time
	command := &cobra.Command{
		Use:     "revert DEVICE [PROJECT...] --since TIME",
		Short:   "Undo what a device has changed since a time; the default is all projects",
		Example: `  pmesh device revert stolen-laptop --since yesterday`,
		Args:    cobra.MinimumNArgs(1),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			return app.printChangeSummary(api.RevertDevice(ctx, apitype.RevertRequest{Device: arguments[0], Since: encodeTime(since), Projects: arguments[1:]}))
		}),
	}
	addTimeFlag(command, &since, "since", "the time of the first change to undo, by that device's clock; a time before 1970 selects all (required)")
	_ = command.MarkFlagRequired("since") // It fails only for an undefined flag.
	return command
}

func (a *application) printChangeSummary(summary apitype.ChangeSummary, err error) error {
	if err != nil {
		return err
	}
	return printResult(a, summary, func(rows table) {
		rows.addRow("Changed " + english.Plural(summary.ChangedCount, "entry", ""))
		if summary.PurgedCount > 0 {
			rows.addRow("Skipped " + english.Plural(summary.PurgedCount, "file", "") + " whose version of that time was purged or pruned")
		}
		if summary.OmittedCount > 0 {
			rows.addRow("Skipped " + english.Plural(summary.OmittedCount, "entry", "") + ` that other commands deleted; see "pmesh ls --deleted", or restore with --at`)
		}
		if len(summary.DerivedPaths) > 0 {
			rows.addRow(`Others have edited these since, so they may still have that device's changes; see "pmesh history":`)
		}
		for _, path := range summary.DerivedPaths {
			rows.addRow("  " + path)
		}
		if summary.CanceledPurgeCount > 0 {
			rows.addRow("Canceled " + english.Plural(summary.CanceledPurgeCount, "purge", ""))
		}
	})
}
