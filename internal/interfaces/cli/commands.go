package cli

import (
	"github.com/spf13/cobra"
)

// addCommands registers every top-level command.
func addCommands(root *cobra.Command, app *application) {
	addGroup(root, "Setup",
		newSetupCommand(app),
		newInitCommand(app),
		newJoinCommand(app),
		newServeCommand(app),
		newServiceCommand(app),
		newInviteCommand(app),
		newRecoverCommand(app),
		newParentCommand("project", "Create projects and choose which ones this device holds",
			newProjectCreateCommand(app),
			newProjectKeepCommand(app),
			newProjectFollowCommand(app),
			newProjectDropCommand(app),
			newProjectAcceptCommand(app),
			newProjectSetCommand(app),
			newProjectGrantCommand(app),
			newProjectRevokeCommand(app),
			newProjectAccessCommand(app),
			newProjectListCommand(app),
		),
		newParentCommand("device", "Manage the devices of the mesh",
			newDeviceListCommand(app),
			newDeviceRevokeCommand(app),
			newDeviceRevertCommand(app),
			newDeviceRenewCommand(app),
		),
		newParentCommand("member", "Manage the members of the mesh", newMemberRemoveCommand(app)),
	)
	addGroup(root, "Files",
		newWebCommand(app),
		newParentCommand("folder", "Sync local directories with projects in both directions",
			newFolderAddCommand(app),
			newFolderListCommand(app),
			newFolderRemoveCommand(app),
			newFolderConfirmCommand(app),
			newFolderRescanCommand(app),
		),
		newPutCommand(app),
		newGetCommand(app),
		newCatCommand(app),
		newMountCommand(app),
		newOffloadCommand(app),
		newListCommand(app),
		newStatCommand(app),
		newFindCommand(app),
		newMkdirCommand(app),
		newMoveCommand(app),
		newRemoveCommand(app),
		newTagCommand(app),
		newAttributeCommand(app),
		newLockCommand(app),
		newUnlockCommand(app),
		newLocksCommand(app),
	)
	addGroup(root, "Versions",
		newLogCommand(app),
		newHistoryCommand(app),
		newDiffCommand(app),
		newRestoreCommand(app),
		newConflictsCommand(app),
		newPruneCommand(app),
		newPurgeCommand(app),
	)
	addGroup(root, "Replication and storage",
		newStatusCommand(app),
		newHealthCommand(app),
		newPoolCommand(app),
		newDiskCommand(app),
		newWaitCommand(app),
		newVerifyCommand(app),
		newCompareCommand(app),
		newCopiesCommand(app),
		newCheckCommand(app),
		newDiskUsageCommand(app),
		newPinCommand(app),
		newUnpinCommand(app),
		newEvictCommand(app),
		newFetchCommand(app),
		newReclaimCommand(app),
		newParentCommand("blob", "Read blobs by ref", newBlobGetCommand(app)),
	)
	addGroup(root, "Network", newPeersCommand(app), newConnectCommand(app), newLimitCommand(app), newPauseCommand(app), newResumeCommand(app))
	root.AddCommand(newVersionCommand(app))
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newParentCommand returns a command that only holds subcommands.
func newParentCommand(name, description string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	command.RunE = func(*cobra.Command, []string) error { return newUsageError("%s needs a subcommand", name) }
	command.AddCommand(subcommands...)
	return command
}
