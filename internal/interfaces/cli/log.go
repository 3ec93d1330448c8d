package cli

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

const (
	defaultLogLimit = 100
	logPageSize     = 5000
)

func newLogCommand(app *application) *cobra.Command {
	var query client.LogQuery
	var limit uint
	command := &cobra.Command{
		Use:               "log [REMOTE]",
		Short:             "List who changed what at or below a path, or in all subscribed projects, newest first",
		Example:           "  pmesh log documentary --since yesterday --member ann",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
	}
	command.RunE = app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		if !command.Flags().Changed("limit") && query.Since.IsZero() {
			limit = defaultLogLimit
		}
		err := printList(app, "changes", scanLog(ctx, api, getOptionalArgument(arguments), &query, cmp.Or(limit, math.MaxUint)), formatChange)
		if err == nil && query.Cursor != "" {
			app.printNotice("there are older changes; see --since and --limit")
		}
		return err
	})
	addTimeFlag(command, &query.Since, "since", "changes at or after this time")
	addTimeFlag(command, &query.Until, "until", "changes at or before this time")
	command.Flags().StringVar(&query.Member, "member", "", "changes by the devices of the member with this `name`")
	command.Flags().UintVar(&limit, "limit", 0, "the maximum `number` of changes, or 0 for all (default 100, and all with --since)")
	return command
}

// scanLog yields up to limit changes, and leaves the cursor of any further ones in query.
func scanLog(ctx context.Context, api *client.Client, scope string, query *client.LogQuery, limit uint) iter.Seq2[apitype.Change, error] {
	return func(yield func(apitype.Change, error) bool) {
		var skipped []apitype.SkippedProject
		for remaining := limit; remaining > 0; remaining -= uint(query.Limit) {
			query.Limit = int(min(remaining, logPageSize))
			page, err := api.GetLog(ctx, scope, *query)
			if err != nil {
				yield(apitype.Change{}, err)
				return
			}
			for _, change := range page.Changes {
				if !yield(change, nil) {
					return
				}
			}
			if len(page.SkippedProjects) > len(skipped) {
				skipped = page.SkippedProjects
			}
			if query.Cursor = page.NextCursor; query.Cursor == "" {
				break
			}
		}
		if len(skipped) > 0 {
			yield(apitype.Change{}, &client.SkippedProjectsError{Projects: skipped})
		}
	}
}

func formatAuthor(author apitype.Authorship) string {
	return author.Member + " (" + author.AuthorName + ")"
}

func formatChange(change apitype.Change) string {
	subject := change.Path
	if change.Directory {
		subject += "/"
	}
	switch {
	case change.Purge != nil:
		subject += fmt.Sprintf("  %s, id %s: %s", formatVersionCount(change.Purge.VersionCount), change.Claim[:shortPurgeIDLength], describePurgeProgress(change.Purge.PurgeProgress))
	case change.To != "":
		subject = cmp.Or(change.From, "?") + " -> " + change.To
	case change.Kind == apitype.ChangeKeep && change.Device != "":
		subject += "  discarding the change by " + change.Device
	case change.Kind == apitype.ChangeUnlock && change.Device != "":
		subject += "  forced, ending the lock of " + change.Device
	case change.StaleSave != nil:
		subject += ": " + formatStaleSave(*change.StaleSave)
	case change.Size != nil:
		subject += "  " + formatSize(*change.Size)
	case change.Value != nil:
		subject += "  " + change.Attribute + "=" + *change.Value
	case change.Tag+change.Attribute+change.Device != "":
		subject += "  " + change.Tag + change.Attribute + change.Device
	}
	return fmt.Sprintf("%s  %-24s  %-7s  %s", formatTime(change.Timestamp), formatAuthor(change.Authorship), change.Kind, subject)
}
