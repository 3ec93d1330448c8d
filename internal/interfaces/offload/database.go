package offload

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/uncached"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

// The peer replaces a SQLite database that an import saves with a log or a journal by their image, and keeps the
// card's bytes in the history. The project therefore lists no sidecar file, and the image is what the card is compared with.

// groupDatabases sets the fields sidecars and isApplied of the card's files.
func (c *card) groupDatabases() {
	for _, database := range c.files {
		if database.isSymlink || !sqlitefile.IsDatabaseSize(database.size) {
			continue
		}
		sidecars := map[string]*cardFile{}
		for _, suffix := range sqlitefile.ListSuffixes() {
			if sidecar := c.filesByName[database.name+suffix]; sidecar != nil && !sidecar.isSymlink {
				sidecars[suffix] = sidecar
			}
		}
		if len(sidecars) == 0 {
			continue
		}
		// The import reports a read error.
		directory, _ := database.openWithSidecars(sidecars)
		suffixes, _ := directory.SelectSidecars("")
		for _, suffix := range suffixes {
			if database.sidecars == nil {
				database.sidecars = map[string]*cardFile{}
			}
			database.sidecars[suffix], sidecars[suffix].isApplied = sidecars[suffix], true
		}
		_ = directory.Close() // The files were only read.
	}
}

// listStoredFiles returns the files that the project lists under their own names.
func (c *card) listStoredFiles() []*cardFile {
	return slices.DeleteFunc(slices.Clone(c.files), func(file *cardFile) bool { return file.isApplied })
}

// hashDatabases sets the digests of the files that are stored as images, because manifests describe the card's bytes.
func (j *job) hashDatabases(ctx context.Context) error {
	files := slices.DeleteFunc(slices.Clone(j.card.files), func(file *cardFile) bool { return !file.isApplied && file.sidecars == nil })
	return j.hashFiles(ctx, "hashing databases", files)
}

type sizedFile struct {
	*uncached.File
	size int64
}

func (f sizedFile) Size() int64 { return f.size }

// openWithSidecars opens f under the empty name, past the page cache. The caller closes the directory, also after an error.
func (f *cardFile) openWithSidecars(sidecars map[string]*cardFile) (sqlitefile.StoredDirectory, error) {
	directory := sqlitefile.StoredDirectory{}
	openFile := func(name string, file *cardFile) error {
		opened, err := uncached.Open(file.localPath)
		if err == nil {
			directory[name] = sqlitefile.StoredFile{StoredReader: sizedFile{File: opened, size: file.size}, ModTime: file.modTime.UnixNano()}
			file.cacheErr = opened.GetCacheError()
		}
		return err
	}
	err := openFile("", f)
	for suffix, sidecar := range sidecars {
		err = errors.Join(err, openFile(suffix, sidecar))
	}
	return directory, err
}

type imageContent struct {
	io.Reader
	io.Closer
}

// openImage opens the image of a database that has sidecars.
func (f *cardFile) openImage() (tarstream.Member, error) {
	var image *sqlitefile.Image
	directory, err := f.openWithSidecars(f.sidecars)
	if err == nil {
		image, err = sqlitefile.OpenImage(directory, "")
	}
	if err != nil {
		return tarstream.Member{}, errors.Join(err, directory.Close())
	}
	return tarstream.Member{Name: f.name, Size: image.Size(), ModTime: time.Unix(0, image.ModTime()), Content: imageContent{image, directory}}, nil
}

// listOpeners returns the members that import f. An import that is interrupted after the database has its sidecar files too.
func (f *cardFile) listOpeners(isListed bool) (openers []tarstream.Opener) {
	if isListed && f.sidecars != nil {
		return []tarstream.Opener{f.openImage}
	}
	for _, sidecar := range f.sidecars {
		openers = append(openers, sidecar.openMember)
	}
	return append(openers, f.openMember)
}
