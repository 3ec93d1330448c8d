package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newDiffCommand(app *application) *cobra.Command {
	var options client.DiffOptions
	command := &cobra.Command{
		Use:   "diff REMOTE",
		Short: "Show the lines in which a file differs from another of its versions",
		Long: `Show the lines in which a file differs from another of its versions.

Without --version, that is the other side of its conflict if it has one, and otherwise its previous version.
Lines with "+" are only in REMOTE. Line endings and encodings are not compared.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			diff, err := api.GetDiff(ctx, arguments[0], options)
			switch {
			case err != nil:
				return err
			case app.isJSON:
				return printResult(app, diff, nil)
			}
			output := bufio.NewWriter(app.Stdout)
			writeDiff(output, diff)
			return output.Flush()
		}),
	}
	addClaimFlag(command, &options.Version, "version", `the version to compare with (see "pmesh history")`)
	addClaimFlag(command, &options.NewVersion, "new-version", "show this version's lines with \"+\" instead of the current one's")
	addWaitFlag(command, &options.Wait)
	return command
}

// writeDiff writes the unified format.
func writeDiff(output io.Writer, diff apitype.Diff) {
	fmt.Fprintf(output, "--- %s\n+++ %s\n", formatDiffVersion(diff.Old), formatDiffVersion(&diff.New))
	for _, hunk := range diff.Hunks {
		fmt.Fprintf(output, "@@ -%s +%s @@\n", formatLineRange(hunk.OldStart, hunk.Lines, "+"), formatLineRange(hunk.NewStart, hunk.Lines, "-"))
		for _, line := range hunk.Lines {
			fields := strings.Split(line, "\t")
			for index, field := range fields {
				fields[index] = escapeText(field)
			}
			fmt.Fprintln(output, strings.Join(fields, "\t"))
		}
	}
	switch {
	case diff.Identical:
		fmt.Fprintln(output, "The versions are identical.")
	case diff.NotCompared != "":
		fmt.Fprintf(output, "The versions differ, and one is %s.\n", escapeText(diff.NotCompared))
	case diff.Truncated:
		fmt.Fprintf(output, "Further differences are not shown. In all, %d lines are removed and %d added.\n", diff.RemovedCount, diff.AddedCount)
	case len(diff.Hunks) == 0 && diff.Old != nil:
		fmt.Fprintln(output, "The versions differ only in line endings or encoding.")
	}
}

func formatDiffVersion(version *apitype.DiffVersion) string {
	if version == nil {
		return "/dev/null"
	}
	author := formatAuthor(version.Authorship)
	if version.Merged {
		author = "automatic merge"
	}
	return escapeText(version.Path) + "\t" + formatTime(version.Timestamp) + "  " + escapeText(author)
}

// formatLineRange returns "START,COUNT" for the lines without omittedPrefix. An empty range names the line before it.
func formatLineRange(start int, lines []string, omittedPrefix string) string {
	count := 0
	for _, line := range lines {
		if !strings.HasPrefix(line, omittedPrefix) {
			count++
		}
	}
	if count == 0 {
		start--
	}
	return fmt.Sprintf("%d,%d", start, count)
}
