package localtree

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/cases"

	"github.com/permanode-mesh/pmesh/internal/tarstream"
)

const (
	extractWorkerCount = 8
	maxBatchLength     = 16
)

// ExtractArchive writes the members of a tar stream below destination, which it creates if needed. It replaces
// files of the same names and leaves all others. A bundle replaces its directory as a whole, once the stream has ended.
// The stream must be in depth-first order, parents first.
func ExtractArchive(ctx context.Context, input io.Reader, destination string, options WriteOptions) error {
	if err := os.MkdirAll(destination, 0o777); err != nil {
		return err
	}
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	ignoresCase, err := isCaseInsensitive(root)
	if err != nil {
		return fmt.Errorf("write to %q: %w", destination, err)
	}
	return (&extractor{options: options, ignoresCase: ignoresCase}).extractStream(ctx, input, root)
}

func isCaseInsensitive(root *os.Root) (bool, error) {
	name := temporaryPrefix + rand.Text()
	if err := root.Mkdir(name, 0o700); err != nil {
		return false, err
	}
	_, err := root.Lstat(strings.ToLower(name))
	return err == nil, root.Remove(name)
}

// extractor holds an open handle for each ancestor of the current member. Every system call names one
// component relative to such a handle, so no symlink can redirect it, whether it came from the stream or not.
// Small files go to the workers in batches, each with its own handle of the parent.
type extractor struct {
	options     WriteOptions
	ignoresCase bool
	workers     *errgroup.Group
	ancestors   []openDirectory
	batch       []tarstream.Member
	bundles     []stagedBundle
}

type openDirectory struct {
	handle *os.Root
	// prefix is the start of its children's member names.
	prefix string
	// childNames maps case-folded names to real names. It is filled only if the file system ignores letter case.
	childNames map[string]string
}

func (e *extractor) extractStream(ctx context.Context, input io.Reader, root *os.Root) error {
	e.workers, ctx = errgroup.WithContext(ctx)
	e.workers.SetLimit(extractWorkerCount)
	e.ancestors = []openDirectory{{handle: root, childNames: map[string]string{}}}
	err := tarstream.Read(input, func(member tarstream.Member) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return e.extractMember(member)
	})
	if err == nil {
		err = e.submitBatch()
	}
	for _, directory := range e.ancestors[1:] {
		directory.handle.Close()
	}
	err = cmp.Or(e.workers.Wait(), err)
	for _, staged := range e.bundles {
		err = staged.finish(root, err, e.options)
	}
	return err
}

func (e *extractor) getParent() openDirectory { return e.ancestors[len(e.ancestors)-1] }

func (e *extractor) extractMember(member tarstream.Member) error {
	prefix, name := path.Split(member.Name)
	if err := e.returnToDirectory(prefix); err != nil {
		return err
	}
	if err := e.reserveName(name); err != nil {
		return fmt.Errorf("write %q: %w", member.Name, err)
	}
	if member.IsDirectory {
		return e.enterDirectory(name, member.IsBundle)
	}
	// This precedes the writes of all later members, among which may be the sidecar files that were stored with it.
	if err := detachSidecars(e.getParent().handle, name, member); err != nil {
		return err
	}
	if member.Size > tarstream.SmallFileSize {
		return replaceChild(e.getParent().handle, name, member, e.options)
	}
	member, err := tarstream.LoadMember(member)
	if err != nil {
		return err
	}
	if e.batch = append(e.batch, member); len(e.batch) == maxBatchLength {
		return e.submitBatch()
	}
	return nil
}

// ValidateName refuses a name that this operating system reads as a path, a device or another name.
// Windows drops trailing dots and spaces.
func ValidateName(name string) error {
	isAlias := runtime.GOOS == "windows" && strings.TrimRight(name, ". ") != name
	if isAlias || !filepath.IsLocal(name) || filepath.Base(name) != name {
		return fmt.Errorf("this operating system does not allow the file name %q", name)
	}
	return nil
}

// reserveName refuses an invalid name, and one that the file system reads as the name of an earlier sibling.
func (e *extractor) reserveName(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	if e.ignoresCase {
		childNames, key := e.getParent().childNames, cases.Fold().String(name)
		if other, exists := childNames[key]; exists {
			return fmt.Errorf("it would replace %q, because the destination ignores letter case", other)
		}
		childNames[key] = name
	}
	return nil
}

func (e *extractor) enterDirectory(name string, isBundle bool) error {
	if err := e.submitBatch(); err != nil {
		return err
	}
	parent := e.getParent()
	localName := name
	if isBundle {
		staged := newStagedBundle(parent.prefix, name)
		e.bundles, localName = append(e.bundles, staged), path.Base(staged.temporaryPath)
	}
	handle, err := createDirectory(parent.handle, localName)
	if err != nil {
		return fmt.Errorf("create directory %q: %w", parent.prefix+name, err)
	}
	e.ancestors = append(e.ancestors, openDirectory{handle: handle, prefix: parent.prefix + name + "/", childNames: map[string]string{}})
	return nil
}

func createDirectory(parent *os.Root, name string) (*os.Root, error) {
	err := parent.Mkdir(name, 0o777)
	if errors.Is(err, fs.ErrExist) {
		var info fs.FileInfo
		if info, err = parent.Lstat(name); err == nil && !info.IsDir() {
			err = errors.New("the destination has a file or symlink of that name")
		}
	}
	if err != nil {
		return nil, err
	}
	return parent.OpenRoot(name)
}

func (e *extractor) returnToDirectory(prefix string) error {
	for e.getParent().prefix != prefix {
		if len(e.ancestors) == 1 {
			return fmt.Errorf("the tar stream has a child of %q that does not follow that directory", prefix)
		}
		if err := e.submitBatch(); err != nil {
			return err
		}
		e.getParent().handle.Close()
		e.ancestors = e.ancestors[:len(e.ancestors)-1]
	}
	return nil
}

func (e *extractor) submitBatch() error {
	if len(e.batch) == 0 {
		return nil
	}
	directory, err := e.getParent().handle.OpenRoot(".")
	if err != nil {
		return err
	}
	batch := e.batch
	e.batch = nil
	e.workers.Go(func() error {
		defer directory.Close()
		for _, member := range batch {
			if err := replaceChild(directory, path.Base(member.Name), member, e.options); err != nil {
				return err
			}
		}
		return nil
	})
	return nil
}
