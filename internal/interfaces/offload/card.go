package offload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/uncached"
	"github.com/permanode-mesh/pmesh/internal/interfaces/localtree"
	"github.com/permanode-mesh/pmesh/internal/interfaces/offload/mhl"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
)

// cardFile is a file or symlink of the card.
type cardFile struct {
	// name is the slash-separated relative path in Unicode form NFC.
	name      string
	localPath string
	isSymlink bool
	size      int64
	modTime   time.Time
	// changeTime is the ctime, or zero if the system reports none.
	changeTime time.Time

	// sidecars has, by suffix, the files that are stored as one image with this database. Each of them has isApplied set.
	sidecars  map[string]*cardFile
	isApplied bool

	// hashedFile has the bytes that manifests describe under this name: the file itself, or the file of the card
	// that a symlink leads to. It is nil for any other symlink.
	hashedFile *cardFile
	// records are the statements of earlier manifests about the file, and linkRecords those about symlinks to it.
	records, linkRecords []mhl.Record
	// storedRecords are the statements of the manifests that only the project has.
	storedRecords []mhl.Record
	// digests and storedEntry are set once the stored file has been compared with the card.
	digests     mhl.Digests
	storedEntry apitype.Entry
	hasMismatch bool
	// isImported is set if this run saved the file.
	isImported bool
	// cacheErr is why the last openOnMedium could not bypass the cache.
	cacheErr error
}

// card is the result of one scan.
type card struct {
	files       []*cardFile
	filesByName map[string]*cardFile
	// directoryNames has parents first.
	directoryNames []string
	directoryTimes map[string]time.Time
	skippedNames   []string
	// peerNames has the peer directories and secret files, which are not saved.
	peerNames []string
}

func checkCardExists(directory string) error {
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return errcode.NotFound.Errorf("card directory %q does not exist", directory)
	}
	return nil
}

// scanCard returns the readable entries also with the error of another one.
func scanCard(ctx context.Context, directory string) (*card, error) {
	if err := checkCardExists(directory); err != nil {
		return nil, err
	}
	if config.IsPeerDirectoryPath(directory) {
		return nil, fmt.Errorf("skipped %q and saved nothing: %s", directory, localtree.PeerDirectoryReason)
	}
	scanned := &card{filesByName: map[string]*cardFile{}, directoryTimes: map[string]time.Time{}}
	var entryErr error
	err := localtree.WalkDirectory(directory, "", func(localPath, name string, entry fs.DirEntry) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := scanned.addEntry(localPath, norm.NFC.String(name), entry)
		if err != nil && !errors.Is(err, fs.SkipDir) {
			entryErr, err = cmp.Or(entryErr, err), fs.SkipDir
		}
		return err
	})
	if err = cmp.Or(entryErr, err); err == nil && len(scanned.files) == 0 && len(scanned.peerNames) > 0 {
		err = fmt.Errorf("skipped %q and saved nothing: it holds secret keys of a pmesh peer", scanned.peerNames[0])
	} else if err == nil && len(scanned.files) == 0 {
		err = fmt.Errorf("card directory %q has no files; is the card mounted?", directory)
	}
	if err != nil {
		return scanned, err
	}
	return scanned, scanned.resolveSymlinks(directory)
}

func (c *card) resolveSymlinks(directory string) error {
	root, err := filepath.EvalSymlinks(directory)
	for _, file := range c.files {
		if !file.isSymlink {
			file.hashedFile = file
		} else if target, err := filepath.EvalSymlinks(file.localPath); err == nil {
			if name, err := filepath.Rel(root, target); err == nil {
				file.hashedFile = c.filesByName[norm.NFC.String(filepath.ToSlash(name))]
			}
		}
	}
	return err
}

func (c *card) addEntry(localPath, name string, entry fs.DirEntry) error {
	if entry.Type().IsRegular() {
		if isSecret, err := config.IsSecretFilePath(localPath); err != nil {
			return err
		} else if isSecret {
			c.peerNames = append(c.peerNames, name)
			return nil
		}
	}
	switch {
	case entry.IsDir() && isSkippedDirectory(localPath, name):
		c.skippedNames = append(c.skippedNames, name)
		return fs.SkipDir
	case entry.IsDir() && config.IsPeerDirectoryPath(localPath):
		c.peerNames = append(c.peerNames, name)
		return fs.SkipDir
	case !mhl.IsEncodablePath(name):
		return fmt.Errorf("name %+q has invalid UTF-8 or a control character, which a manifest cannot hold", name)
	case entry.Type()&^(fs.ModeSymlink|fs.ModeDir) != 0:
		return fmt.Errorf("%q is not a file, symlink or directory, so it cannot be saved", localPath)
	}
	info, err := entry.Info()
	if err != nil {
		return err
	}
	if _, isDirectory := c.directoryTimes[name]; isDirectory || c.filesByName[name] != nil {
		return fmt.Errorf("%q has two entries whose names differ only in their Unicode form; rename one", filepath.Dir(localPath))
	}
	if entry.IsDir() {
		c.directoryNames, c.directoryTimes[name] = append(c.directoryNames, name), info.ModTime()
		return nil
	}
	file := &cardFile{name: name, localPath: localPath, isSymlink: entry.Type() == fs.ModeSymlink, size: info.Size(), modTime: info.ModTime()}
	file.changeTime = platform.GetChangeTime(info)
	c.files, c.filesByName[name] = append(c.files, file), file
	return nil
}

// isSkippedDirectory selects what an operating system maintains in the root of a volume. Those
// directories that can hold deleted or recovered clips are skipped only if access is denied.
func isSkippedDirectory(localPath, name string) bool {
	switch name {
	case ".Spotlight-V100", ".fseventsd", "System Volume Information":
		return true
	case ".Trashes", ".TemporaryItems", "$RECYCLE.BIN", "lost+found":
		_, err := os.ReadDir(localPath)
		return errors.Is(err, fs.ErrPermission)
	}
	return false
}

// isSkipped reports whether name is at or below a skipped system directory.
func (c *card) isSkipped(name string) bool {
	topName, _, _ := strings.Cut(name, "/")
	return slices.Contains(c.skippedNames, topName)
}

func (f *cardFile) openMember() (tarstream.Member, error) {
	if f.isSymlink {
		return localtree.OpenSymlink(f.localPath, f.name)
	}
	return localtree.OpenFile(f.localPath, f.name)
}

// openOnMedium is openMember past the page cache, which may still have the bytes of the import.
func (f *cardFile) openOnMedium() (tarstream.Member, error) {
	if f.isSymlink {
		return f.openMember()
	}
	if f.sidecars != nil {
		return f.openImage()
	}
	file, err := uncached.Open(f.localPath)
	if err != nil {
		return tarstream.Member{}, err
	}
	f.cacheErr = file.GetCacheError()
	info, err := file.Stat()
	if err != nil {
		return tarstream.Member{}, errors.Join(err, file.Close())
	}
	return tarstream.Member{Name: f.name, Size: info.Size(), Content: file}, nil
}

func sumSizes(files []*cardFile) (byteCount int64) {
	for _, file := range files {
		byteCount += file.size
	}
	return byteCount
}
