package bench

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/launcher"
)

const (
	mebibyte      = 1 << 20
	smallFileSize = 4096
	// payloadName is the file or directory that holds a job's input.
	payloadName = "payload"
)

type digest [sha256.Size]byte

// inputFile describes a generated file. Its path is relative and has forward slashes.
type inputFile struct {
	path   string
	size   int64
	digest digest
}

// listSmallFiles returns fileCount files in 100 directories below payloadName.
func listSmallFiles(fileCount int) []*inputFile {
	files := make([]*inputFile, fileCount)
	for index := range files {
		files[index] = &inputFile{path: fmt.Sprintf("%s/%d/%d", payloadName, index%100, index), size: smallFileSize}
	}
	return files
}

// writeRandomFiles gives files new incompressible content below directory and sets their digests.
func writeRandomFiles(ctx context.Context, directory string, files []*inputFile) error {
	return launcher.RunParallel(ctx, files, func(_ context.Context, file *inputFile) error {
		var seed [32]byte
		_, _ = cryptorand.Read(seed[:]) // Documented never to return an error.
		return file.writeContent(directory, io.LimitReader(rand.NewChaCha8(seed), file.size))
	})
}

// writeContent saves content below directory and sets the size and the digest.
func (f *inputFile) writeContent(directory string, content io.Reader) error {
	path := filepath.Join(directory, f.path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path)
	if err != nil {
		return err
	}
	f.digest, f.size, err = hashStream(io.TeeReader(content, output))
	return errors.Join(err, output.Close())
}

func hashStream(content io.Reader) (digest, int64, error) {
	hash := sha256.New()
	size, err := io.Copy(hash, content)
	return digest(hash.Sum(nil)), size, err
}

// hasCopy reports whether directory holds the file with the right content.
func (f *inputFile) hasCopy(directory string) (bool, error) {
	content, err := os.Open(filepath.Join(directory, f.path))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer content.Close()
	actual, _, err := hashStream(content)
	return actual == f.digest, err
}

func verifyLocalFiles(ctx context.Context, directory string, files []*inputFile) error {
	return launcher.RunParallel(ctx, files, func(_ context.Context, file *inputFile) error {
		isEqual, err := file.hasCopy(directory)
		if err == nil && !isEqual {
			err = fmt.Errorf("%s in %s is missing or has the wrong content", file.path, directory)
		}
		return err
	})
}

// waitForSizes waits until directory has all files with their sizes. That means complete files if
// they are renamed into place and had other sizes before.
func waitForSizes(ctx context.Context, directory string, files []*inputFile) error {
	return pollUntil(ctx, func() (bool, error) {
		for len(files) > 0 && files[0].hasSize(directory) {
			files = files[1:]
		}
		return len(files) == 0, nil
	})
}

func (f *inputFile) hasSize(directory string) bool {
	info, err := os.Stat(filepath.Join(directory, f.path))
	return err == nil && info.Size() == f.size
}

func (t *Trial) getStagingDirectory() string { return filepath.Join(t.Directory, "staging") }
