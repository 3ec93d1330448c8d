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
	var request apitype.ResolveRequest
	command := &cobra.Command{
		Use:               "conflicts [REMOTE | --keep REMOTE | --discard REMOTE]",
		Short:             "List the results of concurrent changes that need a decision, or resolve one",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
	}
	command.RunE = app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		request.Path, request.Resolution = keptPath, apitype.ResolutionKeep
		if command.Flags().Changed("discard") {
			request.Path, request.Resolution = discardedPath, apitype.ResolutionDiscard
		} else if !command.Flags().Changed("keep") {
			return printList(app, "conflicts", api.ListConflicts(ctx, getOptionalArgument(arguments)), formatConflict)
		}
		if len(arguments) > 0 {
			return newUsageError("--%s takes one path, but %q follows", request.Resolution, arguments[0])
		}
		return app.printMutation(api.ResolveConflict(ctx, request))
	})
	command.Flags().StringVar(&keptPath, "keep", "", "apply the change that lost at `REMOTE`, for example make a conflict copy the current version")
	command.Flags().StringVar(&discardedPath, "discard", "", "drop the change that lost at `REMOTE`, for example delete a conflict copy")
	command.Flags().StringVar((*string)(&request.Kind), "kind", "", "the `kind` to resolve if the path has several: deleted, attribute, location, moved or reverted")
	command.Flags().StringVar(&request.Attribute, "attr", "", "the `attribute` to resolve; the default is all")
	addWaitFlag(command, &request.Wait)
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
	case apitype.ConflictAttribute:
		cause = fmt.Sprintf("attribute %s is %.80q", conflict.Attribute, conflict.Attributes[conflict.Attribute])
		for _, other := range conflict.OtherValues {
			cause += fmt.Sprintf("; %s concurrently set it to %.80q", other.AuthorName, *other.Value)
		}
	case apitype.ConflictLocation:
		cause = fmt.Sprintf("%s concurrently moved it to %s", conflict.AuthorName, conflict.OtherPath)
	case apitype.ConflictMoved:
		cause = fmt.Sprintf("changed while another device moved it to %s; --keep applies the change there", conflict.OtherPath)
		if conflict.Change == apitype.ChangeDelete {
			cause = fmt.Sprintf("%s deleted it while another device moved it to %s; --keep deletes it there", conflict.AuthorName, conflict.OtherPath)
		} else if conflict.Change != "" {
			cause = fmt.Sprintf("two devices moved it, so a second copy is at %s; --discard ends this report", conflict.OtherPath)
		}
	case apitype.ConflictReverted:
		cause = fmt.Sprintf("changed by the revoked or reverted device %s, and not undone yet; --discard reverts it", conflict.AuthorName)
	case apitype.ConflictLostDelete:
		cause = fmt.Sprintf("%s deleted it while another device changed it; --keep deletes it, --discard leaves it", conflict.AuthorName)
		if conflict.OtherPath != "" {
			cause = fmt.Sprintf("%s deleted members, such as %s, while another device saved it; delete them again if needed, then --discard", conflict.AuthorName, conflict.OtherPath)
		}
	case apitype.ConflictLostUnset:
		cause = fmt.Sprintf("%s unset the attribute %s while another device set it; --keep unsets it, --discard leaves it", conflict.AuthorName, conflict.Attribute)
	case apitype.ConflictLostUntag:
		cause = fmt.Sprintf("%s removed the tag %s while another device set it; --keep removes it, --discard leaves it", conflict.AuthorName, conflict.Tag)
	case apitype.ConflictLostMetadata:
		cause = fmt.Sprintf("deleted while %s set its tag or attribute %s; --keep restores it, --discard leaves it deleted", conflict.AuthorName, conflict.Tag+conflict.Attribute)
	case apitype.ConflictPartialCopy:
		cause = fmt.Sprintf("the folder of %s had this in place of %s, of which it may be a partial copy; delete or rename one of them", conflict.AuthorName, conflict.OtherPath)
	case apitype.ConflictDepth:
		cause = "concurrent moves nested its entries too deeply; move it up"
	}
	return conflict.Path + "  (" + cause + ")"
}
