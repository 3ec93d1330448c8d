package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"runtime"
	"sync"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/mount"
)

func newMountCommand(app *application) *cobra.Command {
	options := mount.Options{Connect: app.openClient, Timeout: mount.DefaultTimeout}
	isSupervised := false
	command := &cobra.Command{
		Use:   "mount LOCAL",
		Short: "Show all subscribed projects as a file system",
		Long: `Mount all subscribed projects on the empty directory LOCAL until Ctrl-C. Programs read from the peer's
store, so nothing is stored twice. Of a file that this device lacks, only what is read is fetched.

The mount is read-only without --write. With it, a file becomes a new version when its last writer closes it.`,
		Args: cobra.ExactArgs(1),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, paths []string) error {
			if options.Timeout <= 0 {
				return newUsageError("--timeout is %v, but must be positive", options.Timeout)
			}
			if _, err := api.GetStatus(ctx); err != nil {
				return err
			}
			options.Logger = slog.New(slog.NewTextHandler(app.Stderr, nil))
			localPath, err := resolveLocalPath(paths[0])
			if err != nil {
				return err
			}
			ctx, options.Unmount = context.WithCancel(ctx)
			defer options.Unmount()
			if isSupervised {
				return serveSupervised(ctx, localPath, options, app.Stdout)
			}
			return mount.Serve(ctx, localPath, options, func() { app.printNotice("mounted on %s; press Ctrl-C to unmount", paths[0]) })
		}),
	}
	command.Flags().BoolVar(&options.IsWritable, "write", false, "let programs save, rename and delete files")
	if runtime.GOOS == "darwin" {
		command.Flags().BoolVar(&options.UsesMacFUSE, "macfuse", false, "with --write, use macFUSE instead of the NFS client of macOS")
	}
	command.Flags().BoolVar(&options.IsStreaming, "stream", true, "fetch only the ranges that are read; with --stream=false, open waits for the whole file")
	addDurationFlag(command, &options.Timeout, "timeout", "fail an operation after the peer was down, or no content arrived, for this long (default 30s)")
	command.Flags().BoolVar(&isSupervised, supervisedFlag, false, "print one line with the result of the mount")
	_ = command.Flags().MarkHidden(supervisedFlag) // It fails only for an unknown flag.
	return command
}

// serveSupervised writes one line to output. The reader of a second one may have ended, which would kill this process.
func serveSupervised(ctx context.Context, mountPoint string, options mount.Options, output io.Writer) error {
	var printResult sync.Once
	err := mount.Serve(ctx, mountPoint, options, func() { printResult.Do(func() { fmt.Fprintln(output, mountedLine) }) })
	if err != nil {
		printResult.Do(func() { fmt.Fprintln(output, err) })
	}
	return err
}
