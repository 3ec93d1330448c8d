package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// maxShownShortFiles bounds the files of one project in the text form of health. The JSON form has up to 100.
const maxShownShortFiles = 10

func newHealthCommand(app *application) *cobra.Command {
	var request apitype.HealthRequest
	command := &cobra.Command{
		Use:   "health [PROJECT...]",
		Short: "Show what is short of copies in the whole mesh",
		Long: `Show what is short of copies in the named projects or in all, worst first, whether or not this device subscribes to them.

A project in the pool is counted by the records of its hosts, and any other by asking its devices for min_copies copies.
The exit code is 4 if anything is short, or if no device could count a project.`,
		Args:              requireUTF8,
		ValidArgsFunction: app.completeProject,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			request.Projects = names
			health, err := api.GetHealth(ctx, request)
			if err == nil {
				err = printResult(app, health, func(rows table) {
					addHealthRows(rows, health.Projects)
					addFailedDiskRows(rows, health.FailedDisks)
				})
			}
			if err == nil && health.State != apitype.HealthHealthy {
				return errcode.Incomplete.Errorf("%s", describeHealth(health.HealthSummary))
			}
			return err
		}),
	}
	command.Flags().StringArrayVar(&request.Without, "without", nil, "do not count the copies on this `device` (repeatable)")
	return command
}

func describeHealth(summary apitype.HealthSummary) string {
	total := english.Plural(summary.ProjectCount, "project", "")
	short := fmt.Sprintf("%s short of copies in %d of %s", english.Plural(int(summary.ShortCount), "version is", "versions are"), summary.ShortProjectCount, total)
	if summary.NoCopyCount > 0 {
		short += fmt.Sprintf(" (%d on no host)", summary.NoCopyCount)
	}
	unknown := fmt.Sprintf("the copies of %d of %s are unknown", summary.UnknownProjectCount, total)
	switch {
	case summary.ShortProjectCount > 0 && summary.UnknownProjectCount > 0:
		return short + ", and " + unknown
	case summary.ShortProjectCount > 0:
		return short
	case summary.UnknownProjectCount > 0:
		return unknown
	}
	return "every version has its copies in " + total
}

func addHealthRows(rows table, projects []apitype.ProjectHealth) {
	if len(projects) == 0 {
		rows.addRow("The mesh has no projects that this member has access to.")
		return
	}
	rows.addRow("PROJECT", "STATE", "COPIES", "VERSIONS", "SIZE", "SHORT", "HOSTS", "KEEPERS")
	for _, project := range projects {
		if project.AnsweredBy == "" {
			rows.addRow(project.Project, string(project.State), fmt.Sprint("? of ", project.Copies), "-", "-", "-", "-", formatCount(project.KeeperCount))
			continue
		}
		rows.addRow(project.Project, string(project.State), fmt.Sprint(project.LeastCopyCount, " of ", project.Copies), formatCount(project.VersionCount),
			formatSize(project.ByteCount), formatCount(project.ShortCount), formatCount(project.HostCount), formatCount(project.KeeperCount))
	}
	for _, project := range projects {
		addHealthDetailRows(rows, project, maxShownShortFiles)
	}
}

func addHealthDetailRows(rows table, project apitype.ProjectHealth, maxFileCount int) {
	if len(project.Reasons) > 0 || project.UnavailableOldCount > 0 {
		rows.addRow()
	}
	for _, reason := range project.Reasons {
		rows.addRow(project.Project + ": " + reason)
	}
	if project.UnavailableOldCount > 0 {
		rows.addRow(project.Project + ": no reachable device has " + english.Plural(int(project.UnavailableOldCount), "replaced or deleted version", ""))
	}
	shown := project.Short[:min(len(project.Short), maxFileCount)]
	for _, file := range shown {
		if file.Old {
			file.Path += " (old version)"
		}
		rows.addRow("  "+file.Path, formatCopies(file.CopyCount))
	}
	if hiddenCount := project.ShortCount - int64(len(shown)); hiddenCount > 0 {
		rows.addRow(fmt.Sprintf("  and %d more", hiddenCount))
	}
}

func newMemberRemoveCommand(app *application) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Permanently revoke all devices of a member; needs an administrator",
		Long: `Permanently revoke all devices of a member. The pool replaces the copies on their hosts at once.

It first asks the other devices for each listed file of the member's projects. If some have no other copy, or a project
cannot be checked, it names them and changes nothing, unless --yes is given.`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), requireUTF8),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, names []string) error {
			request := apitype.MemberRemovalRequest{Member: names[0], DryRun: !isConfirmed, Force: isConfirmed}
			removal, err := api.RemoveMember(ctx, request)
			if err == nil && request.DryRun && len(removal.AtRisk) > 0 {
				return cmp.Or(app.printMemberRemoval(removal, "would be revoked"), errUnconfirmed)
			}
			if err == nil && request.DryRun {
				request.DryRun = false
				removal, err = api.RemoveMember(ctx, request)
			}
			if err != nil {
				return err
			}
			return app.printMemberRemoval(removal, "revoked")
		}),
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "proceed although only the member's devices may hold some files")
	return command
}

func (a *application) printMemberRemoval(removal apitype.MemberRemoval, result string) error {
	for _, warning := range removal.Warnings {
		a.printNotice("%s", warning)
	}
	return printResult(a, removal, func(rows table) {
		addRiskRows(rows, removal.AtRisk)
		addDeviceHeader(rows, "RESULT")
		addDeviceRows(rows, result, removal.Devices...)
	})
}

// addRiskRows precedes a list of devices.
func addRiskRows(rows table, atRisk []apitype.ProjectHealth) {
	if len(atRisk) == 0 {
		return
	}
	rows.addRow("Only these devices may hold the following files. The counts leave them out.")
	for _, project := range atRisk {
		addHealthDetailRows(rows, project, apitype.MaxListedCopies)
	}
	rows.addRow()
}

// formatDeviceStatus returns the cells for the last contact, the release and the free space.
func formatDeviceStatus(device apitype.Device) []string {
	if device.FreeBytes == nil {
		return []string{"-", "-", "-"}
	}
	return []string{formatLastSeen(device.LastSeen), cmp.Or(device.Release, "-"), formatSize(*device.FreeBytes)}
}
