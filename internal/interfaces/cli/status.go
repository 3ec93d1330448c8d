package cli

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

type statusReport struct {
	apitype.Status
	// Projects are the subscribed ones.
	Projects []apitype.Project        `json:"projects"`
	Pending  []apitype.PendingProject `json:"pending"`
	Folders  []apitype.Folder         `json:"folders"`
	// ConflictCount omits the projects that cannot answer.
	ConflictCount int `json:"conflict_count"`
	// Locks omits them too.
	Locks []apitype.FileLock `json:"locks"`
	apitype.CopiesSummary
}

func newStatusCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show this peer, its projects, and what it waits for",
		Args:  requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			report, err := fetchStatusReport(ctx, api)
			if err != nil {
				return err
			}
			return printResult(app, report, report.addRows)
		}),
	}
}

func fetchStatusReport(ctx context.Context, api *client.Client) (report statusReport, err error) {
	if report.Status, err = api.GetStatus(ctx); err != nil {
		return report, err
	}
	if report.Projects, err = api.ListProjects(ctx); err != nil {
		return report, err
	}
	report.Projects = slices.DeleteFunc(report.Projects, func(project apitype.Project) bool { return project.Mode == apitype.ModeNone })
	if report.CopiesSummary, err = api.SummarizeCopies(ctx); err != nil {
		return report, err
	}
	if report.Folders, err = api.ListFolders(ctx); err != nil {
		return report, err
	}
	if err = visitItems(ctx, report.Projects, api.ListConflicts, func(apitype.Conflict) { report.ConflictCount++ }); err != nil {
		return report, err
	}
	report.Locks = []apitype.FileLock{}
	if err = visitItems(ctx, report.Projects, api.ListLocks, func(lock apitype.FileLock) { report.Locks = append(report.Locks, lock) }); err != nil {
		return report, err
	}
	report.Pending, err = api.ListPending(ctx)
	return report, err
}

// visitItems calls visit for what list yields for each project. It does not ask one that is catching up, because that request would wait.
func visitItems[Item any](ctx context.Context, projects []apitype.Project, list func(context.Context, string) iter.Seq2[Item, error], visit func(Item)) error {
	for _, project := range projects {
		if project.State == apitype.StateCatchingUp || project.State == apitype.StateUpgradeRequired {
			continue
		}
		for item, err := range list(ctx, project.Name) {
			// The project's state may have changed since it was listed.
			if err == nil {
				visit(item)
			} else if !errors.Is(err, errcode.CatchingUp) && !errors.Is(err, errcode.UpgradeRequired) && !errors.Is(err, errcode.NotSubscribed) {
				return err
			}
		}
	}
	return nil
}

func (r statusReport) addRows(rows table) {
	rows.addRow("Device", r.DeviceName+" ("+r.DeviceID+")")
	rows.addRow("Links", formatCount(r.LinkCount))
	rows.addRow("Stored", fmt.Sprintf("%s in %d blobs", formatSize(r.StoredBytes), r.BlobCount))
	rows.addRow("Traffic", fmt.Sprintf("%s sent and %s received since start", formatSize(r.SentBytes), formatSize(r.ReceivedBytes)))
	if r.Health != nil {
		rows.addRow("Pool", describeHealth(*r.Health))
	}
	if r.ConflictCount > 0 {
		rows.addRow("Conflicts", formatCount(r.ConflictCount)+` open; see "pmesh conflicts"`)
	}
	addLockRows(rows, r.Locks, r.DeviceID)
	addWarningRows(rows, r.Warnings)
	if r.DiskFull {
		rows.addRow("Warning", "disk full: no content is fetched until space is freed")
	}
	rows.addRow()
	if len(r.Projects) == 0 {
		rows.addRow(`This device has no projects. See "pmesh project --help".`)
	} else {
		addProjectRows(rows, r.Projects)
	}
	addCopiesSummaryRows(rows, r.CopiesSummary)
	addUnfinishedPurgeRows(rows, r.Purges)
	for _, pending := range r.Pending {
		rows.addRow()
		addPendingRows(rows, pending)
	}
	if len(r.Folders) > 0 {
		rows.addRow()
		addFolderRows(rows, r.Folders, maxStatusProblems)
	}
}

func addPendingRows(rows table, pending apitype.PendingProject) {
	rows.addRow(pending.Project + ": " + pending.Reason + formatSources(pending.Devices))
	for _, file := range pending.Files {
		if !file.Current {
			file.Path += " (old version)"
		}
		rows.addRow("  "+file.Path, formatSize(file.ReceivedBytes)+" of "+formatSize(file.Size)+formatSources(file.Devices))
	}
}

func formatSources(devices []apitype.AwaitedDevice) string {
	if len(devices) == 0 {
		return ""
	}
	names := make([]string, len(devices))
	for index, device := range devices {
		if names[index] = device.Name; !device.Connected {
			names[index] += " (not connected)"
		}
	}
	return " from " + strings.Join(names, ", ")
}
