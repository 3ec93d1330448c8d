package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload"
)

// copiesReportInterval is the minimum time between two progress lines with the same copy count.
const copiesReportInterval = 5 * time.Second

func newOffloadCommand(app *application) *cobra.Command {
	options := offload.Options{CopyCount: offload.DefaultCopyCount, Observer: &offloadObserver{app: app}}
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "offload CARD REMOTE",
		Short: "Save a camera card, and say when it can be erased",
		Long: `Save the contents of CARD as the directory REMOTE, read them back against the card, check the card's
MHL manifests, and write an ASC MHL manifest. The command prints "safe to erase" and exits with code 0 only
once enough devices have each verified every file. After an interruption, run it again.`,
		Example:           "  pmesh offload /Volumes/A001 documentary/footage/day1/A001",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeLocalPath, app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			localPath, err := resolveLocalPath(paths[0])
			if err != nil {
				return err
			}
			options.CardDirectory, options.RemotePath, options.ToolVersion = localPath, paths[1], readBuildInfo().Version
			if options.PeerDirectory, err = app.resolveDirectory(); err != nil {
				return err
			}
			ctx, cancel := limitDuration(ctx, timeout)
			defer cancel()
			defer platform.PreventSleep("offloading a card")()
			result, err := offload.Run(ctx, api, options)
			if errors.Is(err, offload.ErrPeerOnCard) {
				return usageError{err}
			} else if err != nil {
				return fmt.Errorf("do not erase the card: %w", err)
			}
			return printResult(app, result, func(rows table) { addOffloadRows(rows, options, result) })
		}),
	}
	addCopyCountFlag(command, &options.CopyCount, "copies", "the number of devices, this one included, that must verify each file (default 3)")
	addDurationFlag(command, &timeout, "timeout", "stop after this long and exit with code 4 (default: no limit)")
	command.Flags().BoolVar(&options.AcceptsMismatches, "accept-mismatches", false, "continue if the card differs from its own MHL manifests")
	command.Flags().BoolVar(&options.AcceptsCachedReads, "accept-cached-reads", false, "continue if the cache of the card's block device cannot be emptied")
	return command
}

func addOffloadRows(rows table, options offload.Options, result offload.Result) {
	addCopiesRows(rows, options.RemotePath, result.Copies)
	rows.addRow()
	rows.addRow(fmt.Sprintf("The card's MHL manifests cover %d of %d files, with %s.",
		result.CheckedCount, result.FileCount, english.Plural(len(result.Mismatches), "mismatch", "")))
	rows.addRow("Manifest: " + cmp.Or(result.Manifest, "none, because manifests ignore all of these files"))
	rows.addRow(fmt.Sprintf("%s is safe to erase: %s of each file verified.", options.CardDirectory, formatCopies(result.Copies.CopyCount)))
}

// offloadObserver prints the progress of an offload on stderr.
type offloadObserver struct {
	app           *application
	lastLine      string
	lastCopyCount int
	lastTime      time.Time
}

func (o *offloadObserver) StartPhase(ctx context.Context, description string, fileCount int, byteCount int64) (func(int64), func()) {
	o.app.printNotice("%s: %s, %s", description, english.Plural(fileCount, "file", ""), formatSize(byteCount))
	bar := o.app.startSizedProgress(ctx, byteCount)
	return bar.addBytes, bar.stop
}

func (o *offloadObserver) ReportWarning(message string) { o.app.printNotice("%s", message) }

func (o *offloadObserver) ReportCopies(copies apitype.Copies) {
	var devices []string
	for _, device := range copies.Devices {
		description := fmt.Sprintf("%s %d/%d files", device.Name, device.FileCount, copies.FileCount)
		if device.Reason != "" {
			description += " (" + device.Reason + ")"
		}
		devices = append(devices, description)
	}
	line := fmt.Sprintf("%d of %s: %s", copies.CopyCount, formatCopies(copies.Minimum), strings.Join(devices, ", "))
	if copies.BelowMinimumCount == 0 {
		line += "; verifying"
	}
	if line != o.lastLine && (copies.CopyCount != o.lastCopyCount || time.Since(o.lastTime) >= copiesReportInterval) {
		o.lastLine, o.lastCopyCount, o.lastTime = line, copies.CopyCount, time.Now()
		o.app.printNotice("%s", line)
	}
}
