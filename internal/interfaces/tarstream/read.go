package tarstream

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"io"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// Failure is the error of one member, which the rest of the stream does not depend on.
type Failure struct {
	// Name is that of the member, or "." for the root.
	Name  string
	Cause error
}

func (f *Failure) Error() string { return f.Cause.Error() }
func (f *Failure) Unwrap() error { return f.Cause }

// Read calls visit for each member of a tar stream. A member's content is valid until visit returns.
// No name that visit receives is absolute or has an empty, "." or ".." component.
func Read(input io.Reader, visit func(Member) error) error {
	return ReadPartial(input, visit, func(failure *Failure) error { return failure })
}

// ReadPartial is Read for the output of WritePartial, and calls onFailure for each member that the writer could not read.
// If that member has begun, its content returns the *Failure instead of io.EOF, and the result of visit is ignored.
func ReadPartial(input io.Reader, visit func(Member) error, onFailure func(*Failure) error) error {
	buffered := bufio.NewReaderSize(input, bufferSize)
	archive := &archiveReader{Reader: tar.NewReader(unterminatedReader{buffered})}
	for {
		header, err := archive.peekHeader()
		if errors.Is(err, io.EOF) {
			return checkPadding(buffered)
		}
		if err != nil {
			return errcode.Invalid.Errorf("read the tar stream: %w", err)
		}
		archive.isPeeked, archive.isRevoked, archive.current = false, false, header
		member, err := decodeHeader(header, archive)
		if failure, isFailure := errors.AsType[*Failure](err); isFailure {
			err = onFailure(failure)
		} else if err == nil && member.Name != "" {
			if err = visit(member); archive.isRevoked {
				continue // The next header is this failure.
			}
		}
		if err != nil {
			return err
		}
	}
}

// unterminatedReader is a stream before its end-of-archive marker, which archive/tar does not require.
type unterminatedReader struct{ io.Reader }

func (r unterminatedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// checkPadding requires that only zeros follow the end-of-archive marker.
func checkPadding(input io.ByteReader) error {
	for {
		switch value, err := input.ReadByte(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case value != 0:
			return errcode.Invalid.Errorf("the tar stream has data after its end-of-archive marker")
		}
	}
}

// archiveReader reads the content of the current member. It ends a revocable one only once it has seen the next header.
type archiveReader struct {
	*tar.Reader
	current, next *tar.Header
	nextErr       error
	isPeeked      bool
	// isRevoked is set once Read has returned the failure in next.
	isRevoked bool
}

func (r *archiveReader) peekHeader() (*tar.Header, error) {
	if !r.isPeeked {
		r.next, r.nextErr = r.Next()
		r.isPeeked = true
	}
	return r.next, r.nextErr
}

func (r *archiveReader) Read(buffer []byte) (count int, err error) {
	if !r.isPeeked {
		if count, err = r.Reader.Read(buffer); !errors.Is(err, io.EOF) || r.current.PAXRecords[revocableRecord] == "" {
			return count, err
		}
	}
	// An error replaces the last bytes, so that no caller has the whole size of an invalid file.
	next, err := r.peekHeader()
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if err == nil && next.PAXRecords[errorNameRecord] == r.current.Name {
		r.isRevoked = true
		return 0, cmp.Or(decodeError(next), io.ErrUnexpectedEOF)
	}
	return count, io.EOF
}

// decodeError returns the error that a global header reports, if any.
func decodeError(header *tar.Header) error {
	code, isError := header.PAXRecords[errorCodeRecord]
	if !isError {
		return nil
	}
	err := errcode.Code(code).Errorf("%s", header.PAXRecords[errorMessageRecord])
	if name := header.PAXRecords[errorNameRecord]; name != "" {
		return &Failure{Name: name, Cause: err}
	}
	return err
}

// decodeHeader returns the zero Member for a header that describes no descendant of the root.
func decodeHeader(header *tar.Header, content io.Reader) (Member, error) {
	member := Member{Name: strings.TrimPrefix(strings.TrimSuffix(header.Name, "/"), "./"), ModTime: header.ModTime}
	member.IsPrevious = header.PAXRecords[previousRecord] != ""
	switch header.Typeflag {
	case tar.TypeXGlobalHeader:
		return Member{}, decodeError(header)
	case tar.TypeDir:
		if member.Name == "." {
			return Member{}, nil
		}
		member.IsDirectory, member.IsBundle = true, header.PAXRecords["comment"] == bundleComment
	case tar.TypeSymlink:
		member.IsSymlink = true
		member.Content, member.Size = io.NopCloser(strings.NewReader(header.Linkname)), int64(len(header.Linkname))
	case tar.TypeReg, tar.TypeGNUSparse:
		member.IsExecutable = header.Mode&0o100 != 0
		member.Content, member.Size = io.NopCloser(content), header.Size
	default:
		return Member{}, errcode.Invalid.Errorf("tar member %.200q has type %q; only files, symlinks and directories can be stored", header.Name, header.Typeflag)
	}
	for component := range strings.SplitSeq(member.Name, "/") {
		if component == "" || component == "." || component == ".." {
			return Member{}, errcode.Invalid.Errorf(`tar member %.200q is absolute or has an empty, "." or ".." component`, header.Name)
		}
	}
	return member, nil
}
