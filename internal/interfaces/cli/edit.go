package cli

import (
	"context"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

func newMkdirCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:               "mkdir REMOTE...",
		Short:             "Create directories and their missing parents",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: app.completeRemotePath,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			return app.printMutation(mutateEach(arguments, func(remotePath string) (apitype.Mutation, error) {
				return api.CreateDirectory(ctx, remotePath)
			}))
		}),
	}
	command.Flags().BoolP("parents", "p", false, "has no effect: missing parents are always created")
	return command
}

func newRemoveCommand(app *application) *cobra.Command {
	var options client.DeleteOptions
	command := &cobra.Command{
		Use:               "rm REMOTE...",
		Short:             "Delete entries; their versions stay in the history",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: app.completeRemotePath,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			return app.printMutation(mutateEach(arguments, func(remotePath string) (apitype.Mutation, error) {
				mutation, err := api.Delete(ctx, remotePath, options)
				if mutation.Entry != nil {
					app.printNotice("%q is still listed, with a version that this command did not delete", remotePath)
				}
				return mutation, err
			}))
		}),
	}
	command.Flags().BoolVarP(&options.Recursive, "recursive", "r", false, "delete a directory with everything in it")
	addClaimFlag(command, &options.Base, "base", "delete only this version, and keep a newer one")
	return command
}

// mutateEach stops at the first error, and returns the last mutation.
func mutateEach(remotePaths []string, mutate func(string) (apitype.Mutation, error)) (mutation apitype.Mutation, err error) {
	for _, remotePath := range remotePaths {
		if mutation, err = mutate(remotePath); err != nil {
			break
		}
	}
	return mutation, err
}

func newMoveCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "mv SOURCE DESTINATION",
		Short: "Move or rename an entry, also to another project",
		Long: `Move or rename an entry, also to another project.

If DESTINATION is a directory or ends with a slash, SOURCE moves into it.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(2), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath, app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			destination, err := resolveDestination(ctx, api, arguments[1], path.Base(arguments[0]))
			if err != nil {
				return err
			}
			return app.printMutation(api.Move(ctx, arguments[0], destination))
		}),
	}
}

func newTagCommand(app *application) *cobra.Command {
	return newParentCommand("tag", "Add or remove tags",
		newMetadataCommand(app, "add REMOTE TAG...", "Add tags to an entry", cobra.MinimumNArgs(2),
			func(tags []string) apitype.MetadataUpdate { return apitype.MetadataUpdate{AddTags: tags} }),
		newMetadataCommand(app, "remove REMOTE TAG...", "Remove tags from an entry", cobra.MinimumNArgs(2),
			func(tags []string) apitype.MetadataUpdate { return apitype.MetadataUpdate{RemoveTags: tags} }),
	)
}

func newAttributeCommand(app *application) *cobra.Command {
	return newParentCommand("attr", "Set or unset attributes",
		newMetadataCommand(app, "set REMOTE KEY VALUE", "Set an attribute of an entry", cobra.ExactArgs(3),
			func(operands []string) apitype.MetadataUpdate {
				return apitype.MetadataUpdate{Attributes: map[string]*string{operands[0]: &operands[1]}}
			}),
		newMetadataCommand(app, "unset REMOTE KEY", "Remove an attribute from an entry", cobra.ExactArgs(2),
			func(operands []string) apitype.MetadataUpdate {
				return apitype.MetadataUpdate{Attributes: map[string]*string{operands[0]: nil}}
			}),
	)
}

// newMetadataCommand returns a command whose first argument is a remote path. buildUpdate gets the others.
func newMetadataCommand(app *application, usage, description string, checkCount cobra.PositionalArgs,
	buildUpdate func(operands []string) apitype.MetadataUpdate,
) *cobra.Command {
	return &cobra.Command{
		Use:               usage,
		Short:             description,
		Args:              cobra.MatchAll(checkCount, requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			update := buildUpdate(arguments[1:])
			if err := refusePathsAsTags(ctx, api, update.AddTags); err != nil {
				return err
			}
			return app.printMutation(api.UpdateMetadata(ctx, arguments[0], update))
		}),
	}
}

// refusePathsAsTags catches "tag add" with several paths, of which only the first would be tagged.
func refusePathsAsTags(ctx context.Context, api *client.Client, tags []string) error {
	for _, tag := range tags {
		if strings.Contains(tag, "/") {
			if _, err := statEntry(ctx, api, tag); err == nil {
				return newUsageError("tag %.200q is the path of an entry; this command takes one REMOTE and then its tags", tag)
			}
		}
	}
	return nil
}
