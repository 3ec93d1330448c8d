package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newInviteCommand(app *application) *cobra.Command {
	var request apitype.InviteRequest
	lifetime := 24 * time.Hour
	var isList bool
	var canceledID string
	var command *cobra.Command
	command = &cobra.Command{
		Use:   "invite",
		Short: "Print a secret with which another device joins the mesh, or list or cancel the open invites",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			if isList {
				return runInviteList(ctx, app, api)
			}
			if command.Flags().Changed("cancel") {
				return runInviteCancel(ctx, app, api, canceledID)
			}
			if request.Uses < 1 || lifetime == 0 {
				return newUsageError("--uses (%d) and --expires (%s) must be positive", request.Uses, lifetime)
			}
			request.Expires = lifetime.String()
			invite, err := api.CreateInvite(ctx, request)
			if err != nil {
				return err
			}
			return printResult(app, invite, func(rows table) { rows.addRow(invite.Invite) })
		}),
	}
	command.Flags().StringVar(&request.Member, "member", "", "the `name` of the member who owns the new device (default: yourself)")
	command.Flags().BoolVar(&request.Admin, "admin", false, "make the new device an administrator")
	command.Flags().BoolVar(&request.Guest, "guest", false, "give the member access only by grants, and no right to invite or host")
	command.Flags().IntVar(&request.Uses, "uses", 1, "the number of devices that can join")
	addDurationFlag(command, &lifetime, "expires", "how long the invite is valid (default 24h)")
	command.Flags().BoolVar(&isList, "list", false, "list the open invites of this device")
	command.Flags().StringVar(&canceledID, "cancel", "", "cancel the invite with this `id`, which --list shows")
	for _, name := range []string{"member", "admin", "guest", "uses", "expires"} {
		command.MarkFlagsMutuallyExclusive("list", "cancel", name)
	}
	return command
}

func runInviteList(ctx context.Context, app *application, api *client.Client) error {
	invites, err := api.ListInvites(ctx)
	if err != nil {
		return err
	}
	return printResult(app, apitype.InviteList{Invites: invites}, func(rows table) {
		rows.addRow("ID", "MEMBER", "ROLE", "USED", "EXPIRES")
		for _, invite := range invites {
			rows.addRow(invite.ID, invite.Member, formatRole(invite.Admin, invite.Guest), fmt.Sprintf("%d of %d", invite.Used, invite.Uses), formatTime(invite.ExpiresAt))
		}
	})
}

func runInviteCancel(ctx context.Context, app *application, api *client.Client, id string) error {
	invite, err := api.CancelInvite(ctx, id)
	if err != nil {
		return err
	}
	return printResult(app, invite, func(rows table) {
		rows.addRow(fmt.Sprintf("Canceled the invite for %s after %d of %d uses. Devices that have joined stay members.", invite.Member, invite.Used, invite.Uses))
	})
}
