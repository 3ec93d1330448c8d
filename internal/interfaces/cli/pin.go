package cli

import (
	"context"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newPinCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "pin [REMOTE]",
		Short: "Hold the current files at or below a path, later ones included",
		Long: `Hold the current files at or below a path on this device, later ones included, also in a followed project.
They arrive in the background; "pmesh wait" returns once they are here. Without REMOTE, list the pins.`,
		Args:              cobra.MatchAll(cobra.MaximumNArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			if len(paths) == 0 {
				list, err := api.ListPins(ctx)
				if err != nil {
					return err
				}
				return printResult(app, list, func(rows table) { addPinRows(rows, list) })
			}
			result, err := api.PinPath(ctx, paths[0])
			if err != nil {
				return err
			}
			return printResult(app, result, func(rows table) {
				rows.addRow("Pinned " + paths[0] + ": " + english.Plural(int(result.FileCount), "file", "") + ", " + formatSize(result.ByteCount))
				if result.MissingBytes > 0 {
					rows.addRow("Fetching " + formatSize(result.MissingBytes) + ` in the background; "pmesh wait" returns once they are here`)
				}
			})
		}),
	}
}

func addPinRows(rows table, list apitype.PinList) {
	for _, pin := range list.Pins {
		if pin.Folder {
			rows.addRow(pin.Path, "(folder)")
		} else {
			rows.addRow(pin.Path)
		}
	}
}

func newUnpinCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "unpin REMOTE",
		Short: "End the pins at or below a path",
		Long: `End the pins at or below a path, and those of "pmesh fetch". In a followed project the files become cached:
they stay until space is short. "pmesh evict" frees them now.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			list, err := api.UnpinPath(ctx, paths[0])
			if err != nil {
				return err
			}
			message := "Unpinned " + paths[0]
			if list.Unchanged {
				message = "Nothing to unpin at or below " + paths[0]
			}
			return printResult(app, list, func(rows table) { rows.addRow(message) })
		}),
	}
}
