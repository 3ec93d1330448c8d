package apitest

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/client"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// CreateArchive returns a tar stream of files, which are given as pairs of a name and a content.
func CreateArchive(t testing.TB, namesAndContents ...string) io.Reader {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for file := range slices.Chunk(namesAndContents, 2) {
		headerErr := writer.WriteHeader(&tar.Header{Name: file[0], Size: int64(len(file[1])), Mode: 0o644, ModTime: time.Unix(1e9, 0)})
		_, err := io.WriteString(writer, file[1])
		testutil.RequireNoError(t, errors.Join(headerErr, err))
	}
	testutil.RequireNoError(t, writer.Close())
	return &archive
}

// ImportFiles saves the files of CreateArchive below remotePath with one request, as a bundle if it has the name of one.
func (s *Server) ImportFiles(remotePath string, namesAndContents ...string) {
	s.t.Helper()
	_, err := s.ImportTree(s.t.Context(), remotePath, CreateArchive(s.t, namesAndContents...), client.ImportOptions{})
	testutil.RequireNoError(s.t, err)
}

// ImportBundle is ImportFiles for a whole bundle. It converts a directory at remotePath.
func (s *Server) ImportBundle(remotePath string, namesAndContents ...string) {
	s.t.Helper()
	_, err := s.ImportTree(s.t.Context(), remotePath, CreateArchive(s.t, namesAndContents...), client.ImportOptions{IsBundle: true})
	testutil.RequireNoError(s.t, err)
}
