package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A batch ends at either bound, so that the files of a long stream become visible and replicate as it proceeds.
const (
	maxBatchLength = 2048
	maxBatchBytes  = 64 << 20
)

// saver saves declared files in batches. One batch is filled while the previous one is committed.
type saver struct {
	options *Options
	upload  *record
	// replaces, if not zero, overrides the Replaces of each file.
	replaces blob.Ref

	batch *namespace.BoundBatch
	// files are those of batch, and indexes their indexes in upload.Files.
	files     []namespace.BoundFile
	indexes   []int
	byteCount int64
	// repeatedCount is the number of files that were not saved again.
	repeatedCount int
	// commits runs at most one commit, which updates result.
	commits errgroup.Group
	result  apitype.UploadResult
}

// SaveFiles saves the members of a tar stream, which are declared files, and ignores its directories. A file whose
// path cannot take it is a failure in the result. After an error, some whole files may be saved.
// If replaces is not zero, it is the ref of the only different content that the files may replace.
func (r *Registry) SaveFiles(ctx context.Context, id string, archive io.Reader, replaces blob.Ref) (apitype.UploadResult, error) {
	upload, err := r.findRecord(id)
	if err != nil {
		return apitype.UploadResult{}, err
	}
	s := &saver{options: &r.options, upload: upload, replaces: replaces}
	defer s.close()
	if err := tarstream.Read(archive, func(member tarstream.Member) error { return s.addMember(ctx, member) }); err != nil {
		return apitype.UploadResult{}, err
	}
	return s.finish(ctx)
}

func (s *saver) addMember(ctx context.Context, member tarstream.Member) error {
	path, err := namespace.NormalizePath(member.Name)
	if err != nil || member.IsDirectory {
		return err
	}
	index, isDeclared := s.upload.findFile(path)
	if !isDeclared {
		return errcode.Invalid.Errorf("tar member %.200q is not a declared file of the upload", member.Name)
	}
	if size := s.upload.Files[index].Size; member.Size != size {
		return errcode.Conflict.Errorf("file %.200q has %d bytes, but was declared with %d", member.Name, member.Size, size)
	}
	var source io.Reader = member.Content
	if member.IsSymlink {
		target, err := tarstream.ReadSymlinkTarget(path, source)
		if err != nil {
			return err
		}
		source = strings.NewReader(target)
	}
	return s.addFile(ctx, index, func(batch *namespace.BoundBatch) (claim.Content, error) {
		root, err := batch.WriteContent(ctx, source)
		switch savedRef := s.upload.getSaved(index).Ref; {
		case errors.Is(err, io.ErrUnexpectedEOF) || (err == nil && root.Size != member.Size):
			err = errcode.Invalid.Errorf("the tar stream ends within file %.200q", member.Name)
		case err == nil && !savedRef.IsZero() && savedRef != root.Ref:
			err = errcode.Conflict.Errorf("file %.200q differs from the content that this upload has already saved for it", member.Name)
		}
		modTime := units.ConvertToUnixNano(member.ModTime)
		return claim.Content{Root: root, ModTime: modTime, IsExecutable: member.IsExecutable, IsSymlink: member.IsSymlink}, err
	})
}

// addFile adds upload.Files[index] with the content that storeContent puts into the open batch.
func (s *saver) addFile(ctx context.Context, index int, storeContent func(*namespace.BoundBatch) (claim.Content, error)) (err error) {
	if s.batch == nil {
		if s.batch, err = s.options.Namespace.NewBoundBatch(ctx, s.upload.getProject()); err != nil {
			return err
		}
	}
	file := namespace.BoundFile{Replaces: cmp.Or(s.replaces, s.upload.Files[index].Replaces), HasSidecars: s.upload.hasDeclaredLog(index)}
	file.Directory, file.Name = s.upload.getLocation(index)
	if file.Content, err = storeContent(s.batch); err != nil {
		return err
	}
	if s.upload.getSaved(index).Image != nil { // The request is a repeat, and the image has replaced the file.
		s.repeatedCount++
		return nil
	}
	s.files, s.indexes, s.byteCount = append(s.files, file), append(s.indexes, index), s.byteCount+file.Content.Root.Size
	if len(s.files) == maxBatchLength || s.byteCount >= maxBatchBytes {
		return s.startCommit(ctx)
	}
	return nil
}

// startCommit waits for the previous commit and, if that succeeded, starts that of the open batch.
func (s *saver) startCommit(ctx context.Context) error {
	if err := s.commits.Wait(); err != nil || s.batch == nil {
		return err
	}
	batch, files, indexes := s.batch, s.files, s.indexes
	s.batch, s.files, s.indexes, s.byteCount = nil, nil, nil, 0
	s.commits.Go(func() error {
		defer batch.Close()
		if err := s.requestCopies(ctx, files); err != nil {
			return err
		}
		results, err := batch.Commit(ctx, files)
		if err != nil {
			return err
		}
		return s.recordResults(ctx, indexes, results)
	})
	return nil
}

// requestCopies precedes the claims of files, after which a follower that is short of space may free them.
func (s *saver) requestCopies(ctx context.Context, files []namespace.BoundFile) error {
	versions := make([]copies.SavedVersion, len(files))
	for index, file := range files {
		versions[index].Ref = file.Content.Root.Ref
	}
	return s.options.RequestCopies(ctx, s.upload.getProject(), versions, s.upload.CopyCount)
}

func (s *saver) recordResults(ctx context.Context, indexes []int, results []namespace.ItemResult) error {
	var saved []savedFile
	for position, result := range results {
		index := indexes[position]
		if result.Err == nil {
			saved = append(saved, savedFile{Index: index, Permanode: result.Entry.Permanode, Ref: result.Entry.Content.Root.Ref})
			continue
		}
		failure := apitype.UploadFailure{Path: s.upload.Files[index].Path, Error: apitype.Error{Code: errcode.Classify(result.Err), Message: result.Err.Error()}}
		if occupied, isOccupied := errors.AsType[*namespace.OccupiedError](result.Err); isOccupied {
			failure.Ref = occupied.Ref.String()
		}
		s.result.Failures = append(s.result.Failures, failure)
	}
	s.result.SavedCount += len(saved)
	if err := s.upload.appendSaved(saved); err != nil {
		return err
	}
	return s.applySidecars(ctx, saved)
}

// finish commits the open batch and returns the result of all batches.
func (s *saver) finish(ctx context.Context) (apitype.UploadResult, error) {
	err := cmp.Or(s.startCommit(ctx), s.commits.Wait())
	if s.result.SavedCount += s.repeatedCount; s.result.Failures == nil {
		s.result.Failures = []apitype.UploadFailure{}
	}
	return s.result, err
}

// close discards the open batch, and waits for the running commit.
func (s *saver) close() {
	if s.batch != nil {
		s.batch.Close()
	}
	_ = s.commits.Wait() // finish has returned the error, or the caller has an earlier one.
}
