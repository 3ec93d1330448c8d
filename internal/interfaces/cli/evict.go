package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newEvictCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "evict REMOTE",
		Short: "Free this device's copy of a file or directory that other devices hold",
		Long: `Free this device's copy of a file or directory, including earlier versions. It is refused unless
min_copies other devices verify their copies now, or one for a cached copy. The files stay listed; "pmesh fetch" brings them back.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			return app.printEviction(api.EvictPath(ctx, paths[0]))
		}),
	}
}

func newProjectDropCommand(app *application) *cobra.Command {
	var discards bool
	command := &cobra.Command{
		Use:   "drop NAME",
		Short: "Stop holding a project and free its content on this device",
		Long: `End this device's subscription to a project and free its content. It is refused unless min_copies
other devices verify, now, that they hold every claim and every file version that this device holds.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			if discards {
				return app.printEviction(api.DiscardProject(ctx, names[0]))
			}
			return app.printEviction(api.DropProject(ctx, names[0]))
		}),
	}
	command.Flags().BoolVar(&discards, "yes", false, "on a device without write access, also discard the files and changes that it could not send")
	return command
}

func newReclaimCommand(app *application) *cobra.Command {
	var freesCache bool
	command := &cobra.Command{
		Use:   "reclaim",
		Short: "Free the space of aborted writes and of evicted files that were read again",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			if freesCache {
				return app.printEviction(api.ReclaimCache(ctx))
			}
			return app.printEviction(api.ReclaimSpace(ctx))
		}),
	}
	command.Flags().BoolVar(&freesCache, "cache", false, "also free the cached files of followed projects that another device confirms")
	return command
}

func (a *application) printEviction(eviction apitype.Eviction, err error) error {
	if err != nil {
		return err
	}
	err = printResult(a, eviction, func(rows table) {
		if eviction.VersionCount > 0 {
			rows.addRow("Evicted " + english.Plural(eviction.VersionCount, "file version", ""))
		}
		rows.addRow("Freed " + formatSize(eviction.FreedBytes))
	})
	for _, notice := range eviction.Notices {
		a.printNotice("%s", notice)
	}
	if err == nil && eviction.ReclaimError != "" {
		return fmt.Errorf(`not all space was freed; run "pmesh reclaim" later: %s`, eviction.ReclaimError)
	}
	return err
}

func newFetchCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:               "fetch REMOTE",
		Short:             "Download and retain an evicted or followed file or directory",
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			ctx, cancel := limitDuration(ctx, timeout)
			defer cancel()
			result, err := api.FetchPath(ctx, paths[0])
			if err != nil {
				return err
			}
			return printResult(app, result, func(rows table) {
				rows.addRow("Fetched " + paths[0] + ": " + english.Plural(int(result.FileCount), "file", "") + ", " + formatSize(result.ByteCount))
			})
		}),
	}
	addDurationFlag(command, &timeout, "timeout", "exit with code 4 after this long (default: no limit)")
	return command
}
