package drive

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// save is the publication of one file, of one bundle, or of a member as part of that.
type save struct {
	file *file
	// The next fields are those of file when the save began. view is nil for a directory.
	state                   fileState
	changeCount, writeCount uint64
	hasExplicitModTime      bool
	view                    *fileView
	needsVerification       bool
	// runs are those of the file's slot that the save covers.
	runs []changeRun
	// bundle is set for the root of a bundle.
	bundle *bundleSave

	// value is the result of storeSave, and err its failure.
	value claim.Content
	err   error
	// differsFromFile is set if value does not have the bytes of the file, like the image of a database with a log.
	differsFromFile bool
}

func (d *Drive) newSaveLocked(f *file) *save {
	next := &save{file: f, state: f.fileState, changeCount: f.changeCount, needsVerification: f.needsVerification}
	next.writeCount, next.hasExplicitModTime = f.writeCount.Load(), f.hasExplicitModTime
	if f.IsDirectory {
		return next
	}
	next.view = d.newViewLocked(f, extent{0, f.Size})
	if f.Header == headerDatabase {
		for _, sidecar := range listSidecarSlots(f.slot) {
			next.differsFromFile, next.state.ModTime = true, max(next.state.ModTime, sidecar.file.ModTime)
		}
	}
	return next
}

// startJobLocked stores files, which are of one project, and publishes them with one claim.
func (d *Drive) startJobLocked(ctx context.Context, files []*file, isSmall bool) {
	saves := make([]*save, len(files))
	for index, f := range files {
		if f.isPublishing, saves[index] = true, d.newSaveLocked(f); f.IsDirectory {
			saves[index].bundle = d.newBundleSaveLocked(f)
		}
		saves[index].runs = f.slot.sealRuns()
	}
	d.hasSmallJob = d.hasSmallJob || isSmall
	var commitTime time.Time
	if s := files[0].slot; isStoredEarly(s) {
		commitTime, _ = getDueTime(s)
	}
	d.tasks.Go(func() {
		writer := d.peer.Content().NewWriter(files[0].Project)
		d.storeSaves(ctx, writer, saves, isSmall)
		flushErr := writer.Flush(ctx)
		if delay := time.Until(commitTime); delay > 0 && saves[0].err == nil {
			flushErr = cmp.Or(flushErr, timing.Sleep(ctx, delay))
		}
		d.mutex.Lock()
		d.takeClaimsLocked()
		for _, next := range saves {
			next.err, next.file.isPublishing = cmp.Or(next.err, flushErr), false
		}
		d.commitSavesLocked(ctx, saves)
		writer.Close()
		d.hasSmallJob = d.hasSmallJob && !isSmall
		_ = d.writeChangesLocked() // The publisher's sync reports a failure.
		d.mutex.Unlock()
		d.wake.Notify()
	})
}

func (d *Drive) storeSaves(ctx context.Context, writer *content.Writer, saves []*save, isSmall bool) {
	if isSmall {
		d.storeFiles(ctx, writer, saves)
		return
	}
	next := saves[0]
	// A wait for another device must not delay the jobs that need none.
	if next.err = d.fetchSources(ctx, next); next.err == nil {
		next.err = d.largeJobs.Acquire(ctx, 1)
	}
	if next.err != nil {
		return
	}
	defer d.largeJobs.Release(1)
	if next.bundle != nil {
		next.err = d.storeBundle(ctx, writer, next)
	} else {
		next.err = d.storeFile(ctx, writer, next)
	}
}

// storeFiles sets the value or the error of each of saves.
func (d *Drive) storeFiles(ctx context.Context, writer *content.Writer, saves []*save) {
	err := pipeline.RunOrdered(ctx, func(submit func(pipeline.Job[struct{}]) error) (err error) {
		for index := 0; index < len(saves) && err == nil; index++ {
			next := saves[index]
			err = submit(func() (struct{}, error) {
				next.err = d.storeFile(ctx, writer, next)
				return struct{}{}, nil
			})
		}
		return err
	}, func(struct{}) error { return nil })
	for _, next := range saves {
		next.err = cmp.Or(next.err, err)
	}
}

// fetchSources makes the versions complete from which next takes bytes. So the new version is whole on this device.
func (d *Drive) fetchSources(ctx context.Context, next *save) error {
	var sources []version
	if next.bundle != nil {
		sources = next.bundle.listSources(next.state.Source)
	} else if next.state.SourceLength > 0 {
		sources = []version{next.state.Source}
	}
	for _, source := range sources {
		if err := d.fetchSource(ctx, next.state.Project, source, fetchIdleTimeout); err != nil {
			return err
		}
	}
	return nil
}

var errUnsynced = errors.New("a loss of power has damaged bytes that were not synced")

// storeFile sets next.value. The tree is that of put, because it is cut from all bytes of the file.
func (d *Drive) storeFile(ctx context.Context, writer *content.Writer, next *save) (err error) {
	defer next.view.closeData()
	if next.needsVerification {
		if digest, err := next.view.hashExtents(); err != nil || digest.Sum64() != next.state.Checksum {
			return errors.Join(errUnsynced, err)
		}
	}
	state := &next.state
	root := state.Source.Content.Root
	switch {
	case next.differsFromFile:
		root, next.differsFromFile, err = d.storeImage(ctx, writer, next.file)
	case !state.hasSourceBytes():
		root, err = writer.WriteFile(ctx, &saveReader{drive: d, ctx: ctx, save: next})
	}
	next.value = state.getContent(root)
	return err
}

func (d *Drive) storeImage(ctx context.Context, writer *content.Writer, database *file) (root tree.Root, hasOverlays bool, err error) {
	image, err := sqlitefile.OpenImage(databaseDirectory{drive: d, ctx: ctx, database: database}, databaseName)
	if err == nil {
		root, err = writer.WriteFile(ctx, image)
		hasOverlays, err = image.HasOverlays(), errors.Join(err, image.Close())
	}
	if errors.Is(err, sqlitefile.ErrChanged) {
		err = errChanged
	}
	return root, hasOverlays, err
}

// saveReader reads the view of a save, and fails once its file has changed.
type saveReader struct {
	drive  *Drive
	ctx    context.Context
	save   *save
	offset int64
}

func (r *saveReader) Read(buffer []byte) (int, error) {
	view := r.save.view
	buffer = buffer[:min(int64(len(buffer)), view.end-r.offset)]
	err := view.readRange(r.ctx, buffer, r.offset)
	if r.save.file.writeCount.Load() != r.save.writeCount {
		return 0, errChanged
	}
	if r.offset += int64(len(buffer)); err == nil && r.offset == view.end {
		err = io.EOF
	}
	return len(buffer), err
}
