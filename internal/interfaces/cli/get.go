package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// download is one run of get or cat.
type download struct {
	app     *application
	options client.ReadOptions
	sync    bool
}

type downloadResult struct {
	Path      string `json:"path"`
	ByteCount int64  `json:"byte_count"`
}

func newDownload(app *application, command *cobra.Command) *download {
	transfer := &download{app: app, options: client.ReadOptions{Sidecars: apitype.SidecarsApply}}
	addDurationFlag(command, &transfer.options.Wait, "wait", "wait this long for content that has not arrived")
	command.Flags().BoolVar(&transfer.options.Previous, "previous", false, "read the last complete version if the current one is incomplete")
	addClaimFlag(command, &transfer.options.Version, "version", `read this version of a file or bundle (see "pmesh history")`)
	command.PreRun = func(*cobra.Command, []string) {
		if command.Flags().Changed("wait") {
			transfer.options.Wait = max(transfer.options.Wait, time.Nanosecond) // Zero would select a follower's default.
		}
	}
	return transfer
}

func newCatCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:               "cat REMOTE",
		Short:             "Write a file's bytes to stdout",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(app.completeRemotePath),
	}
	transfer := newDownload(app, command)
	command.RunE = app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		return transfer.copyFile(ctx, api, arguments[0], app.Stdout)
	})
	return command
}

func newGetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "get REMOTE LOCAL",
		Short: "Copy a file or a directory tree to the local file system",
		Long: `Copy a file or a directory tree to the local file system. Each file appears only once it is whole.

A directory's contents are merged into the directory LOCAL. A file is written as LOCAL, or
inside it if LOCAL is a directory or ends with a slash. Files of the same names are replaced.
A bundle replaces its directory as a whole. Entries that are unavailable, or that LOCAL cannot
hold, are named, the rest is written, and the command fails.`,
		Example:           "  pmesh get documentary/footage/day1 ./day1 --wait 10m",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(app.completeRemotePath, completeLocalPath),
	}
	transfer := newDownload(app, command)
	command.Flags().BoolVar(&transfer.sync, "sync", false, "fsync each file and directory, for a drive that may lose power or be unplugged")
	command.RunE = app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
		localPath, err := resolveLocalPath(arguments[1])
		if err != nil {
			return err
		}
		return transfer.getEntry(ctx, api, arguments[0], localPath)
	})
	return command
}

func (d *download) getEntry(ctx context.Context, api *client.Client, remotePath, localPath string) error {
	switch localPath {
	case "":
		return newUsageError("LOCAL is empty")
	case standardStreamPath:
		return d.copyFile(ctx, api, remotePath, d.app.Stdout)
	case os.DevNull:
		return d.copyFile(ctx, api, remotePath, io.Discard)
	}
	// A lookup would need the current version of a bundle, which these options do not.
	if d.options.Version != "" || d.options.Previous {
		if err := d.getFile(ctx, api, remotePath, localPath); !errors.Is(err, apitype.CodeConflict) {
			return err
		}
		// The path is that of a directory or a bundle.
		return d.getTree(ctx, api, remotePath, localPath)
	}
	entry, err := statEntry(ctx, api, remotePath) // Another subscriber may answer only a lookup that does not wait.
	if errors.Is(err, apitype.CodeCatchingUp) && d.options.Wait > 0 {
		entry, err = api.GetEntry(ctx, remotePath, client.ListOptions{Limit: 1, Wait: d.options.Wait})
	}
	if err != nil {
		return err
	}
	if entry.Type != apitype.TypeDirectory {
		return d.getFile(ctx, api, remotePath, localPath)
	}
	return d.getTree(ctx, api, remotePath, localPath)
}

func (d *download) getTree(ctx context.Context, api *client.Client, remotePath, localPath string) error {
	if isLocalSymlink(localPath) {
		return newSymlinkError(localPath)
	}
	archive, err := api.OpenPartialTree(ctx, remotePath, d.options)
	if err != nil {
		return err
	}
	defer archive.Close()
	reportPrevious := func(name string) {
		d.app.printNotice("the current version of %q is incomplete; this is the previous version", path.Join(remotePath, name))
	}
	if archive.IsPrevious {
		reportPrevious("")
	}
	failures := failureList{app: d.app}
	return d.writeWithProgress(ctx, localPath, archive.Size, func(options localtree.WriteOptions) error {
		options.ReportPrevious = reportPrevious
		if archive.IsBundle && isBundleDestination(ctx, api, remotePath, localPath) {
			return localtree.ExtractBundle(ctx, archive, localPath, options)
		}
		if !archive.IsBundle {
			options.ReportFailure = failures.addFailure
		}
		return cmp.Or(localtree.ExtractArchive(ctx, archive, localPath, options), failures.buildError("written"))
	})
}

// isLocalSymlink reports whether path names a symlink. With a trailing slash it names the symlink's target.
func isLocalSymlink(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

// newSymlinkError refuses a destination that an earlier get may have written, with a target that another member chose.
func newSymlinkError(localPath string) error {
	return fmt.Errorf("destination %q is a symlink; to write into the directory that it points to, use %q", localPath, localPath+"/")
}

func (d *download) getFile(ctx context.Context, api *client.Client, remotePath, localPath string) error {
	file, err := d.openFile(ctx, api, remotePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if localPath, err = prepareLocalFile(localPath, path.Base(remotePath), file.IsSymlink); err != nil {
		return err
	}
	return d.writeWithProgress(ctx, localPath, file.Size, func(options localtree.WriteOptions) error {
		return localtree.ReplaceFile(localPath, tarstream.Member{
			Name: remotePath, IsSymlink: file.IsSymlink, IsExecutable: file.IsExecutable, ModTime: file.ModTime, Content: file, Size: file.Size,
		}, options)
	})
}

// prepareLocalFile returns the path that a file called name is written to.
func prepareLocalFile(localPath, name string, isSymlink bool) (string, error) {
	isDirectory := isLocalDirectory(localPath)
	if isDirectory && isLocalSymlink(localPath) {
		if !isSymlink {
			return "", newSymlinkError(localPath)
		}
		return localPath, nil
	}
	if os.IsPathSeparator(localPath[len(localPath)-1]) || isDirectory {
		if err := localtree.ValidateName(name); err != nil {
			return "", err
		}
		localPath = filepath.Join(localPath, localtree.FindLocalName(localPath, name))
	}
	// A rename would replace a path such as /dev/stdout.
	if info, err := os.Lstat(localPath); err == nil && !platform.GetFileType(info).IsRegular() && (!isSymlink || info.Mode().Type() != fs.ModeSymlink) {
		return "", fmt.Errorf("destination %q exists and is not a regular file; remove it, or use - for stdout", localPath)
	}
	return localPath, nil
}

func (d *download) writeWithProgress(ctx context.Context, localPath string, totalBytes int64, write func(localtree.WriteOptions) error) error {
	bar := d.app.startSizedProgress(ctx, totalBytes)
	err := write(localtree.WriteOptions{AddProgress: bar.addBytes, Sync: d.sync, ReportReplaced: func(path, reason string) {
		d.app.printNotice("kept the previous directory as %q, because %s", path, reason)
	}})
	bar.stop()
	if err != nil {
		return err
	}
	return printResult(d.app, downloadResult{Path: localPath, ByteCount: bar.doneBytes.Load()}, nil)
}

func (d *download) copyFile(ctx context.Context, api *client.Client, remotePath string, output io.Writer) error {
	file, err := d.openFile(ctx, api, remotePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if byteCount, err := io.Copy(output, file); err != nil {
		return fmt.Errorf("copy of %q stopped after %d of %d bytes: %w", remotePath, byteCount, file.Size, err)
	}
	return nil
}

func (d *download) openFile(ctx context.Context, api *client.Client, remotePath string) (*client.File, error) {
	file, err := api.OpenFile(ctx, remotePath, d.options)
	if err == nil && file.IsPrevious {
		d.app.printNotice("the current version of %q is incomplete; this is the previous version %s", remotePath, file.Claim)
	}
	if err == nil && file.IsImage {
		d.app.printNotice("%q is stored with a log or a journal; this is the database with that applied", remotePath)
	}
	return file, err
}
