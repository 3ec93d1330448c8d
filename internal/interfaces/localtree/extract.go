package localtree

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
)

const (
	extractWorkerCount = 8
	maxBatchLength     = 16
)

// ExtractArchive writes the members of a tar stream below destination, which it creates if needed. It replaces
// files of the same names and leaves all others. A bundle replaces its directory as a whole, once the stream has ended.
// The stream must be in depth-first order, parents first.
func ExtractArchive(ctx context.Context, input io.Reader, destination string, options WriteOptions) error {
	return extractBelow(ctx, input, destination, "", options)
}

// extractBelow extracts to destination or, unless bundleName is empty, to the bundle of that name in it.
func extractBelow(ctx context.Context, input io.Reader, destination, bundleName string, options WriteOptions) error {
	if err := options.createDirectories(destination); err != nil {
		return err
	}
	root, err := os.OpenRoot(destination)
	if err != nil {
		return err
	}
	defer root.Close()
	removeStaleTemporaries(root)
	e := &extractor{options: options, bundleName: bundleName, probeRules: probeNameRules}
	if _, err := probeNameRules(root); err != nil { // Each member would fail.
		return fmt.Errorf("write to %q: %w", destination, err)
	}
	return e.extractStream(ctx, input, root)
}

// extractor holds an open handle for each ancestor of the current member. Every system call names one
// component relative to such a handle, so no symlink can redirect it, whether it came from the stream or not.
// Small files go to the workers in batches, each with its own handle of the parent.
type extractor struct {
	options        WriteOptions
	bundleName     string
	probeRules     func(*os.Root) (nameRules, error)
	root           *os.Root
	workers        *errgroup.Group
	ancestors      []openDirectory
	batch          []tarstream.Member
	pendingBatches sync.WaitGroup
	bundles        []*stagedBundle
	// reportMutex serializes the calls of options.ReportFailure, and guards failedNames.
	reportMutex sync.Mutex
	failedNames map[string]bool
	// isAborted is set once a worker has met an error that ends the extraction.
	isAborted atomic.Bool
}

type openDirectory struct {
	// handle is nil if the directory could not be created. Its descendants are then skipped.
	handle *os.Root
	// prefix is the start of its children's member names, and localPrefix that of their relative paths.
	prefix, localPrefix string
	spellings           spellingMap
	// bundle is the bundle that contains or is the directory, if any.
	bundle *stagedBundle
	// childNames maps case-folded names without trailing dots to real names.
	childNames map[string][]string
}

func (d openDirectory) close() {
	if d.handle != nil {
		d.handle.Close()
	}
}

func (e *extractor) extractStream(ctx context.Context, input io.Reader, root *os.Root) error {
	e.workers, ctx = errgroup.WithContext(ctx)
	e.workers.SetLimit(extractWorkerCount)
	e.failedNames = map[string]bool{}
	e.root, e.ancestors = root, []openDirectory{{handle: root, spellings: readSpellings(root), childNames: map[string][]string{}}}
	if e.bundleName != "" {
		directory, err := e.createDirectory(e.bundleName, "", true)
		if err != nil {
			return err
		}
		e.ancestors[0] = directory
	}
	err := tarstream.ReadPartial(input, func(member tarstream.Member) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		return e.extractMember(member)
	}, func(failure *tarstream.Failure) error {
		prefix, _ := path.Split(failure.Name)
		if err := e.returnToDirectory(prefix); err != nil {
			return err
		}
		return e.handleFailure(e.getParent().bundle, failure.Name, failure.Cause)
	})
	if err == nil {
		e.submitBatch()
	}
	for _, directory := range e.ancestors[1:] {
		directory.close()
	}
	if e.bundleName != "" {
		e.ancestors[0].close() // Windows cannot rename an open directory.
	}
	err = cmp.Or(e.workers.Wait(), err)
	for _, staged := range e.bundles {
		finishErr := staged.finish(root, err == nil && !staged.hasFailed.Load(), e.options)
		err = cmp.Or(err, e.handleFailure(nil, staged.path, finishErr))
	}
	return err
}

// handleFailure reports cause, if any, as a failure of the member called name, or of the bundle that it is in.
// It returns cause instead if the extraction cannot continue, or if the stream will report it.
func (e *extractor) handleFailure(bundle *stagedBundle, name string, cause error) error {
	_, isRevoked := errors.AsType[*tarstream.Failure](cause)
	if cause == nil || e.options.ReportFailure == nil || isRevoked || errors.Is(cause, context.Canceled) ||
		platform.IsDiskFull(cause) || platform.IsReadOnlyDisk(cause) {
		return cause
	}
	if bundle != nil {
		if bundle.hasFailed.Swap(true) {
			return nil
		}
		name, cause = bundle.path, fmt.Errorf("a bundle is written only as a whole: %w", cause)
	}
	e.reportMutex.Lock()
	defer e.reportMutex.Unlock()
	e.failedNames[name] = true
	e.options.ReportFailure(&tarstream.Failure{Name: name, Cause: cause})
	return nil
}

func (e *extractor) hasFailed(name string) bool {
	e.reportMutex.Lock()
	defer e.reportMutex.Unlock()
	return e.failedNames[name] || e.isAborted.Load()
}

func (e *extractor) getParent() openDirectory { return e.ancestors[len(e.ancestors)-1] }

func (e *extractor) extractMember(member tarstream.Member) error {
	prefix, name := path.Split(member.Name)
	if err := e.returnToDirectory(prefix); err != nil {
		return err
	}
	parent := e.getParent()
	isSkipped := parent.handle == nil || parent.bundle != nil && parent.bundle.hasFailed.Load()
	if member.IsPrevious && !isSkipped && e.options.ReportPrevious != nil {
		e.options.ReportPrevious(member.Name)
	}
	if platform.HasShortNameForm(name) {
		// No sibling may get this name as its alias between checkShortAlias and the write.
		e.submitBatch()
		e.pendingBatches.Wait()
	}
	var err error
	switch {
	case member.IsDirectory:
		e.submitBatch()
		directory := openDirectory{prefix: member.Name + "/", bundle: parent.bundle}
		if !isSkipped {
			directory, err = e.createDirectory(name, directory.prefix, member.IsBundle)
		}
		e.ancestors = append(e.ancestors, directory)
	case !isSkipped:
		err = e.extractFile(name, member)
	}
	return e.handleFailure(parent.bundle, member.Name, err)
}

func (e *extractor) extractFile(name string, member tarstream.Member) error {
	if err := e.reserveName(name); err != nil {
		return fmt.Errorf("write %q: %w", member.Name, err)
	}
	if databaseName, hasSuffix := sqlitefile.CutSuffix(member.Name); hasSuffix {
		// The write of the database, which is an earlier member, would take this file for a sidecar file of the previous one.
		e.submitBatch()
		if e.pendingBatches.Wait(); e.hasFailed(databaseName) {
			return fmt.Errorf("SQLite would apply it to another version of %q, which was not written", databaseName)
		}
	}
	parent := e.getParent()
	if member.Size > tarstream.SmallFileSize || platform.HasShortNameForm(name) {
		if parent.bundle != nil {
			parent.bundle.linkPrevious(e.root, member)
		}
		return replaceChild(parent.handle, parent.spellings.getLocalName(name), member, e.options)
	}
	member, err := tarstream.LoadMember(member)
	if err != nil {
		return err
	}
	if e.batch = append(e.batch, member); len(e.batch) == maxBatchLength {
		e.submitBatch()
	}
	return nil
}

// createDirectory opens the child called name of the current directory. After an error the result has no handle.
func (e *extractor) createDirectory(name, prefix string, isBundle bool) (openDirectory, error) {
	parent := e.getParent()
	directory := openDirectory{prefix: prefix, bundle: parent.bundle, childNames: map[string][]string{}}
	finalName := parent.spellings.getLocalName(name)
	err, localName := e.reserveName(name), finalName
	if isBundle = isBundle && parent.bundle == nil; isBundle {
		localName = newTemporaryName()
	}
	if err == nil {
		directory.handle, err = openChildDirectory(parent.handle, localName, e.options)
	}
	if err != nil {
		return directory, fmt.Errorf("create directory %q: %w", parent.prefix+name, err)
	}
	directory.localPrefix, directory.spellings = parent.localPrefix+localName+"/", readSpellings(directory.handle)
	if isBundle {
		directory.bundle = &stagedBundle{temporaryPath: parent.localPrefix + localName, path: parent.localPrefix + finalName, prefix: prefix}
		e.bundles = append(e.bundles, directory.bundle)
	}
	return directory, nil
}

func openChildDirectory(parent *os.Root, name string, options WriteOptions) (*os.Root, error) {
	err := parent.Mkdir(name, 0o777)
	isExisting := errors.Is(err, fs.ErrExist)
	if isExisting {
		var info fs.FileInfo
		if info, err = parent.Lstat(name); err == nil && !info.IsDir() {
			err = errors.New("the destination has a file or symlink of that name")
		}
		err = cmp.Or(checkShortAlias(parent, name), err)
	}
	if err == nil {
		err = options.syncDirectory(parent.Name())
	}
	if err != nil {
		return nil, err
	}
	directory, err := parent.OpenRoot(name)
	if err == nil && isExisting {
		removeStaleTemporaries(directory)
	}
	return directory, err
}

func (e *extractor) returnToDirectory(prefix string) error {
	for e.getParent().prefix != prefix {
		if len(e.ancestors) == 1 {
			return fmt.Errorf("the tar stream has a child of %q that does not follow that directory", prefix)
		}
		e.submitBatch()
		e.getParent().close()
		e.ancestors = e.ancestors[:len(e.ancestors)-1]
	}
	return nil
}

func (e *extractor) submitBatch() {
	if len(e.batch) == 0 {
		return
	}
	batch, bundle, spellings := e.batch, e.getParent().bundle, e.getParent().spellings
	e.batch = nil
	directory, openErr := e.getParent().handle.OpenRoot(".")
	e.pendingBatches.Add(1)
	e.workers.Go(func() error {
		defer e.pendingBatches.Done()
		if openErr == nil {
			defer directory.Close()
		}
		for _, member := range batch {
			err := openErr
			if err == nil {
				err = replaceChild(directory, spellings.getLocalName(path.Base(member.Name)), member, e.options)
			}
			if err := e.handleFailure(bundle, member.Name, err); err != nil {
				e.isAborted.Store(true)
				return err
			}
		}
		return nil
	})
}
