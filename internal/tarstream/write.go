// Package tarstream reads and writes the tar streams of the API's bulk routes.
package tarstream

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/pipeline"
)

const (
	// SmallFileSize is the largest content that is held in memory so that files can be handled in parallel.
	SmallFileSize = 128 << 10
	// MaxSymlinkSize is the maximum length of a symlink's target in bytes.
	MaxSymlinkSize = 4096

	bufferSize = 256 << 10

	// A writer that fails between two members reports the cause in a global header with these records.
	errorCodeRecord    = "PMESH.error_code"
	errorMessageRecord = "PMESH.error_message"
	// bundleComment is the comment record of a bundle's directory. Other programs ignore comments without a warning.
	bundleComment = "pmesh bundle"
)

// Member is a file, symlink or directory in a stream.
type Member struct {
	// Name is a slash-separated relative path.
	Name        string
	IsDirectory bool
	// IsBundle marks a directory whose descendants are valid only together.
	IsBundle     bool
	IsSymlink    bool
	IsExecutable bool
	ModTime      time.Time
	// Content has the Size bytes of a file or of a symlink's target. It is nil for a directory.
	Content io.ReadCloser
	Size    int64
}

// Opener opens one member. It may be called twice, and concurrently with other openers.
type Opener func() (Member, error)

// Write writes the members that produce submits, in order, and reads small ones ahead in parallel.
// addProgress receives the number of content bytes written since its last call.
// After an error the caller must abort output, because a tar stream that ends between members looks complete.
func Write(ctx context.Context, output io.Writer, addProgress func(int64), produce func(submit func(Opener) error) error) error {
	buffered := bufio.NewWriterSize(output, bufferSize)
	writer := memberWriter{archive: tar.NewWriter(buffered), addProgress: addProgress, buffer: make([]byte, bufferSize)}
	err := pipeline.RunOrdered(ctx, func(submit func(pipeline.Job[Opener]) error) error {
		return produce(func(open Opener) error {
			return submit(func() (Opener, error) { return readAhead(open) })
		})
	}, writer.writeMember)
	if err != nil {
		// This fails in the middle of a member. The reader then sees only the abort.
		_ = writer.archive.WriteHeader(&tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{
			errorCodeRecord: string(errcode.Classify(err)), errorMessageRecord: err.Error(),
		}})
		_ = buffered.Flush()
		return err
	}
	if err := writer.archive.Close(); err != nil {
		return err
	}
	return buffered.Flush()
}

// readAhead returns an opener that holds no open file, so that a canceled pipeline can drop it.
func readAhead(open Opener) (Opener, error) {
	member, err := open()
	if err != nil || member.IsDirectory {
		return open, err
	}
	defer member.Content.Close()
	if member.Size > SmallFileSize {
		return open, nil
	}
	member, err = LoadMember(member)
	return func() (Member, error) { return member, nil }, err
}

// LoadMember returns member with its content in memory. It does not close the original content.
func LoadMember(member Member) (Member, error) {
	data := make([]byte, member.Size)
	if _, err := io.ReadFull(member.Content, data); err != nil {
		return Member{}, fmt.Errorf("read %q: %w", member.Name, err)
	}
	member.Content = io.NopCloser(bytes.NewReader(data))
	return member, nil
}

// ReadSymlinkTarget reads content and checks that a file system can hold it as a symlink's target.
func ReadSymlinkTarget(name string, content io.Reader) (string, error) {
	target, err := io.ReadAll(io.LimitReader(content, MaxSymlinkSize+1))
	switch {
	case err != nil:
		return "", err
	case len(target) > MaxSymlinkSize:
		return "", errcode.TooLarge.Errorf("target of symlink %q exceeds the limit of %d bytes", name, MaxSymlinkSize)
	case len(target) == 0 || bytes.IndexByte(target, 0) >= 0:
		return "", errcode.Invalid.Errorf("target of symlink %q is empty or contains a NUL byte", name)
	}
	return string(target), nil
}

type memberWriter struct {
	archive     *tar.Writer
	addProgress func(int64)
	buffer      []byte
}

func (w memberWriter) writeMember(open Opener) error {
	member, err := open()
	if err != nil {
		return err
	}
	if member.IsDirectory {
		header := &tar.Header{Typeflag: tar.TypeDir, Name: member.Name + "/", Mode: 0o755, ModTime: time.Now()}
		if member.IsBundle {
			header.PAXRecords = map[string]string{"comment": bundleComment}
		}
		return w.archive.WriteHeader(header)
	}
	defer member.Content.Close()
	// Only the PAX format keeps the nanoseconds of an mtime.
	header := &tar.Header{Format: tar.FormatPAX, Name: member.Name, Mode: 0o644, ModTime: member.ModTime}
	if member.IsSymlink {
		header.Typeflag = tar.TypeSymlink
		if header.Linkname, err = ReadSymlinkTarget(member.Name, member.Content); err != nil {
			return err
		}
		return w.archive.WriteHeader(header)
	}
	if member.IsExecutable {
		header.Mode = 0o755
	}
	header.Typeflag, header.Size = tar.TypeReg, member.Size
	if err := w.archive.WriteHeader(header); err != nil {
		return err
	}
	_, err = io.CopyBuffer(ProgressWriter{w.archive, w.addProgress}, member.Content, w.buffer)
	return err
}
