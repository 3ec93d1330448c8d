package cli

import (
	"context"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

// maxStatusProblems is the number of entries that "pmesh status" lists for each folder.
const maxStatusProblems = 10

// runOnFolder returns a command function that calls change with the last argument as an absolute path.
func (a *application) runOnFolder(change func(ctx context.Context, api *client.Client, arguments []string, localPath string) (apitype.Folder, error)) func(*cobra.Command, []string) error {
	return a.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		localPath, err := resolveLocalPath(arguments[len(arguments)-1])
		if err == nil {
			localPath, err = filepath.Abs(localPath)
		}
		if err != nil {
			return err
		}
		if arguments[len(arguments)-1] == "" || !utf8.ValidString(localPath) {
			return newUsageError("LOCAL is empty, or its absolute path %q is not valid UTF-8", localPath)
		}
		changed, err := change(ctx, api, arguments, localPath)
		if err != nil {
			return err
		}
		return printResult(a, changed, func(rows table) { addStorageRows(rows, changed.Storage) })
	})
}

func addStorageRows(rows table, storage *apitype.FolderStorage) {
	if storage == nil {
		return
	}
	project, directory, free := formatSize(storage.ProjectBytes), formatSize(storage.DirectoryBytes), formatSize(storage.FreeBytes)
	switch {
	case storage.KeepsProject:
		rows.addRow("This device keeps the whole project: " + project + " of current files, and their history. The folder takes " + directory + " more; " + free + " are free.")
	case storage.FitsProject:
		rows.addRow("This device follows the project and holds this directory: " + directory + ", and as much again in the folder; " + free + " are free.")
	default:
		rows.addRow("The project's " + project + " do not fit the free " + free + ", so this device follows it and holds this directory: " + directory + ", and as much again in the folder.")
	}
}

func newFolderAddCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:   "add REMOTE LOCAL",
		Short: "Sync the directory LOCAL with a project, or with a directory in one",
		Long: `Sync the directory LOCAL with a project, or with a directory in one, in both directions.

Either directory is created if it is absent, and existing files on both sides are merged. The running
peer does the syncing; "pmesh wait" returns when it is done. A device that does not subscribe to the
project becomes a keeper or, if the project does not fit its disk, a follower that holds this
directory. Rules in LOCAL/.pmeshignore, in gitignore syntax, exclude entries.`,
		Args:              cobra.MatchAll(cobra.ExactArgs(2), requireUTF8),
		ValidArgsFunction: completeArguments(app.completeRemotePath, completeDirectory),
		RunE: app.runOnFolder(func(ctx context.Context, api *client.Client, arguments []string, localPath string) (apitype.Folder, error) {
			return api.AddFolder(ctx, arguments[0], localPath)
		}),
	}
}

// newLocalFolderCommand returns a command whose one argument is the local path of a folder.
func newLocalFolderCommand(app *application, name, description string, change func(*client.Client, context.Context, string) (apitype.Folder, error)) *cobra.Command {
	return &cobra.Command{
		Use:               name + " LOCAL",
		Short:             description,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeDirectory),
		RunE: app.runOnFolder(func(ctx context.Context, api *client.Client, _ []string, localPath string) (apitype.Folder, error) {
			return change(api, ctx, localPath)
		}),
	}
}

func newFolderRemoveCommand(app *application) *cobra.Command {
	return newLocalFolderCommand(app, "remove", "Stop syncing a folder; no file is deleted", (*client.Client).RemoveFolder)
}

func newFolderRescanCommand(app *application) *cobra.Command {
	return newLocalFolderCommand(app, "rescan", "Scan a folder now, for changes that caused no event",
		func(api *client.Client, ctx context.Context, localPath string) (apitype.Folder, error) {
			scanned, err := api.RescanFolder(ctx, localPath)
			if err == nil && scanned.State == apitype.FolderPaused {
				err = fmt.Errorf("folder %q was not scanned, because it is paused: %s", scanned.Local, scanned.Reason)
			}
			return scanned, err
		})
}

func newFolderConfirmCommand(app *application) *cobra.Command {
	var restores bool
	command := newLocalFolderCommand(app, "confirm", "Publish the changes that a folder holds back, or undo them with --restore",
		func(api *client.Client, ctx context.Context, localPath string) (apitype.Folder, error) {
			return api.ConfirmFolder(ctx, apitype.ConfirmFolderRequest{Local: localPath, Restore: restores})
		})
	command.Flags().BoolVar(&restores, "restore", false, "write the absent files again from the project, also onto a replaced drive")
	return command
}

func newFolderListCommand(app *application) *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the synced folders, and the entries that are not synced with the reasons",
		Args:    requireNoArguments,
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, _ []string) error {
			folders, err := api.ListFolders(ctx)
			if err != nil {
				return err
			}
			return printResult(app, apitype.FolderList{Folders: folders}, func(rows table) { addFolderRows(rows, folders, math.MaxInt) })
		}),
	}
}

func addFolderRows(rows table, folders []apitype.Folder, maxProblems int) {
	rows.addRow("FOLDER", "REMOTE", "STATE")
	for _, synced := range folders {
		rows.addRow(synced.Local, synced.Remote, string(synced.State))
	}
	for _, synced := range folders {
		lines := []string{synced.Reason, synced.WatchWarning}
		for _, save := range synced.StaleSaves {
			lines = append(lines, save.Path+": "+formatStaleSave(save))
		}
		problems := synced.Problems[:min(len(synced.Problems), maxProblems)]
		for _, problem := range problems {
			lines = append(lines, problem.Path+": "+problem.Reason)
		}
		if omittedCount := synced.ProblemCount - len(problems); omittedCount > 0 {
			lines = append(lines, "and "+formatCount(omittedCount)+" more")
		}
		for index, line := range slices.DeleteFunc(lines, func(line string) bool { return line == "" }) {
			if index == 0 {
				rows.addRow()
				rows.addRow(synced.Local + ":")
			}
			rows.addRow("  " + line)
		}
	}
}

func formatStaleSave(save apitype.StaleSave) string {
	arguments := quoteArgument(save.Path) + " --version " + save.Replaced
	return fmt.Sprintf("the save of %s may have removed changes by %s, because the editor had an older version open; see them with `pmesh diff %s`, and bring them back with `pmesh restore %[3]s`",
		formatTime(save.Time), strings.Join(save.Members, ", "), arguments)
}

// quoteArgument returns text as one word of a POSIX shell.
func quoteArgument(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
