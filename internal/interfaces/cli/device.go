package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/peer"
)

// errUnconfirmed ends a command that has printed a preview.
var errUnconfirmed = errors.New("nothing was changed: check the list, then repeat the command with --yes")

func newDeviceListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List every device that was admitted to the mesh",
		Args:    requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			devices, err := api.ListDevices(ctx)
			if err != nil {
				return err
			}
			return printResult(app, apitype.DeviceList{Devices: devices}, func(rows table) {
				addDeviceHeader(rows, "LAST SEEN", "RELEASE", "FREE", "STATE")
				for _, device := range devices {
					addDeviceRow(rows, device, append(formatDeviceStatus(device), formatDeviceState(device))...)
				}
			})
		}),
	}
}

func newDeviceRevokeCommand(app *application) *cobra.Command {
	var request apitype.RevokeRequest
	var since time.Time
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "revoke DEVICE",
		Short: "Permanently end the membership of a device, selected by name or id",
		Long: `Permanently end the membership of a device, selected by name or id.

The devices that it admitted stay members, except for those that --since or --recursive selects.
If it would revoke other devices too, the command only lists them, unless --yes is given.
Its changes to files stay: see "pmesh device revert". For a stolen administrator use "pmesh recover".`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			request.Device, request.Since = arguments[0], encodeTime(since)
			if !isConfirmed {
				if err := previewRevocation(ctx, app, api, request); err != nil {
					return err
				}
			}
			change, err := api.RevokeDevice(ctx, request)
			if err != nil {
				return err
			}
			return app.printMembershipChange(change)
		}),
	}
	addTimeFlag(command, &since, "since", "also revoke the devices that it admitted from this time on")
	command.Flags().BoolVarP(&request.Recursive, "recursive", "r", false, "also revoke all devices that it admitted")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "proceed although other devices are revoked too")
	command.MarkFlagsMutuallyExclusive("since", "recursive")
	return command
}

// previewRevocation prints the effect of request and fails if it would revoke more than the named device.
func previewRevocation(ctx context.Context, app *application, api *client.Client, request apitype.RevokeRequest) error {
	request.DryRun = true
	change, err := api.RevokeDevice(ctx, request)
	if err != nil || !slices.ContainsFunc(change.Revoked, func(device apitype.Device) bool { return device.ID != change.Target }) {
		return err
	}
	return cmp.Or(app.printMembershipChange(change), errUnconfirmed)
}

type renewResult struct {
	DeviceID string `json:"device_id"`
}

func newDeviceRenewCommand(app *application) *cobra.Command {
	var name string
	command := &cobra.Command{
		Use:   "renew --name DEVICE",
		Short: "Give a cloned peer directory its own identity and keep its data; the peer must be stopped",
		Args:  requireNoArguments,
		RunE: app.runInDirectory(func(_ context.Context, directory string, _ []string) error {
			device, err := peer.RenewIdentity(directory, name)
			if err != nil {
				return err
			}
			return printResult(app, renewResult{DeviceID: device.ID.String()}, func(rows table) {
				rows.addRow("This device is now " + device.Name + " (" + device.ID.String() + "). " + startInstruction)
			})
		}),
	}
	command.Flags().StringVar(&name, "name", "", "the new `name` of this device (required)")
	_ = command.MarkFlagRequired("name") // It fails only for an undefined flag.
	return command
}

func (a *application) printMembershipChange(change apitype.MembershipChange) error {
	for _, warning := range change.Warnings {
		a.printNotice("%s", warning)
	}
	return printResult(a, change, func(rows table) {
		addDeviceHeader(rows, "RESULT")
		addDeviceRows(rows, "revoked", change.Revoked...)
		addDeviceRows(rows, "reinstated", change.Reinstated...)
		addDeviceRows(rows, "stays a member", change.Retained...)
		addDeviceRows(rows, "stays revoked", change.StillRevoked...)
	})
}

func addDeviceHeader(rows table, lastTitles ...string) {
	rows.addRow(append([]string{"DEVICE", "ID", "MEMBER", "ROLE", "ADMITTED"}, lastTitles...)...)
}

func addDeviceRows(rows table, lastCell string, devices ...apitype.Device) {
	for _, device := range devices {
		addDeviceRow(rows, device, lastCell)
	}
}

func addDeviceRow(rows table, device apitype.Device, lastCells ...string) {
	admissionTime := "founder"
	if !device.AdmittedAt.IsZero() {
		admissionTime = formatTime(device.AdmittedAt)
	}
	rows.addRow(append([]string{device.Name, fmt.Sprintf("%.12s", device.ID), device.Member, formatRole(device.Admin, device.Guest), admissionTime}, lastCells...)...)
}

func formatRole(isAdministrator, isGuest bool) string {
	switch {
	case isAdministrator:
		return "admin"
	case isGuest:
		return "guest"
	}
	return "member"
}

func formatDeviceState(device apitype.Device) string {
	state := "active"
	if device.Revoked {
		state = "revoked"
	}
	if device.Host {
		state += ", host"
	}
	if device.Self {
		state += " (this device)"
	}
	return state
}
