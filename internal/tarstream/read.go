package tarstream

import (
	"archive/tar"
	"bufio"
	"errors"
	"io"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/errcode"
)

// Read calls visit for each member of a tar stream. A member's content is valid until visit returns.
// No name that visit receives is absolute or has an empty, "." or ".." component.
func Read(input io.Reader, visit func(Member) error) error {
	archive := tar.NewReader(bufio.NewReaderSize(input, bufferSize))
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return errcode.Invalid.Errorf("read the tar stream: %w", err)
		}
		member, err := decodeHeader(header, archive)
		if err == nil && member.Name != "" {
			err = visit(member)
		}
		if err != nil {
			return err
		}
	}
}

// decodeHeader returns the zero Member for a header that describes no descendant of the root.
func decodeHeader(header *tar.Header, content io.Reader) (Member, error) {
	member := Member{Name: strings.TrimPrefix(strings.TrimSuffix(header.Name, "/"), "./"), ModTime: header.ModTime}
	switch header.Typeflag {
	case tar.TypeXGlobalHeader:
		if code, isError := header.PAXRecords[errorCodeRecord]; isError {
			return Member{}, errcode.Code(code).Errorf("%s", header.PAXRecords[errorMessageRecord])
		}
		return Member{}, nil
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
