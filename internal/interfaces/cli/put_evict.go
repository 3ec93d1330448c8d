package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// skipSavedFiles sets u.isSkipped for the local files whose listed versions have the same bytes and enough copies on
// other devices. The peer frees whatever it still has of those. listed has the remote files by their relative names.
func (u *upload) skipSavedFiles(ctx context.Context, listed map[string]apitype.Entry) error {
	u.isSkipped = map[string]bool{}
	if len(listed) == 0 {
		return nil
	}
	// The upload that follows reports the entries that cannot be read.
	files, err := hashLocalPath(ctx, u.api, u.localPath, localtree.ArchiveOptions{
		AddProgress: func(int64) {}, ReportSkipped: func(string, string) {}, ReportFailure: func(*tarstream.Failure) {},
		SkipsFile: func(name string) bool { return listed[norm.NFC.String(name)].Ref == "" },
	})
	if err != nil {
		return err
	}
	var equalFiles []hashedFile
	request := apitype.ReleaseRequest{Project: apitype.GetProjectName(u.remotePath), CopyCount: u.copyCount}
	for _, file := range files {
		entry := listed[norm.NFC.String(file.name)]
		if entry.Ref == file.root.Ref.String() && entry.Executable == file.isExecutable && (entry.Type == apitype.TypeSymlink) == file.isSymlink {
			equalFiles = append(equalFiles, file)
			request.Versions = append(request.Versions, apitype.SavedVersion{Path: entry.Path, Claim: entry.Claim, Ref: entry.Ref})
		}
	}
	result, err := u.api.ReleaseSaved(ctx, request)
	for index, state := range result.States {
		if state != apitype.ReleaseUnconfirmed {
			u.isSkipped[equalFiles[index].name], u.skippedBytes = true, u.skippedBytes+equalFiles[index].root.Size
		}
	}
	return err
}

// listRemoteFiles returns the files below u.remotePath by their relative names, without the members of bundles.
func (u *upload) listRemoteFiles(ctx context.Context) (map[string]apitype.Entry, error) {
	listed := map[string]apitype.Entry{}
	depth := strings.Count(strings.TrimSuffix(u.remotePath, "/"), "/") + 1
	for entry, err := range u.api.FindEntries(ctx, u.remotePath, client.Query{}) {
		if errors.Is(err, apitype.CodeNotFound) || errors.Is(err, apitype.CodeCatchingUp) {
			return nil, nil // Nothing is skipped then.
		} else if err != nil {
			return nil, err
		}
		if names := strings.SplitN(entry.Path, "/", depth+1); len(names) > depth && isPlainFile(entry) {
			listed[names[depth]] = entry
		}
	}
	return listed, nil
}

func isPlainFile(entry apitype.Entry) bool {
	return entry.Ref != "" && !entry.Bundle && entry.BundlePath == "" && !entry.Conflict
}

// findSavedFile returns the entry at u.remotePath if put --evict skips the regular file u.localPath, which has size bytes.
func (u *upload) findSavedFile(ctx context.Context, size int64) (entry apitype.Entry, isSkipped bool, err error) {
	if entry, err = statEntry(ctx, u.api, u.remotePath); err != nil || !isPlainFile(entry) || entry.Size != size || entry.AnsweredBy != "" {
		return entry, false, nil //nolint:nilerr // The write reports it.
	}
	named := entry
	named.Path = u.remotePath
	err = u.skipSavedFiles(ctx, map[string]apitype.Entry{"": named})
	return entry, u.isSkipped[""], err
}

// waitForRelease returns once the peer has freed every saved version.
func (u *upload) waitForRelease(ctx context.Context, requirement copiesRequirement) error {
	ctx, cancel := limitDuration(ctx, requirement.timeout)
	defer cancel()
	isReported := false
	request := apitype.ReleaseRequest{Project: apitype.GetProjectName(u.remotePath), Versions: u.versions, CopyCount: requirement.count}
	keptCount, err := u.api.WaitForRelease(ctx, request, func(unconfirmedCount int, _ string) {
		if !isReported {
			isReported = true
			u.app.printNotice("waiting for other devices to confirm %s", english.Plural(unconfirmedCount, "file", ""))
		}
	})
	if err != nil {
		return fmt.Errorf("%q is saved, but not all of it is freed on this device yet: %w", u.remotePath, err)
	}
	if keptCount > 0 {
		u.app.printNotice("kept %s pinned, in a folder, in the pool or being read here", english.Plural(keptCount, "file that is", "files that are"))
	}
	return nil
}
