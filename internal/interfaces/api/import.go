package api

import (
	"cmp"
	"context"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/archive/copies"
	"github.com/permanode-mesh/pmesh/internal/archive/retention"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/base/units"
	"github.com/permanode-mesh/pmesh/internal/interfaces/tarstream"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/bundleview"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// A batch of an import ends at either bound. Both are below those at which a namespace.Batch commits by itself.
const (
	importBatchLength = 2048
	importBatchBytes  = 64 << 20
)

// An import checks the free space after every importCheckBytes, of which each file has importBytesPerFile beside its content.
const importCheckBytes, importBytesPerFile = 1 << 20, 1 << 10

// treeImport saves a tar stream in batches. One batch is filled while the previous one is fsynced and folded,
// because the two steps take about the same time. See journal/bulk-transfer.md.
type treeImport struct {
	namespace *namespace.Namespace
	retention *retention.Service
	root      location
	result    apitype.ImportResult
	// bundles takes the members of bundles. It is nil if isExclusive is set, because a bundle is replaced as a whole.
	bundles   *bundleview.Import
	databases importedDatabases
	// isExclusive refuses to replace a file that has other content.
	isExclusive bool
	// versionsMutex guards result.Versions and unrecorded, which the open batch and the committing one extend.
	versionsMutex sync.Mutex
	// onSaved is nil unless one of the next three fields needs the saved versions.
	onSaved       func(namespace.Entry)
	listsVersions bool
	// evicts makes the import free its earlier files when it needs space. copyCount is as in retention.Service.RequestCopies.
	evicts    bool
	copyCount int
	// unrecorded has the versions that finishCommit has yet to see, and unreleased those that evicts has yet to free.
	unrecorded, unreleased []copies.SavedVersion
	uncheckedBytes         int64
	// refusals is nil unless the import continues past the entries that it cannot save.
	refusals *refusalList

	batch *namespace.Batch
	// batchItems describes the items of batch, if refusals is set.
	batchItems  *[]importedItem
	batchLength int
	batchBytes  int64
	// committingBytes is batchBytes of the previous batch.
	committingBytes int64
	// commits runs at most one commit, which sets result.Claim.
	commits errgroup.Group
}

func (s *Server) putTree(call *call) (apitype.ImportResult, error) {
	query := call.parseQuery()
	isExclusive := parseOption(query, "exclusive", units.ParseBool)
	listsVersions := parseOption(query, "versions", units.ParseBool)
	isBundle := parseOption(query, "bundle", units.ParseBool)
	isPartial := parseOption(query, "partial", units.ParseBool)
	evicts := parseOption(query, "evict", units.ParseBool)
	copyCount := parseOption(query, "copies", parseLimit)
	root, err := s.resolveOperand(call, query)
	if err != nil {
		return apitype.ImportResult{}, err
	}
	importer := &treeImport{namespace: s.peer.Namespace(), retention: s.peer.Retention(), root: root, isExclusive: isExclusive}
	importer.databases.files = map[string]claim.FileContent{}
	importer.listsVersions, importer.evicts, importer.copyCount = listsVersions, evicts, copyCount
	if listsVersions || evicts || copyCount > 0 {
		importer.onSaved = importer.recordVersion
	}
	if isPartial {
		importer.refusals = &refusalList{}
	}
	if !isExclusive {
		importer.bundles, err = s.bundles.StartImport(call.ctx, root.project.ID, bundleview.ImportOptions{Root: root.path, IsWhole: isBundle})
		if err != nil {
			return apitype.ImportResult{}, err
		}
		defer importer.bundles.Close()
	}
	if err = importer.addMember(call.ctx, tarstream.Member{IsDirectory: true}); err == nil {
		err = tarstream.ReadPartial(uploadReader{call.request.Body},
			func(member tarstream.Member) error { return importer.addMember(call.ctx, member) },
			func(failure *tarstream.Failure) error { return importer.skipMember(call.ctx, failure.Name) })
	}
	if err == nil && importer.batch != nil {
		err = importer.startCommit(call.ctx)
	}
	if importer.batch != nil {
		importer.batch.Close()
	}
	err = cmp.Or(importer.commits.Wait(), err)
	// An interrupted import links the files that it has saved too.
	if err = cmp.Or(err, importer.applySidecars(context.WithoutCancel(call.ctx))); err == nil && isPartial {
		err = importer.refusals.applyTo(&importer.result)
	}
	if err == nil && importer.bundles != nil {
		err = cmp.Or(importer.commitBundles(call.ctx), importer.finishCommit(call.ctx))
	}
	return importer.result, err
}

// skipMember handles a member that the client could not read.
func (i *treeImport) skipMember(ctx context.Context, name string) error {
	if i.bundles == nil {
		return nil
	}
	if name == "." {
		name = ""
	}
	return i.bundles.RejectOwner(ctx, slashpath.Join(strings.TrimSuffix(i.root.path, "/"), name))
}

func (i *treeImport) commitBundles(ctx context.Context) error {
	i.bundles.DropRejected(func(path string, members bundle.Manifest) {
		i.result.SkippedBundles = append(i.result.SkippedBundles, slashpath.Join(i.root.project.Name, path))
		i.result.DirectoryCount--
		for _, member := range members {
			if member.IsDirectory {
				i.result.DirectoryCount--
			} else {
				i.result.FileCount, i.result.ByteCount = i.result.FileCount-1, i.result.ByteCount-member.Content.Root.Size
			}
		}
	})
	return i.bundles.Commit(ctx, func(entry namespace.Entry) {
		if i.result.Claim = formatRef(entry.Claim); i.onSaved != nil {
			i.onSaved(entry)
		}
	})
}

func (i *treeImport) openBatch(ctx context.Context) (err error) {
	options := namespace.BatchOptions{ConfirmUnchanged: true, OnSaved: func(entry namespace.Entry) {
		if i.databases.recordSaved(entry); i.onSaved != nil {
			i.onSaved(entry)
		}
	}}
	if i.bundles != nil {
		options.Start = i.bundles.Start
	}
	if i.refusals != nil {
		items := new([]importedItem)
		i.batchItems, options.OnResult = items, func(result namespace.ItemResult) {
			if result.Err != nil {
				i.refusals.addItem((*items)[result.Index], result.Err)
			}
		}
	}
	i.batch, err = i.namespace.NewBatch(ctx, i.root.project.ID, options)
	return err
}

func (i *treeImport) addMember(ctx context.Context, member tarstream.Member) error {
	if err := i.makeRoom(ctx, member.Size); err != nil {
		return err
	}
	if i.batch == nil {
		if err := i.openBatch(ctx); err != nil {
			return err
		}
	}
	item, add := importedItem{name: member.Name, size: member.Size, isDirectory: member.IsDirectory}, i.addFile
	if member.IsDirectory {
		add = i.addDirectory
	}
	isInBatch, err := add(ctx, slashpath.Join(strings.TrimSuffix(i.root.path, "/"), member.Name), member)
	switch {
	case err != nil && (i.refusals == nil || !item.isRefusal(err)):
		return err
	case err != nil:
		i.refusals.addItem(item, err)
		// Only a member with an invalid path fails here again, and its parent tells the bundle.
		if i.skipMember(ctx, member.Name) != nil {
			_ = i.skipMember(ctx, slashpath.GetParent(member.Name))
		}
	case isInBatch && i.refusals != nil:
		*i.batchItems = append(*i.batchItems, item)
	}
	item.addToCounts(&i.result, 1)
	i.batchLength, i.batchBytes = i.batchLength+1, i.batchBytes+member.Size
	if i.batchLength == importBatchLength || i.batchBytes >= importBatchBytes {
		return i.startCommit(ctx)
	}
	return nil
}

func (i *treeImport) addDirectory(ctx context.Context, path string, _ tarstream.Member) (isInBatch bool, err error) {
	if i.bundles != nil {
		if isAdded, err := i.bundles.AddDirectory(ctx, path); isAdded || err != nil {
			return false, err
		}
	}
	return true, i.batch.AddDirectory(ctx, path)
}

func (i *treeImport) addFile(ctx context.Context, path string, member tarstream.Member) (isInBatch bool, err error) {
	if err := checkFileSize(path, member.Size); err != nil {
		return false, err
	}
	content, err := prepareUpload(path, member.Content, member.IsSymlink)
	if err != nil {
		return false, err
	}
	options := namespace.PutOptions{ModTime: member.ModTime, IsExecutable: member.IsExecutable, IsSymlink: member.IsSymlink, IsExclusive: i.isExclusive}
	if i.bundles != nil {
		if isAdded, err := i.bundles.AddFile(ctx, path, content, options); isAdded || err != nil {
			return false, err
		}
	}
	if content, err = i.databases.inspectMember(path, member.Size, content); err != nil {
		return false, err
	}
	return true, i.batch.AddFile(ctx, path, content, options)
}

// startCommit waits for the previous commit and, if that succeeded, starts that of the open batch.
func (i *treeImport) startCommit(ctx context.Context) error {
	if err := i.commits.Wait(); err != nil {
		return err
	}
	batch := i.batch
	i.batch, i.batchLength, i.batchBytes, i.committingBytes = nil, 0, 0, i.batchBytes
	i.commits.Go(func() error {
		defer batch.Close()
		summary, err := batch.Commit(ctx)
		i.result.Claim = cmp.Or(formatRef(summary.Claim), i.result.Claim)
		return cmp.Or(err, i.finishCommit(ctx))
	})
	return nil
}

// finishCommit passes on the versions that were saved since its last call.
func (i *treeImport) finishCommit(ctx context.Context) error {
	i.versionsMutex.Lock()
	saved := i.unrecorded
	i.unrecorded = nil
	i.versionsMutex.Unlock()
	if i.evicts {
		i.unreleased = append(i.unreleased, saved...)
	}
	return i.retention.RequestCopies(ctx, i.root.project.ID, saved, i.copyCount)
}

func (i *treeImport) recordVersion(entry namespace.Entry) {
	if entry.Type == apitype.TypeDirectory {
		return
	}
	i.versionsMutex.Lock()
	defer i.versionsMutex.Unlock()
	path := slashpath.Join(i.root.project.Name, entry.Path)
	i.unrecorded = append(i.unrecorded, copies.SavedVersion{Path: path, Claim: entry.Claim, Ref: entry.Content.Root.Ref})
	if i.listsVersions {
		i.result.Versions = append(i.result.Versions, apitype.SavedVersion{Path: path, Claim: entry.Claim.String(), Ref: entry.Content.Root.Ref.String()})
	}
}
