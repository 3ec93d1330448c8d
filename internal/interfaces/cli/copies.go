package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func newCopiesCommand(app *application) *cobra.Command {
	var options client.CopiesOptions
	command := &cobra.Command{
		Use:   "copies REMOTE",
		Short: "Ask the project's devices which of them hold a file or directory",
		Long: `Ask the project's keepers, hosts and followers, now, whether they hold a file, or every file in a directory, complete and
durable. The count includes this device. A directory has as many copies as its least copied file.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			copies, err := api.CountCopies(ctx, paths[0], options)
			if err == nil {
				err = printResult(app, copies, func(rows table) { addCopiesRows(rows, paths[0], copies) })
			}
			if err == nil && copies.CopyCount < options.Minimum {
				return errcode.Incomplete.Errorf("%q has %s, but --minimum is %d", paths[0], formatCopies(copies.CopyCount), options.Minimum)
			}
			return err
		}),
	}
	command.Flags().BoolVar(&options.Verify, "verify", false, "make each device read and hash its copy again")
	addCopyCountFlag(command, &options.Minimum, "minimum", "stop counting at this many copies, and exit with code 4 if there are fewer")
	return command
}

func addCopyCountFlag(command *cobra.Command, target *int, name, usage string) {
	command.Flags().Var(&parsedFlag[int]{typeName: "count", target: target, parse: func(text string) (int, error) {
		count, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || count < 1 {
			return 0, fmt.Errorf("%.80q is not a positive number of copies", text)
		}
		return count, nil
	}}, name, usage)
}

func formatCopies(count int) string { return english.Plural(count, "copy", "copies") }

func addCopiesRows(rows table, remotePath string, copies apitype.Copies) {
	if copies.FileCount == 0 {
		rows.addRow(remotePath + " has no files")
		return
	}
	headline := fmt.Sprintf("%s: %s of %s, %s", remotePath, formatCopies(copies.CopyCount), english.Plural(int(copies.FileCount), "file", ""), formatSize(copies.ByteCount))
	if copies.Verified {
		headline += ", verified"
	}
	rows.addRow(headline)
	rows.addRow("DEVICE", "MEMBER", "FILES", "SIZE", "NOTE")
	for _, device := range copies.Devices {
		rows.addRow(device.Name, device.Member, formatCount(device.FileCount), formatSize(device.ByteCount), device.Reason)
	}
	if copies.BelowMinimumCount > 0 {
		rows.addRow()
		rows.addRow(fmt.Sprintf("Files with fewer than %s: %d", formatCopies(copies.Minimum), copies.BelowMinimumCount))
	}
	for _, file := range copies.BelowMinimum {
		rows.addRow("  "+file.Path, formatCopies(file.CopyCount))
	}
}

func addCopiesSummaryRows(rows table, summary apitype.CopiesSummary) {
	if len(summary.BelowMinCopies) > 0 {
		rows.addRow()
		rows.addRow(fmt.Sprintf("Projects below min_copies (%d):", summary.MinCopies))
	}
	for _, project := range summary.BelowMinCopies {
		rows.addRow("  "+project.Project, describeProjectCopies(project), project.Reason)
	}
	if len(summary.Unchecked) > 0 {
		rows.addRow()
		rows.addRow(`Too large to count here; run "pmesh copies PROJECT": ` + strings.Join(summary.Unchecked, ", "))
	}
}

func describeProjectCopies(project apitype.ProjectCopies) string {
	switch {
	case project.KeeperCount == 0:
		return "no device keeps it"
	case project.IsCatchingUp:
		return "no copies can be counted while this device is catching up"
	}
	return fmt.Sprintf("%s confirmed of its least copied file; %s", formatCopies(project.CopyCount), english.Plural(project.KeeperCount, "keeper", ""))
}

// copiesRequirement is the --copies option of put.
type copiesRequirement struct {
	count   int
	timeout time.Duration
}

func (r *copiesRequirement) addFlags(command *cobra.Command) {
	addCopyCountFlag(command, &r.count, "copies", "return only once this many devices, this one included, hold every file")
	addDurationFlag(command, &r.timeout, "timeout", "stop waiting for --copies or --evict after this long and exit with code 4 (default: no limit)")
}

func (r *copiesRequirement) waitForCopies(ctx context.Context, app *application, api *client.Client, remotePath string, versions []apitype.SavedVersion) error {
	if r.count == 0 {
		return nil
	}
	if len(versions) == 0 {
		app.printNotice("no file was saved, so there are no copies to count")
		return nil
	}
	ctx, cancel := limitDuration(ctx, r.timeout)
	defer cancel()
	reportedCount := -1
	request := apitype.VersionCopiesRequest{Project: apitype.GetProjectName(remotePath), Versions: versions, Minimum: r.count}
	_, err := api.WaitForVersionCopies(ctx, request, func(copies apitype.Copies) {
		if copies.CopyCount != reportedCount {
			reportedCount = copies.CopyCount
			app.printNotice("%d of %s; waiting for other keepers", reportedCount, formatCopies(r.count))
		}
	})
	if err != nil {
		return fmt.Errorf("%q is saved on this device, but does not have %s yet: %w", remotePath, formatCopies(r.count), err)
	}
	app.printNotice("%s confirmed", formatCopies(r.count))
	return nil
}
