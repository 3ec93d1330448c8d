// Package cli implements the pmesh commands. All but setup, init, join, serve, service, version and "device renew"
// call the running peer's API.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

const (
	exitSuccess    = 0
	exitFailure    = 1
	exitUsage      = 2
	exitNotFound   = 3
	exitIncomplete = 4
)

// Streams are the standard streams of a command.
type Streams struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// Run executes the command line arguments, which omit the program name, and returns the exit code.
func Run(ctx context.Context, arguments []string, streams Streams) int {
	if len(arguments) == 0 && mousetrap.StartedByExplorer() {
		arguments, cobra.MousetrapHelpText = []string{"setup"}, "" // With a text, cobra would print it and exit.
	}
	app := &application{Streams: streams}
	root := newRootCommand(app)
	root.SetArgs(append([]string{}, arguments...)) // For a nil slice, cobra would read os.Args.
	isParsed := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
		isParsed = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if _, isUsage := errors.AsType[usageError](err); isUsage || !isParsed {
		app.printNotice("%s", strings.Join(strings.Fields(err.Error()), " "))
		fmt.Fprintf(app.Stderr, "Usage: %s\nSee \"%s --help\".\n", command.UseLine(), command.CommandPath())
		return exitUsage
	}
	app.printNotice("%v", err)
	return selectExitCode(err)
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:   "pmesh",
		Short: "A peer-to-peer, deduplicated file store",
		Long: `pmesh is a peer-to-peer, deduplicated file store. A remote path is PROJECT/PATH.

Exit codes: 0 success, 1 failure, 2 usage, 3 not found, 4 incomplete, catching up or timed out.`,
		Version:       readBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetIn(app.Stdin)
	root.SetOut(app.Stdout)
	root.SetErr(app.Stderr)
	root.PersistentFlags().StringVar(&app.directory, "dir", "", "the peer's `directory` (default $PMESH_DIR, or the system's data directory)")
	root.PersistentFlags().BoolVar(&app.isJSON, "json", false, "print the result as JSON")
	addCommands(root, app)
	return root
}

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

func selectExitCode(err error) int {
	switch code := errcode.Classify(err); {
	case code == errcode.NotFound:
		return exitNotFound
	case code == errcode.Incomplete, code == errcode.CatchingUp, errors.Is(err, context.DeadlineExceeded):
		return exitIncomplete
	}
	return exitFailure
}
