package main

import (
	"encoding/json"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/check"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/history"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/report"
)

const (
	historyFileName = "history.jsonl"
	reportFileName  = "report.json"
)

// reportFlags select where the report goes.
type reportFlags struct {
	outputDirectory string
	printsJSON      bool
}

func (f *reportFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.outputDirectory, "output", "", "write the results to `DIR`")
	command.Flags().BoolVar(&f.printsJSON, "json", false, "print the whole report as JSON instead of a summary")
}

func newCheckCommand() *cobra.Command {
	var flags reportFlags
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Merge the histories of one run and report on them; exit 1 on a violation",
		Args:  cobra.MinimumNArgs(1),
		RunE:  flags.checkHistories,
	}
	flags.registerFlags(command)
	return command
}

func (f *reportFlags) checkHistories(command *cobra.Command, paths []string) error {
	merged, err := history.ReadFiles(paths...)
	if err != nil {
		return err
	}
	result, err := report.Build(merged)
	if err != nil {
		return err
	}
	for _, violation := range check.FindViolations(merged) {
		result.AddViolation(string(violation.Promise), violation.Message)
	}
	if err := f.writeReport(command, result); err != nil {
		return err
	}
	if result.ViolationCount > 0 {
		return exitCode(exitFailure)
	}
	return nil
}

func (f *reportFlags) writeReport(command *cobra.Command, result *report.Report) error {
	text, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	text = append(text, '\n')
	if f.outputDirectory != "" {
		if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(f.outputDirectory, reportFileName), text, 0o644); err != nil {
			return err
		}
	}
	if !f.printsJSON {
		text = []byte(result.FormatSummary())
	}
	_, err = command.OutOrStdout().Write(text)
	return err
}
