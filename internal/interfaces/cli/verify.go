package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/archive/scrub"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

func newVerifyCommand(app *application) *cobra.Command {
	var against string
	repairTimeout := scrub.DefaultRepairTimeout
	command := &cobra.Command{
		Use:   "verify",
		Short: "Hash everything that this device stores, and repair damage from other devices",
		Long: `Read and hash every stored blob, list the files with damaged or missing blobs, and fetch those blobs
from other devices. The exit code is 4 if something remains unrepaired, or differs from --against.`,
		Args: requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			report, err := api.VerifyStore(ctx, apitype.VerifyRequest{Against: against, Wait: repairTimeout.String()})
			if err == nil {
				err = printResult(app, report, func(rows table) { addVerifyRows(rows, report, against) })
			}
			if err != nil {
				return err
			}
			return checkVerifyReport(report, against)
		}),
	}
	command.Flags().StringVar(&against, "against", "", "also compare the projects that this device and `device` both keep")
	addDurationFlag(command, &repairTimeout, "wait", "how long to wait for repairs, which continue afterwards (default "+repairTimeout.String()+")")
	return command
}

func addVerifyRows(rows table, report apitype.VerifyReport, against string) {
	rows.addRow(fmt.Sprintf("Verified %s in %d blobs: %d damaged", formatSize(report.ByteCount), report.BlobCount, report.DamagedBlobCount))
	for _, file := range report.Files {
		if !file.Current {
			file.Path += " (version " + file.Claim + ")"
		}
		outcome := "NOT repaired"
		if file.Repaired {
			outcome = "repaired"
		}
		rows.addRow(file.Path, string(file.Defect), outcome, strings.Join(file.Blobs, " "))
	}
	for _, difference := range report.Differences {
		if difference.Error == "" {
			addDifferenceRow(rows, difference, against)
		}
	}
}

func addDifferenceRow(rows table, difference apitype.ContentDifference, device string) {
	rows.addRow(fmt.Sprintf("%s: %d blobs only here, %d only on %s", difference.Project, difference.LocalOnlyCount, difference.RemoteOnlyCount, device))
}

func checkVerifyReport(report apitype.VerifyReport, against string) error {
	switch {
	case report.Truncated:
		return errcode.Incomplete.Errorf(`more than the %d listed file versions are affected; run "pmesh wait" and verify again`, len(report.Files))
	case report.LostClaimCount > 0:
		return errcode.Incomplete.Errorf("no device has supplied %d of the damaged claims yet", report.LostClaimCount)
	case len(report.CatchingUp) > 0:
		return errcode.Incomplete.Errorf("project %q is catching up, so it may lack further files", report.CatchingUp[0])
	case slices.ContainsFunc(report.Files, func(file apitype.AffectedFile) bool { return !file.Repaired }):
		return errcode.Incomplete.Errorf("some files are not repaired; they are fetched once a device that holds them is reachable")
	}
	for _, difference := range report.Differences {
		if err := checkDifference(difference, against); err != nil {
			return err
		}
	}
	return nil
}

func checkDifference(difference apitype.ContentDifference, device string) error {
	if difference.Error != "" {
		return errcode.Incomplete.Errorf("cannot compare project %q: %s", difference.Project, difference.Error)
	}
	if difference.LocalOnlyCount+difference.RemoteOnlyCount > 0 {
		return errcode.Incomplete.Errorf("the content of project %q differs from that on %q", difference.Project, device)
	}
	return nil
}

func newCompareCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "compare PROJECT DEVICE",
		Short: "Count the blobs of a project that only this device or only another one holds",
		Long: `Compare the indexes of two subscribers, in a time that grows with their difference. Unlike
"verify --against", this reads no stored content. The exit code is 4 if they differ.`,
		Args: cobra.ExactArgs(2),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			project, device := arguments[0], arguments[1]
			difference, err := api.CompareContent(ctx, project, device)
			if err == nil {
				err = printResult(app, difference, func(rows table) { addDifferenceRow(rows, difference, device) })
			}
			if err != nil {
				return err
			}
			return checkDifference(difference, device)
		}),
	}
}
