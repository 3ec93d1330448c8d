package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// standardStreamPath is the local path that means stdin or stdout.
const standardStreamPath = "-"

func newPutCommand(app *application) *cobra.Command {
	var base string
	var evicts bool
	var copies copiesRequirement
	command := &cobra.Command{
		Use:   "put LOCAL REMOTE",
		Short: "Save a file, a directory tree or stdin (-)",
		Long: `Save a file, a directory tree or stdin (-), and return once it is durable on this device.

A directory's contents are merged into the directory REMOTE. A file is saved as REMOTE, or
inside it if REMOTE is a directory or ends with a slash. A bundle, such as .git or
NAME.fcpbundle, is saved as one version, and so is a SQLite database with its log.

Entries that cannot be read or saved are named, the rest is saved, and the command fails.
Peer directories are skipped, because they hold secret keys.

With --evict, a tree can be larger than the free space. Repeat the command after an
interruption: it skips the files that have the same bytes and enough copies already.`,
		Example:           "  pmesh put ./day1 documentary/footage/day1\n  pmesh put cut.xml documentary/edits/",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeArguments(completeLocalPath, app.completeRemotePath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			localPath, err := resolveLocalPath(arguments[0])
			if err != nil {
				return err
			}
			transfer := upload{app: app, api: api, localPath: localPath, remotePath: arguments[1], base: base, copyCount: copies.count, evicts: evicts}
			transfer.failures.app = app
			if err := transfer.saveLocalPath(ctx); err != nil {
				return err
			}
			if err := transfer.databases.deleteSidecars(ctx, app, api); err != nil {
				return err
			}
			if err := transfer.failures.buildError("saved"); err != nil {
				return err
			}
			if evicts {
				return transfer.waitForRelease(ctx, copies)
			}
			return copies.waitForCopies(ctx, app, api, transfer.remotePath, transfer.versions)
		}),
	}
	copies.addFlags(command)
	command.Flags().BoolVar(&evicts, "evict", false, "free each file here once other devices confirm it, and wait for room instead of failing")
	addClaimFlag(command, &base, "base", "the version that the file was made from; a newer one is kept as a conflict copy")
	return command
}

// upload is one run of put.
type upload struct {
	app       *application
	api       *client.Client
	localPath string
	// remotePath is the path of the saved entry once saveLocalPath has returned.
	remotePath string
	base       string
	// versions holds what was saved. For a tree it needs copyCount or evicts.
	versions  []apitype.SavedVersion
	copyCount int
	evicts    bool
	// isSkipped has the relative names of the files that evicts need not save again, and skippedBytes their size.
	isSkipped    map[string]bool
	skippedBytes int64
	databases    databaseSet
	failures     failureList
}

func (u *upload) saveLocalPath(ctx context.Context) error {
	if u.localPath == standardStreamPath {
		if isDirectorySpelling(u.remotePath) {
			return newUsageError("REMOTE %q has no file name, which stdin needs", u.remotePath)
		}
		return u.saveFile(ctx, tarstream.Member{Content: io.NopCloser(u.app.Stdin)})
	}
	if isLocalDirectory(u.localPath) {
		return u.saveTree(ctx)
	}
	member, isDatabase, err := openLocalFile(u.localPath)
	if err != nil {
		return err
	}
	defer member.Content.Close()
	// With --base, the user has named a version of a file.
	if u.remotePath, err = resolveDestination(ctx, u.api, u.remotePath, filepath.Base(u.localPath)); err != nil && u.base == "" {
		return fmt.Errorf(`%w, so it cannot tell whether %q is a directory; end it with "/" if it is one, or save a file under that name from stdin`, err, u.remotePath)
	}
	if _, hasSuffix := sqlitefile.CutSuffix(u.remotePath); hasSuffix && member.Size > 0 && localtree.IsSidecarOfPresentDatabase(u.localPath) {
		databasePath, _ := sqlitefile.CutSuffix(u.localPath)
		return newUsageError("%q is part of the database %q; put that, which saves both as one file", u.localPath, databasePath)
	}
	if u.evicts && u.base == "" && !member.ModTime.IsZero() {
		if entry, isSkipped, err := u.findSavedFile(ctx, member.Size); err != nil {
			return err
		} else if isSkipped {
			return printResult(u.app, entry, func(rows table) { rows.addRow("Skipped " + u.remotePath + ", which has the same bytes") })
		}
	}
	if isDatabase && supersedesListedVersion(ctx, u.api, u.remotePath, u.base) {
		u.databases.addPath(u.remotePath)
	}
	return u.saveFile(ctx, member)
}

func isLocalDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// openLocalFile opens a file, or a pipe or device, whose size is unknown. It follows a symlink unless that dangles.
func openLocalFile(path string) (member tarstream.Member, isDatabase bool, err error) {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		member, err := localtree.OpenSymlink(path, path)
		if errors.Is(err, fs.ErrNotExist) {
			err = errcode.NotFound.Errorf("local path %q does not exist", path)
		}
		return member, false, err
	case err == nil && platform.GetFileType(info).IsRegular():
		return localtree.OpenUnit(path, path)
	}
	file, err := os.Open(path)
	return tarstream.Member{Content: file}, false, err
}

// isDirectorySpelling reports whether remotePath is a project's root or ends with a slash.
func isDirectorySpelling(remotePath string) bool {
	return !strings.Contains(remotePath, "/") || strings.HasSuffix(remotePath, "/")
}

// resolveDestination appends name to remotePath if that denotes a directory. While the project is catching up, that is
// unknown unless remotePath ends with a slash or with name. After any other failure, the write that follows reports the cause.
func resolveDestination(ctx context.Context, api *client.Client, remotePath, name string) (string, error) {
	if !isDirectorySpelling(remotePath) {
		entry, err := statEntry(ctx, api, remotePath)
		if errors.Is(err, apitype.CodeCatchingUp) && !strings.HasSuffix(remotePath, "/"+name) {
			return remotePath, err
		}
		if err != nil || entry.Type != apitype.TypeDirectory {
			return remotePath, nil //nolint:nilerr // The write reports it.
		}
	}
	return strings.TrimSuffix(remotePath, "/") + "/" + name, nil
}

// saveFile uploads member, which is a stream if it has no mtime.
func (u *upload) saveFile(ctx context.Context, member tarstream.Member) error {
	if member.ModTime.IsZero() {
		member.Content = makeInterruptible(ctx, member.Content)
		defer member.Content.Close()
	}
	bar := u.app.startSizedProgress(ctx, member.Size)
	content := localtree.Upload{Content: member.Content, AddProgress: bar.addBytes}
	entry, err := u.api.PutFile(ctx, u.remotePath, content, client.PutOptions{
		Base: u.base, ModTime: member.ModTime, Executable: member.IsExecutable, Symlink: member.IsSymlink, Size: member.Size,
	})
	bar.stop()
	if err != nil {
		return err
	}
	u.versions = []apitype.SavedVersion{{Path: u.remotePath, Claim: entry.Claim, Ref: entry.Ref}}
	return printResult(u.app, entry, func(rows table) { rows.addRow("Saved " + u.remotePath + ": " + formatSize(entry.Size)) })
}

func (u *upload) saveTree(ctx context.Context) error {
	if u.base != "" {
		return newUsageError("--base needs a file, but %q is a directory", u.localPath)
	}
	if u.evicts {
		listed, err := u.listRemoteFiles(ctx)
		if err == nil {
			err = u.skipSavedFiles(ctx, listed)
		}
		if err != nil {
			return err
		}
	}
	bar := u.app.startProgress(ctx, func(ctx context.Context) int64 {
		byteCount, _ := localtree.MeasureDirectory(ctx, u.localPath) // The upload meets the same error.
		return byteCount - u.skippedBytes
	})
	result, err := u.streamTree(ctx, bar)
	bar.stop()
	if err != nil {
		return err
	}
	for _, refusal := range result.Refusals {
		u.failures.addFailure(&tarstream.Failure{Name: refusal.Name, Cause: refusal.Code.Errorf("%s", refusal.Message)})
	}
	for _, path := range result.SkippedBundles {
		u.app.printNotice("skipped the bundle %q, which is saved only as a whole", path)
	}
	u.databases.removeUnsaved(u.remotePath, u.failures.names, result.SkippedBundles)
	u.versions, result.Versions = result.Versions, nil
	result.SkippedCount = int64(len(u.isSkipped))
	result.FileCount, result.ByteCount = result.FileCount+result.SkippedCount, result.ByteCount+u.skippedBytes
	return printResult(u.app, result, func(rows table) {
		rows.addRow("Saved " + u.remotePath + ": " + english.Plural(int(result.FileCount), "file", "") + ", " + formatSize(result.ByteCount))
		if result.SkippedCount > 0 {
			rows.addRow("Skipped " + english.Plural(int(result.SkippedCount), "file", "") + " of them with the same bytes and enough copies")
		}
	})
}

func (u *upload) streamTree(ctx context.Context, bar *progressBar) (apitype.ImportResult, error) {
	directory, err := filepath.Abs(u.localPath)
	if err != nil {
		return apitype.ImportResult{}, err
	}
	patterns := getBundlePatterns(ctx, u.api, u.remotePath)
	target, _ := filepath.EvalSymlinks(directory) // The walk reports the error.
	isBundle := patterns.MatchName(filepath.Base(directory)) || patterns.MatchName(filepath.Base(target))
	isWhole := isWholeBundle(ctx, u.api, patterns, directory, u.remotePath) || (target != directory && isWholeBundle(ctx, u.api, patterns, target, u.remotePath))
	return tarstream.Pipe(func(output io.Writer) error {
		return localtree.WriteArchive(ctx, output, directory, localtree.ArchiveOptions{
			Patterns:       patterns,
			IsBundle:       isBundle,
			FindBundleName: newBundleFinder(ctx, u.api, u.remotePath, patterns),
			ReportDatabase: func(name string) { u.databases.addPath(u.remotePath + "/" + name) },
			SkipsFile:      func(name string) bool { return u.isSkipped[name] },
			AddProgress:    bar.addBytes,
			ReportSkipped:  func(path, reason string) { u.app.printNotice("skipped %q: %s", path, reason) },
			ReportFailure:  u.failures.addFailure,
		})
	}, func(archive io.Reader) (apitype.ImportResult, error) {
		return u.api.ImportTree(ctx, u.remotePath, archive, client.ImportOptions{
			ListsVersions: u.copyCount > 0 || u.evicts, IsBundle: isWhole, IsPartial: true, Evicts: u.evicts, CopyCount: u.copyCount,
		})
	})
}
