package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/config"
)

func newPeersCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "peers",
		Short: "Show the links to other devices, and why a neighbor cannot be reached",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			list, err := api.ListPeers(ctx)
			if err != nil {
				return err
			}
			return printResult(app, list, func(rows table) { addPeerRows(rows, list) })
		}),
	}
}

func newConnectCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "connect HOST:PORT",
		Short:   "Dial an address, and remember it if a member answers",
		Example: "  pmesh connect 203.0.113.9:7440",
		Args:    cobra.ExactArgs(1),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			link, err := api.Connect(ctx, arguments[0])
			if err != nil {
				return err
			}
			return printResult(app, link, func(rows table) {
				rows.addRow(fmt.Sprintf("Connected to %s at %s.", link.Name, strings.TrimSpace(arguments[0])))
			})
		}),
	}
}

func addPeerRows(rows table, list apitype.PeerList) {
	rows.addRow("Addresses", strings.Join(list.Addresses, ", "))
	if len(list.Relays) > 0 {
		rows.addRow("Relays", strings.Join(list.Relays, ", "))
	}
	addWarningRows(rows, list.Warnings)
	rows.addRow()
	if len(list.Links) == 0 {
		rows.addRow("No device is connected.")
	} else {
		rows.addRow("DEVICE", "PATH", "VIA", "ROUND TRIP", "UPLOAD", "DOWNLOAD", "CLOCK OFFSET")
	}
	for _, link := range list.Links {
		clockOffset := (time.Duration(link.ClockOffsetMS) * time.Millisecond).Round(time.Second)
		rows.addRow(link.Name, string(link.Path), link.Address+link.Relay, fmt.Sprintf("%.1f ms", link.RoundTripMS),
			formatSize(link.SendRate)+"/s", formatSize(link.ReceiveRate)+"/s", clockOffset.String())
	}
	if len(list.Unreachable) > 0 {
		rows.addRow()
		rows.addRow("UNREACHABLE", "REASON")
	}
	for _, peer := range list.Unreachable {
		rows.addRow(peer.Name, peer.Reason)
	}
}

func addWarningRows(rows table, warnings []string) {
	for _, warning := range warnings {
		rows.addRow("Warning", warning)
	}
}

func newLimitCommand(app *application) *cobra.Command {
	var update apitype.NetworkUpdate
	command := newNetworkSettingsCommand(app, &update, "limit", "Show or set the upload and download limits, from which the LAN is exempt")
	command.Example = "  pmesh limit --upload 10Mbit/s --download off"
	for name, field := range map[string]**int64{"upload": &update.UploadLimit, "download": &update.DownloadLimit} {
		command.Flags().Func(name, "total "+name+" `RATE`, such as 2.5MB/s or 20Mbit/s, or off", func(text string) error {
			limit, err := config.ParseLimit(text)
			*field = &limit
			return err
		})
	}
	return command
}

func newPauseCommand(app *application) *cobra.Command {
	return newNetworkSettingsCommand(app, &apitype.NetworkUpdate{Paused: new(true)}, "pause", "Stop syncing, also across restarts; local files stay usable")
}

func newResumeCommand(app *application) *cobra.Command {
	return newNetworkSettingsCommand(app, &apitype.NetworkUpdate{Paused: new(false)}, "resume", "Continue syncing after a pause")
}

// newNetworkSettingsCommand returns a command that applies update and prints the settings.
func newNetworkSettingsCommand(app *application, update *apitype.NetworkUpdate, name, description string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: description, Args: requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) (err error) {
			var settings apitype.NetworkSettings
			if *update == (apitype.NetworkUpdate{}) {
				settings, err = api.GetNetworkSettings(ctx)
			} else {
				settings, err = api.UpdateNetworkSettings(ctx, *update)
			}
			if err != nil {
				return err
			}
			return printResult(app, settings, func(rows table) {
				rows.addRow("Syncing", map[bool]string{false: "on", true: "paused"}[settings.Paused])
				rows.addRow("Upload limit", formatLimit(settings.UploadLimit))
				rows.addRow("Download limit", formatLimit(settings.DownloadLimit))
			})
		}),
	}
}

func formatLimit(bytesPerSecond int64) string {
	if bytesPerSecond == 0 {
		return "off"
	}
	return fmt.Sprintf("%s/s (%.1f Mbit/s)", formatSize(bytesPerSecond), float64(bytesPerSecond)*8/1e6)
}
