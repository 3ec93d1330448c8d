package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/units"
)

const exclusionFlagUsage = "proceed although only the devices that lose access may hold some files"

func newProjectGrantCommand(app *application) *cobra.Command {
	var isReadOnly bool
	var until time.Time
	command := &cobra.Command{
		Use:   "grant NAME MEMBER",
		Short: "Give a member access to a project; needs an administrator",
		Long: `Give a member access to a project, for all of its devices. The grant replaces the member's earlier one.
In an open project, it admits a guest or makes a member read-only.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(2), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			request := apitype.AccessRequest{Member: arguments[1], Role: apitype.RoleWrite, Until: encodeTime(until)}
			if isReadOnly {
				request.Role = apitype.RoleRead
			}
			change, err := api.ChangeAccess(ctx, arguments[0], request)
			if err != nil {
				return err
			}
			return printResult(app, change, nil)
		}),
	}
	command.Flags().BoolVar(&isReadOnly, "read-only", false, "let the member read, but change nothing")
	command.Flags().Var(&parsedFlag[time.Time]{typeName: "time", target: &until, parse: func(text string) (time.Time, error) {
		return units.ParseDeadline(text, time.Now())
	}}, "until", "end the access at this time, or after a duration such as 30d; a date means the start of that day")
	return command
}

func newProjectRevokeCommand(app *application) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "revoke NAME MEMBER",
		Short: "End a member's access to a project; needs an administrator",
		Long: `End a member's access to a project. Its devices keep what they have, get nothing new, and count as no copies.

It first asks the other devices for each listed file. If some have no other copy, or the project cannot be checked,
it names them and changes nothing, unless --yes is given.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(2), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			return app.changeAccess(ctx, api, arguments[0], apitype.AccessRequest{Member: arguments[1], Role: apitype.RoleNone, Force: isConfirmed})
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, exclusionFlagUsage)
	return command
}

// changeAccess sends a request that may end the access of devices. After a refusal it names the files at risk.
func (a *application) changeAccess(ctx context.Context, api *client.Client, project string, request apitype.AccessRequest) error {
	change, err := api.ChangeAccess(ctx, project, request)
	if errors.Is(err, apitype.CodeConflict) && !request.Force {
		request.DryRun = true
		if preview, previewErr := api.ChangeAccess(ctx, project, request); previewErr == nil && len(preview.AtRisk) > 0 {
			return cmp.Or(a.printAccessChange(preview, "would lose access"), errUnconfirmed)
		}
	}
	if err != nil {
		return err
	}
	return a.printAccessChange(change, "lost access")
}

func (a *application) printAccessChange(change apitype.AccessChange, result string) error {
	return printResult(a, change, func(rows table) {
		if len(change.Excluded) > 0 {
			addRiskRows(rows, change.AtRisk)
			addDeviceHeader(rows, "RESULT")
			addDeviceRows(rows, result, change.Excluded...)
		}
	})
}

func newProjectAccessCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:               "access NAME",
		Short:             "List who has access to a project, and which devices subscribe to it",
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			access, err := api.GetAccess(ctx, names[0])
			if err != nil {
				return err
			}
			return printResult(app, access, func(rows table) { addAccessRows(rows, access) })
		}),
	}
}

func addAccessRows(rows table, access apitype.ProjectAccess) {
	if access.Private {
		rows.addRow("The project is private.")
	} else {
		rows.addRow("The project is open to all members but guests.")
	}
	rows.addRow("MEMBER", "ACCESS", "UNTIL", "DEVICES")
	for _, member := range access.Members {
		name, until, devices := member.Member, "-", make([]string, len(member.Devices))
		if member.Guest {
			name += " (guest)"
		}
		if !member.Until.IsZero() {
			until = formatTime(member.Until)
		}
		for index, device := range member.Devices {
			if devices[index] = device.Name + " (" + string(device.Mode); device.Host {
				devices[index] += ", host"
			}
			devices[index] += ")"
		}
		rows.addRow(name, string(member.Role), until, cmp.Or(strings.Join(devices, ", "), "-"))
	}
}
