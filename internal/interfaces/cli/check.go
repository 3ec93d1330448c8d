package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const defaultCheckMinimum = 3

func newCheckCommand(app *application) *cobra.Command {
	minimum := defaultCheckMinimum
	command := &cobra.Command{
		Use:   "check LOCAL",
		Short: "List the local files whose bytes have too few copies in the mesh",
		Long: `Hash a local file, or every file in a directory, and have the devices of the subscribed projects read and hash their copies
of its bytes, under any name and in any version. It saves nothing. The exit code is 4 if a file has too few.`,
		Example:           "  pmesh check /media/old-archive --minimum 2",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArguments(completeLocalPath),
		RunE: app.runWithClient(func(ctx context.Context, api *client.Client, arguments []string) error {
			localPath, err := resolveLocalPath(arguments[0])
			if err != nil {
				return err
			}
			failures := failureList{app: app}
			result, err := checkLocalPath(ctx, app, api, localPath, minimum, &failures)
			if err == nil {
				err = printResult(app, result, func(rows table) { addCheckRows(rows, result) })
			}
			if err == nil {
				err = failures.buildError("checked")
			}
			if err == nil && len(result.BelowMinimum) > 0 {
				return errcode.Incomplete.Errorf("%s fewer than %s", english.Plural(len(result.BelowMinimum), "file has", "files have"), formatCopies(minimum))
			}
			return err
		}),
	}
	addCopyCountFlag(command, &minimum, "minimum", "list the files with fewer copies than this (default 3)")
	return command
}

func checkLocalPath(ctx context.Context, app *application, api *client.Client, localPath string, minimum int, failures *failureList) (apitype.LocalCheck, error) {
	result := apitype.LocalCheck{Minimum: minimum, BelowMinimum: []apitype.LocalFileCopies{}}
	bar := app.startProgress(ctx, func(ctx context.Context) int64 {
		byteCount, _ := localtree.MeasureDirectory(ctx, localPath) // The hashing meets the same error.
		return byteCount
	})
	files, err := hashLocalPath(ctx, api, localPath, localtree.ArchiveOptions{
		AddProgress:   bar.addBytes,
		ReportSkipped: func(path, reason string) { app.printNotice("skipped %q: %s", path, reason) },
		ReportFailure: failures.addFailure,
	})
	if bar.stop(); err != nil {
		return result, err
	}
	request := apitype.CheckRequest{Minimum: minimum}
	for _, file := range files {
		request.Contents = append(request.Contents, file.root.Ref.String())
		result.FileCount, result.ByteCount = result.FileCount+1, result.ByteCount+file.root.Size
	}
	counted, err := api.CheckContents(ctx, request)
	for index, copies := range counted.Contents {
		if copies.CopyCount < minimum {
			path := filepath.Join(localPath, filepath.FromSlash(files[index].name))
			result.BelowMinimum = append(result.BelowMinimum, apitype.LocalFileCopies{Path: path, ContentCopies: copies})
		}
	}
	return result, err
}

func addCheckRows(rows table, result apitype.LocalCheck) {
	for _, file := range result.BelowMinimum {
		if file.RemotePath == "" {
			rows.addRow(file.Path, "not in a subscribed project")
		} else {
			rows.addRow(file.Path, formatCopies(file.CopyCount)+" as "+file.RemotePath)
		}
	}
	rows.addRow(fmt.Sprintf("%d of %s (%s) have at least %s", result.FileCount-int64(len(result.BelowMinimum)),
		english.Plural(int(result.FileCount), "file", ""), formatSize(result.ByteCount), formatCopies(result.Minimum)))
}

// hashedFile is a local file with the tree that put would save. name is empty for the hashed path itself.
type hashedFile struct {
	name                    string
	root                    tree.Root
	isSymlink, isExecutable bool
}

// hashLocalPath hashes a file, or the files of a directory, as put reads them.
func hashLocalPath(ctx context.Context, api *client.Client, localPath string, options localtree.ArchiveOptions) (files []hashedFile, err error) {
	status, err := api.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	chunker, err := tree.NewChunker(status.ChunkSize)
	if err != nil {
		return nil, err
	}
	hashMember := func(member tarstream.Member) error {
		if member.IsDirectory {
			return nil
		}
		root, err := chunker.ComputeRoot(member.Content)
		if err == nil {
			files = append(files, hashedFile{name: member.Name, root: root, isSymlink: member.IsSymlink, isExecutable: member.IsExecutable})
		}
		return err
	}
	if !isLocalDirectory(localPath) {
		member, _, err := openLocalFile(localPath)
		if err != nil {
			return nil, err
		}
		member.Name, member.Content = "", makeInterruptible(ctx, member.Content)
		defer member.Content.Close()
		err = hashMember(member)
		return files, err
	}
	_, err = tarstream.Pipe(func(output io.Writer) error { return localtree.WriteArchive(ctx, output, localPath, options) }, func(archive io.Reader) (struct{}, error) {
		return struct{}{}, tarstream.ReadPartial(archive, hashMember, func(*tarstream.Failure) error { return nil })
	})
	return files, err
}
