package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newConflictsCommand(app *application) *cobra.Command {
	var keptPath, discardedPath string
	command := &cobra.Command{
		Use:               "conflicts [REMOTE | --keep REMOTE | --discard REMOTE]",
		Short:             "List the results of concurrent changes that need a decision, or resolve one",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
	}
	command.RunE = app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		request := apitype.ResolveRequest{Path: keptPath, Resolution: apitype.ResolutionKeep}
		if command.Flags().Changed("discard") {
			request = apitype.ResolveRequest{Path: discardedPath, Resolution: apitype.ResolutionDiscard}
		} else if !command.Flags().Changed("keep") {
			return printList(app, "conflicts", api.ListConflicts(ctx, getOptionalArgument(arguments)), formatConflict)
		}
		if len(arguments) > 0 {
			return newUsageError("--%s takes one path, but %q follows", request.Resolution, arguments[0])
		}
		return app.printMutation(api.ResolveConflict(ctx, request))
	})
	command.Flags().StringVar(&keptPath, "keep", "", "make the conflict copy at `REMOTE` the current version, or restore a deleted entry")
	command.Flags().StringVar(&discardedPath, "discard", "", "delete the conflict copy at `REMOTE`, or accept a delete")
	command.MarkFlagsMutuallyExclusive("keep", "discard")
	for _, name := range []string{"keep", "discard"} {
		_ = command.RegisterFlagCompletionFunc(name, app.completeRemotePath) // It fails only for an undefined flag.
	}
	return command
}

func formatConflict(conflict apitype.Conflict) string {
	cause := string(conflict.Kind)
	switch conflict.Kind {
	case apitype.ConflictCopy:
		cause = fmt.Sprintf("concurrent version by %s, %s, %s", conflict.AuthorName, formatTime(conflict.ModTime), formatSize(conflict.Size))
		if conflict.Type == apitype.TypeDirectory && !conflict.Bundle {
			cause = "files that were saved one by one, concurrently with the bundle of this name"
		}
	case apitype.ConflictCycle:
		cause = "concurrent moves formed a cycle; move it where it belongs"
	case apitype.ConflictOrphan:
		cause = "its parent directory has not arrived"
	case apitype.ConflictDeleted:
		cause = "deleted while another device moved it"
	}
	return conflict.Path + "  (" + cause + ")"
}
