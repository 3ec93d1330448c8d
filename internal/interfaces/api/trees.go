package api

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// maxParallelFetches bounds the incomplete files that one read of a tree waits for at a time.
const maxParallelFetches = 128

// treeExport is one read of a directory tree.
type treeExport struct {
	// holdTree keeps the cache from freeing a tree until the export has ended.
	holdTree  func(tree.Root)
	namespace *namespace.Namespace
	bundles   *bundleview.View
	root      location
	options   readOptions
	// includes, if not empty, limits the export to the entries at and below these paths, which are relative to root.
	includes []string
	// rootEntry is set by a walk without includes.
	rootEntry namespace.Entry
	// isPartial reports the entries that cannot be read in the stream, instead of failing.
	isPartial bool
	// failures has the error of each entry that prepareFiles could not read, by name, if isPartial is set.
	failures map[string]error
	// sidecars has the entries with the suffix of a sidecar file that prepareFiles has found, by name.
	sidecars map[string]namespace.Entry
	waiter   *contentWaiter
	// cache is nil unless the files do not fit on the disk together.
	cache *cacheReader
}

func (s *Server) getTree(call *call) error {
	options, err := parseReadOptions(call)
	if err != nil {
		return err
	}
	query := call.parseQuery()
	export := &treeExport{namespace: s.peer.Namespace(), bundles: s.bundles, options: options, includes: query.values["include"]}
	if export.isPartial = parseOption(query, "partial", units.ParseBool); query.err != nil {
		return query.err
	}
	byteCount, err := readWhenCaughtUp(s, call, options.deadline, func(root location) (int64, error) {
		export.root, export.waiter = root, s.newContentWaiter(root.project.ID)
		export.waiter.visitEntries = func(visit func(namespace.Entry)) {
			export.visitIncomplete(call.ctx, s.newCacheReader(root.project.ID), visit)
		}
		byteCount, err := export.prepareFiles(call.ctx, s.newCacheReader(root.project.ID))
		if err != nil {
			return 0, err
		}
		refusedBytes, err := export.refuseUnlinkedSidecars(call.ctx, s.peer)
		return byteCount - refusedBytes, err
	})
	if err != nil {
		return err
	}
	// A directory that is stored file by file must not be merged with another state of its bundle either.
	patterns, err := s.bundles.GetPatterns(call.ctx, export.root.project.ID)
	if err != nil && !errors.Is(err, errcode.CatchingUp) {
		return err
	}
	hasBundleName := func(entry namespace.Entry) bool {
		return entry.Type == apitype.TypeDirectory && entry.Path != "" && len(export.includes) == 0 && patterns.MatchName(entry.RealName)
	}
	call.writer.Header().Set("Content-Type", "application/x-tar")
	call.writer.Header().Set(apitype.HeaderTreeSize, strconv.FormatInt(byteCount, 10))
	if export.rootEntry.Content.IsBundle() || hasBundleName(export.rootEntry) {
		call.writer.Header().Set(apitype.HeaderBundle, "true")
	}
	if options.allowPrevious && options.version.IsZero() && s.bundles.IsInIncompleteBundle(call.ctx, export.root.project.ID, export.root.path) {
		call.writer.Header().Set(apitype.HeaderPrevious, "true")
	}
	exportCtx, endExport := context.WithCancel(call.ctx)
	defer endExport()
	export.holdTree = func(root tree.Root) {
		context.AfterFunc(exportCtx, s.peer.Retention().BeginRead(export.root.project.ID, root))
	}
	owner := export.rootEntry
	if owner.BundlePath != "" {
		owner, _ = export.namespace.GetEntry(call.ctx, export.root.project.ID, owner.BundlePath) // The walk reports a failure.
	}
	if owner.Content.IsBundle() && export.cache == nil {
		export.holdTree(owner.Content.Root)
	}
	var onFailure func(*tarstream.Failure)
	if export.isPartial {
		onFailure = func(*tarstream.Failure) {}
		call.writer.Header().Set(apitype.HeaderUnavailableCount, strconv.Itoa(len(export.failures)))
	}
	return tarstream.WritePartial(call.ctx, call, func(int64) {}, onFailure, func(submit submitFunc) error {
		return export.walkDescendants(call.ctx, func(name string, entry namespace.Entry) error {
			if err := export.failures[name]; err != nil {
				return submit(name, func() (tarstream.Member, error) { return tarstream.Member{}, err })
			}
			if entry.Content.IsBundle() {
				return export.submitCachedBundle(call.ctx, name, entry, submit)
			}
			return submit(name, func() (tarstream.Member, error) {
				member, err := export.openAhead(call.ctx, name, entry)
				member.IsBundle = hasBundleName(entry)
				return member, err
			})
		})
	})
}

type submitFunc = func(name string, open tarstream.Opener) error

// submitCachedBundle is submitBundle. The cache frees a bundle as a whole, so one that it serves is fetched
// only after the earlier members are sent, and is held until its own are.
func (e *treeExport) submitCachedBundle(ctx context.Context, name string, entry namespace.Entry, submit submitFunc) error {
	if e.cache == nil {
		e.holdTree(entry.Content.Root)
		return e.submitBundle(ctx, name, entry, submit)
	}
	if err := submit(name, nil); err != nil {
		return err
	}
	defer e.cache.holdEntry(ctx, entry)()
	if err := e.submitBundle(ctx, name, entry, submit); err != nil {
		return err
	}
	return submit(name, nil)
}

// submitBundle submits a bundle as a directory, and then the members of one complete version of it.
func (e *treeExport) submitBundle(ctx context.Context, name string, entry namespace.Entry, submit submitFunc) error {
	members, isPrevious, listErr := e.bundles.ListMembers(ctx, e.root.project.ID, entry, e.options.buildOpenOptions(e.waiter))
	err := submit(name, func() (tarstream.Member, error) {
		return tarstream.Member{Name: name, IsDirectory: true, IsBundle: true, IsPrevious: isPrevious}, listErr
	})
	for index := 0; index < len(members) && err == nil; index++ {
		member, memberName := members[index], name+members[index].Path[len(entry.Path):]
		err = submit(memberName, func() (tarstream.Member, error) { return e.openAhead(ctx, memberName, member) })
	}
	return err
}

// prepareFiles returns the total size once every file is readable or in e.failures, so an incomplete tree fails before its first byte.
// If the files that only a read fetches do not fit together, it leaves the rest of them to cache.
func (e *treeExport) prepareFiles(ctx context.Context, cache *cacheReader) (byteCount int64, err error) {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(maxParallelFetches)
	var failuresMutex sync.Mutex
	var omittedBytes atomic.Int64
	e.failures, e.sidecars = map[string]error{}, map[string]namespace.Entry{}
	isOversized := false
	err = e.walkDescendants(ctx, func(name string, entry namespace.Entry) error {
		if _, hasSuffix := sqlitefile.CutSuffix(entry.RealName); hasSuffix {
			e.sidecars[name] = entry
		}
		if byteCount += entry.Content.GetSize(); entry.IsComplete {
			return nil
		}
		if fits, err := cache.reserveSpace(entry); !fits || err != nil {
			isOversized = true
			return err
		}
		fetches.Go(func() error {
			file, err := e.openFile(ctx, entry)
			if err == nil {
				omittedBytes.Add(entry.Content.GetSize() - file.Entry.Content.GetSize())
				return file.Close()
			}
			if !e.isPartial || ctx.Err() != nil || errors.Is(err, errcode.CatchingUp) {
				return err
			}
			failuresMutex.Lock()
			defer failuresMutex.Unlock()
			e.failures[name] = err
			omittedBytes.Add(entry.Content.GetSize())
			return nil
		})
		return ctx.Err()
	})
	if err = cmp.Or(fetches.Wait(), err); isOversized {
		e.cache = cache
	}
	return byteCount - omittedBytes.Load(), err
}

// visitIncomplete visits the entries that prepareFiles fetches. It waits for none, and may run during another walk.
func (e *treeExport) visitIncomplete(ctx context.Context, cache *cacheReader, visit func(namespace.Entry)) {
	walker := &treeExport{bundles: e.bundles, root: e.root, options: e.options, includes: e.includes}
	walker.options.deadline = time.Now()
	// prepareFiles meets the same error.
	_ = walker.walkDescendants(ctx, func(_ string, entry namespace.Entry) error {
		if entry.IsComplete {
			return nil
		}
		fits, err := cache.reserveSpace(entry)
		if fits {
			visit(entry)
		}
		return err
	})
}

// refuseUnlinkedSidecars treats the sidecar files that could corrupt their databases as unreadable, and returns their total size.
func (e *treeExport) refuseUnlinkedSidecars(ctx context.Context, node *peer.Peer) (byteCount int64, _ error) {
	for name, entry := range e.sidecars {
		if node.IsLinkDeferred(ctx, e.root.project.ID, entry) {
			continue
		}
		err := e.bundles.CheckSidecar(ctx, e.root.project.ID, entry)
		if err != nil && (!e.isPartial || !errors.Is(err, errcode.Conflict)) {
			return 0, err
		}
		if err != nil && e.failures[name] == nil {
			e.failures[name], byteCount = err, byteCount+entry.Content.GetSize()
		}
	}
	return byteCount, nil
}

// walkDescendants visits the entries below the root. name is the path relative to the root.
func (e *treeExport) walkDescendants(ctx context.Context, visit func(name string, entry namespace.Entry) error) error {
	if len(e.includes) > 0 {
		return e.walkIncludes(ctx, visit)
	}
	isRoot, rootPath := true, ""
	return e.bundles.Walk(ctx, e.root.project.ID, e.root.path, e.options.buildOpenOptions(e.waiter), func(entry namespace.Entry) error {
		if !isRoot {
			return visit(strings.TrimPrefix(entry.Path[len(rootPath):], "/"), entry)
		}
		if isRoot, rootPath, e.rootEntry = false, entry.Path, entry; !bundleview.IsDirectory(entry) {
			return errcode.Invalid.Errorf("%q is not a directory", entry.Path)
		}
		return nil
	})
}

func (e *treeExport) walkIncludes(ctx context.Context, visit func(name string, entry namespace.Entry) error) error {
	rootPath, err := namespace.NormalizePath(e.root.path)
	if err != nil {
		return err
	}
	for _, include := range e.includes {
		if strings.Trim(include, "/") == "" {
			return errcode.Invalid.Errorf("parameter include is empty")
		}
		isRoot := true
		err := e.bundles.Walk(ctx, e.root.project.ID, rootPath+"/"+include, e.options.buildOpenOptions(e.waiter), func(entry namespace.Entry) error {
			isFirst := isRoot
			isRoot = false
			if err := visit(strings.TrimPrefix(entry.Path[len(rootPath):], "/"), entry); err != nil || !isFirst {
				return err
			}
			if !entry.Content.IsBundle() {
				return e.visitSidecars(ctx, rootPath, entry, visit)
			}
			return fs.SkipAll // The walk would enter a bundle that is its root, whose members visit has covered.
		})
		if err != nil && !errors.Is(err, fs.SkipAll) {
			return err
		}
	}
	return nil
}

// visitSidecars visits the log and the journal of an included database, unless they are included too.
func (e *treeExport) visitSidecars(ctx context.Context, rootPath string, database namespace.Entry, visit func(name string, entry namespace.Entry) error) error {
	sidecars, err := e.bundles.ListSidecars(ctx, e.root.project.ID, database)
	for _, sidecar := range sidecars {
		// SQLite finds the file by the name of the database, which may be a conflict copy.
		path := database.Path + strings.TrimPrefix(sidecar.RealName, database.RealName)
		if err == nil && !slices.ContainsFunc(e.includes, func(include string) bool {
			includedPath, _ := namespace.NormalizePath(rootPath + "/" + include) // Its own walk reports the error.
			return slashpath.Contains(includedPath, path)
		}) {
			err = visit(strings.TrimPrefix(path[len(rootPath):], "/"), sidecar)
		}
	}
	return err
}

// openAhead is openMember for the stream's read-ahead. That must fetch no large file if the cache has to free one for the next.
func (e *treeExport) openAhead(ctx context.Context, name string, entry namespace.Entry) (tarstream.Member, error) {
	open := func() (tarstream.Member, error) { return e.openMember(ctx, name, entry) }
	if e.cache != nil && entry.Content.Root.Size > e.cache.maxReadAheadSize {
		return tarstream.Member{OpenInOrder: open}, nil
	}
	return open()
}

func (e *treeExport) openMember(ctx context.Context, name string, entry namespace.Entry) (tarstream.Member, error) {
	if entry.Type == apitype.TypeDirectory {
		return tarstream.Member{Name: name, IsDirectory: true}, nil
	}
	file, err := e.openFile(ctx, entry)
	if err != nil {
		return tarstream.Member{}, err
	}
	content := file.Entry.Content
	return tarstream.Member{
		Name: name, IsSymlink: content.IsSymlink, IsExecutable: content.IsExecutable, ModTime: convertTime(content.ModTime),
		Content: file, Size: content.Root.Size, IsPrevious: file.IsPrevious,
	}, nil
}

func (e *treeExport) openFile(ctx context.Context, entry namespace.Entry) (*namespace.File, error) {
	options := e.options.buildOpenOptions(e.waiter)
	if e.cache != nil {
		defer e.cache.holdEntry(ctx, entry)()
		options.Wait, options.WaitOnDemand = max(options.Wait, time.Nanosecond), nil // The defaults would wait a second time.
	}
	return e.namespace.OpenEntry(ctx, e.root.project.ID, entry, options)
}
