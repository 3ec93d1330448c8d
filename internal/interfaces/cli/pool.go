package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newPoolCommand(app *application) *cobra.Command {
	return newParentCommand("pool", "Lend disk space to the mesh", newPoolJoinCommand(app), newPoolLeaveCommand(app), newPoolStatusCommand(app))
}

func newPoolJoinCommand(app *application) *cobra.Command {
	var request apitype.PoolJoinRequest
	command := &cobra.Command{
		Use:   "join --capacity SIZE [PROJECT...]",
		Short: "Become a host of the named projects or of all, or change the capacity",
		Long: `Become a host: hold a share of the files of the named projects, or of all projects, future ones included.

Repeating the command replaces the capacity and the projects. Copies that no longer fit move to other hosts.`,
		Args:              requireUTF8,
		ValidArgsFunction: app.completeProject,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			request.Projects = names
			return app.printPoolStatus(api.JoinPool(ctx, request))
		}),
	}
	addSizeFlag(command, &request.CapacityBytes, "capacity", "the space to lend, such as 4TB (required)")
	_ = command.MarkFlagRequired("capacity") // It fails only for an undefined flag.
	return command
}

func newPoolLeaveCommand(app *application) *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "leave",
		Short: "Hand this host's copies to other hosts, and free their space",
		Long: `Hand this host's copies to other hosts, and return once their space is free.

The device goes on leaving after a timeout, an interrupt or a restart. "pmesh pool join" ends that.`,
		Args: requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			var request apitype.PoolLeaveRequest
			if timeout > 0 {
				request.Timeout = timeout.String()
			}
			return app.printPoolStatus(api.LeavePool(ctx, request))
		}),
	}
	addDurationFlag(command, &timeout, "timeout", "exit with code 4 after this long (default: no limit)")
	return command
}

func newPoolStatusCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the capacity, use and last contact of each host",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			return app.printPoolStatus(api.GetPoolStatus(ctx))
		}),
	}
}

func (a *application) printPoolStatus(status apitype.PoolStatus, err error) error {
	if err != nil {
		return err
	}
	for _, notice := range status.Notices {
		a.printNotice("%s", notice)
	}
	return printResult(a, status, func(rows table) {
		if len(status.Hosts) == 0 {
			rows.addRow(`The mesh has no hosts. See "pmesh pool join --help".`)
			return
		}
		rows.addRow("HOST", "MEMBER", "CAPACITY", "USED", "VERSIONS", "LAST SEEN", "STATE", "PROJECTS")
		for _, host := range status.Hosts {
			addHostRow(rows, host)
		}
		used := formatSize(status.UsedBytes)
		if slices.ContainsFunc(status.Hosts, func(host apitype.PoolHost) bool { return host.State == apitype.HostUnknown }) {
			used = "-"
		}
		rows.addRow("Total", "", formatSize(status.CapacityBytes), used)
	})
}

func addHostRow(rows table, host apitype.PoolHost) {
	used, versions, projects := formatSize(host.UsedBytes), formatCount(host.VersionCount), cmp.Or(strings.Join(host.Projects, ", "), "all")
	if host.ReservedBytes > 0 {
		used += " + " + formatSize(host.ReservedBytes) + " arriving"
	}
	if host.State == apitype.HostUnknown {
		used, versions = "-", "-"
	}
	if host.Leaving {
		projects = "none (leaving)"
	}
	rows.addRow(host.Name, host.Member, formatSize(host.CapacityBytes), used, versions, formatLastSeen(host.LastSeen), string(host.State), projects)
}

func formatLastSeen(lastSeen time.Time) string {
	if lastSeen.IsZero() {
		return "-"
	}
	return humanize.Time(lastSeen)
}

func newProjectSetCommand(app *application) *cobra.Command {
	var copyCount int
	var isPrivate, isConfirmed bool
	var command *cobra.Command
	command = &cobra.Command{
		Use:   "set NAME {--copies N | --private[=false]}",
		Short: "Set a project's number of copies in the pool, or make it private or open; needs an administrator",
		Long: `Set a project's number of copies in the pool, or make it private or open. It needs an administrator.

Only you and the members with a grant have access to a private project, so grant first. The devices of the others keep
what they have. If only they hold some files, the command names those and changes nothing, unless --yes is given.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeProject),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			if command.Flags().Changed("private") {
				return app.changeAccess(ctx, api, names[0], apitype.AccessRequest{Private: &isPrivate, Force: isConfirmed})
			}
			return app.printMutation(api.SetProjectCopies(ctx, names[0], copyCount))
		}),
	}
	command.Flags().Var(&parsedFlag[int]{typeName: "count", target: &copyCount, parse: func(text string) (int, error) {
		count, err := strconv.Atoi(strings.TrimSpace(text))
		if err != nil || count < 0 {
			return 0, fmt.Errorf("%.80q is not a number of copies", text)
		}
		return count, nil
	}}, "copies", "the copies on hosts, 3 at first; 0 takes the project out of the pool")
	command.Flags().BoolVar(&isPrivate, "private", false, "give access only to the members with a grant")
	command.Flags().BoolVar(&isConfirmed, "yes", false, exclusionFlagUsage)
	command.MarkFlagsOneRequired("copies", "private")
	command.MarkFlagsMutuallyExclusive("copies", "private")
	return command
}
