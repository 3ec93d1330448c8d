package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/claim"
	"github.com/permanode-mesh/pmesh/internal/content"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/folder/localfs"
)

const (
	// fetchTimeout frees a worker whose tree no reachable peer has. The fetch then starts again.
	fetchTimeout   = 5 * time.Second
	maxSymlinkSize = 4096
)

// planDownload brings the remote version of a file to the disk once its content is complete.
func (r *round) planDownload(it *item) {
	s, value := r.session, it.remote.Content
	switch isComplete, err := r.peer.Content().IsComplete(r.Project, value.Root); {
	case err != nil:
		r.deferrals.deferFailure(it.path, err, 0)
	case !isComplete:
		r.awaitContent(it)
	case value.Root.Size <= maxInlineSize:
		r.downloads = append(r.downloads, r.newTransfer(it, value.Root.Size))
	default:
		planned := r.awaitJob(it, jobKey{download: value}, "being written to the disk", func(ctx context.Context, running *job, parent localfs.Directory) transferResult {
			return s.stageEntry(ctx, parent, running.temporaryName, value)
		})
		if planned != nil {
			r.downloads = append(r.downloads, planned)
		}
	}
}

// awaitContent fetches the content that a keeper would not fetch by itself.
func (r *round) awaitContent(it *item) {
	s, root := r.session, it.remote.Content.Root
	// The retry ends the wait for a file that moves away, since no record leads from its event to this path.
	r.deferrals.deferPath(it.path, causeIncomplete, "waiting for its content", r.deferrals.getRetryDelay())
	if isFetched, err := r.peer.Retention().IsFetchedInBackground(r.Project, it.remote.Claim, root); isFetched && err == nil {
		return
	}
	required := r.jobs.requireJob(it, jobKey{fetch: root}, func(ctx context.Context, running *job) {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		running.result.err = s.peer.Replication().FetchTree(ctx, s.Project, root)
	})
	if !required.isFinished {
		return
	}
	r.jobs.discardJob(it.path)
	if err := required.result.err; err == nil || errors.Is(err, context.DeadlineExceeded) {
		r.deferrals.deferPath(it.path, causeIncomplete, "waiting for its content", raceRetryDelay)
	} else {
		r.deferrals.deferFailure(it.path, err, 0)
	}
}

// stageEntry writes a durable file or a symlink under temporaryName. It is safe for concurrent use.
func (s *session) stageEntry(ctx context.Context, parent localfs.Directory, temporaryName string, value claim.Content) transferResult {
	reader, err := s.peer.Content().OpenTree(s.Project, value.Root)
	if err != nil {
		return transferResult{err: err}
	}
	defer reader.Close()
	if value.IsSymlink {
		err = createSymlink(parent, temporaryName, reader)
	} else {
		options := localfs.WriteOptions{Size: value.Root.Size, ModTime: time.Unix(0, value.ModTime), IsExecutable: value.IsExecutable}
		err = localfs.WriteFile(parent, temporaryName, options, func(output io.Writer) error {
			_, err := reader.WriteTo(contextWriter{ctx, output})
			return err
		})
	}
	info, statErr := parent.Stat(temporaryName)
	if err = cmp.Or(err, statErr); err != nil {
		_ = localfs.CleanUp(parent, temporaryName) // The next listing tries again.
	}
	return transferResult{temporaryName: temporaryName, stamp: info.Stamp, err: err}
}

func createSymlink(parent localfs.Directory, name string, reader *content.Reader) error {
	if reader.Size() == 0 || reader.Size() >= maxSymlinkSize {
		return errcode.Invalid.Errorf("the symlink target has %d bytes, not 1 to %d", reader.Size(), maxSymlinkSize-1)
	}
	target, err := io.ReadAll(reader)
	if slices.Contains(target, 0) {
		return errcode.Invalid.Errorf("the symlink target contains NUL")
	}
	if err == nil {
		err = parent.CreateSymlink(name, string(target))
	}
	if err != nil {
		return fmt.Errorf("create a symlink: %w", err)
	}
	return nil
}

type contextWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// installDownloads records no file whose directory a program has moved meanwhile. If the directory
// went to the trash, its delete must not cover a version that the user never saw.
func (r *round) installDownloads() {
	r.failDisplacedDownloads(r.downloads)
	var workers sync.WaitGroup
	for _, group := range groupByDirectory(r.downloads) {
		workers.Go(func() {
			// A new file can be the continuation of a version that a replacement removes from the disk.
			for _, isReplacement := range []bool{false, true} {
				for _, download := range group {
					if (download.local != nil) == isReplacement {
						download.installFile()
					}
				}
			}
		})
	}
	workers.Wait()
	installed := slices.DeleteFunc(r.downloads, func(download *transfer) bool { return !r.finishInstall(download) })
	r.failDisplacedDownloads(installed)
	for _, download := range installed {
		if download.err == nil {
			r.putRecord(download.item, r.convertEntry(download.remote), download.stamp)
		} else {
			r.deferrals.deferFailure(download.path, download.err, 0)
			r.intentPaths = slices.DeleteFunc(r.intentPaths, func(path string) bool { return path == download.path })
		}
	}
}

func (r *round) failDisplacedDownloads(downloads []*transfer) {
	isAtRecordedPath := map[*directory]bool{}
	for _, download := range downloads {
		if isAtRecordedPath[download.parent] = isAtRecordedPath[download.parent] || r.isAtRecordedPath(download.parent); !isAtRecordedPath[download.parent] {
			download.err = localfs.ErrChanged
		}
	}
}

// installFile renames the staged file of a download into place. It changes only t and the disk.
func (t *transfer) installFile() {
	switch {
	case t.err != nil:
	case t.local == nil:
		t.err = t.parent.Rename(t.temporaryName, t.parent.Directory, t.localName)
	default:
		t.err = localfs.Replace(t.parent.Directory, t.temporaryName, t.stamp, t.localName, t.local.Stamp)
	}
	if t.err == nil {
		t.stamp = t.getStampAfterRename(t.stamp)
	}
}

// finishInstall handles the result of installFile. The file of a job outlasts a failure, so that a
// large file is not written again while another program holds the old one open.
func (r *round) finishInstall(download *transfer) (isInstalled bool) {
	if download.err == nil {
		r.jobs.discardJob(download.path)
		return true
	}
	parent := download.parent.Directory
	r.deferrals.deferFailure(download.path, download.err, 0)
	if download.job == nil {
		_ = localfs.CleanUp(parent, download.temporaryName) // The next listing tries again.
	} else if _, err := parent.Stat(download.temporaryName); err != nil {
		r.jobs.discardJob(download.path)
	}
	return false
}

// getStampAfterRename returns the stamp to record for an entry that had the stamp before until the
// round renamed it. If a program may have changed it since, the result makes a later round read it.
func (it *item) getStampAfterRename(before localfs.Stamp) localfs.Stamp {
	after, err := it.parent.Stat(it.localName)
	isAmbiguous := isCoarse(before) && time.Since(time.Unix(0, before.ModTime)).Abs() < coarseSettleDelay
	if err != nil || !after.EqualsAfterRename(before) || isAmbiguous {
		before.ChangeTime = 0
		return before
	}
	return after.Stamp
}
