// Package bundleview presents bundles as directories. The namespace lists a bundle as one file; a View
// has the same commands, and also resolves the paths inside bundles.
package bundleview

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	// maxCachedMemberCount bounds the members of all cached manifests but the newest.
	maxCachedMemberCount   = 200_000
	maxCachedManifestCount = 64
	// fetchTimeout is how long a request without a timeout of its own waits for a part of a bundle.
	fetchTimeout = 30 * time.Second
)

// Content is the part of the peer's content manager that a View uses.
type Content interface {
	GetTrees(project claim.ProjectID) *content.Manager
	NewWriter(project claim.ProjectID) *content.Writer
	AreComplete(project claim.ProjectID, roots []tree.Root) ([]bool, error)
}

// Cache accounts for the parts of bundles that reads fetch.
type Cache interface {
	RecordBundleRead(project claim.ProjectID, entry namespace.Entry, hasFetchedManifest bool)
	// BeginRead keeps the cache from freeing the tree root until endRead is called.
	BeginRead(project claim.ProjectID, root tree.Root) (endRead func())
}

// manifestKey has the project, so that no project reads a manifest of a private one from the cache.
type manifestKey struct {
	project claim.ProjectID
	root    tree.Root
}

// View is safe for concurrent use.
type View struct {
	namespace *namespace.Namespace
	content   Content
	cache     Cache
	manifests *lru.Cache[manifestKey, bundle.Manifest]
	// editMutexes make each change of a member start from the previous one. A bundle's permanode selects one.
	editMutexes [64]sync.Mutex
}

// New returns a view of names.
func New(names *namespace.Namespace, trees Content, cache Cache) *View {
	manifests, _ := lru.New[manifestKey, bundle.Manifest](maxCachedManifestCount) // It fails only for a size below 1.
	return &View{namespace: names, content: trees, cache: cache, manifests: manifests}
}

// IsDirectory reports whether users see entry as a directory.
func IsDirectory(entry namespace.Entry) bool {
	return entry.Type == apitype.TypeDirectory || entry.Content.IsBundle()
}

// errUnknownPatterns means that a project which is catching up may have other patterns than the defaults.
var errUnknownPatterns = errors.New("the project's bundle patterns have not arrived")

// GetPatterns returns the patterns of a project. While it is catching up they are the stored ones, with errcode.CatchingUp.
func (v *View) GetPatterns(ctx context.Context, project claim.ProjectID) (bundle.Patterns, error) {
	root, err := v.namespace.GetEntry(ctx, project, "")
	if !errors.Is(err, errcode.CatchingUp) {
		return bundle.NewPatterns(root.Attributes), err
	}
	attributes, hadDefaultPatterns, readErr := v.namespace.GetStoredSettings(project)
	patterns := bundle.NewPatterns(attributes)
	if !hadDefaultPatterns && patterns.Equal(bundle.NewPatterns(nil)) {
		err = fmt.Errorf("%w%.0w", err, errUnknownPatterns)
	}
	return patterns, cmp.Or(readErr, err)
}

// location is a path in one version of a bundle.
type location struct {
	project claim.ProjectID
	bundle  namespace.Entry
	// memberPath is empty for the bundle itself.
	memberPath string
}

func (l location) getPath() string { return slashpath.Join(l.bundle.Path, l.memberPath) }

func newLocation(project claim.ProjectID, entry namespace.Entry, path string) *location {
	return &location{project: project, bundle: entry, memberPath: path[min(len(path), len(entry.Path)+1):]}
}

// findBundle returns the location of path in the bundle that contains or is it, or nil. It selects the
// listed version if version is zero.
func (v *View) findBundle(ctx context.Context, project claim.ProjectID, path string, version blob.Ref) (*location, error) {
	if isInBundle, err := v.namespace.IsInBundle(project, path); err != nil || (!isInBundle && version.IsZero() && !v.namespace.MayForward(ctx, project)) {
		return nil, err
	}
	path, err := namespace.NormalizePath(path)
	for ancestor := path; ancestor != "" && err == nil; ancestor = slashpath.GetParent(ancestor) {
		entry, err := v.namespace.GetEntry(ctx, project, ancestor)
		// While the project is catching up, an ancestor may be a bundle that this device has just saved.
		if err != nil && !errors.Is(err, errcode.NotFound) && (!errors.Is(err, errcode.CatchingUp) || slashpath.GetParent(ancestor) == "") {
			return nil, err
		} else if errors.Is(err, errcode.CatchingUp) {
			continue
		}
		isListed := err == nil
		if !version.IsZero() {
			if entry, err = v.findVersion(ctx, project, ancestor, version); err != nil {
				return nil, err
			}
		}
		if entry.Content.IsBundle() {
			return newLocation(project, entry, path), nil
		}
		if isListed {
			break
		}
	}
	return nil, err
}

// findVersion returns the entry of the version id of path, or the zero entry.
func (v *View) findVersion(ctx context.Context, project claim.ProjectID, path string, id blob.Ref) (namespace.Entry, error) {
	entry, err := v.namespace.GetVersion(ctx, project, path, id)
	if errors.Is(err, errcode.NotFound) {
		return namespace.Entry{}, nil
	}
	return entry, err
}

// findMemberAfter returns the location of path if the namespace refused it with cause because a bundle
// contains it. Otherwise it returns nil and cause.
func (v *View) findMemberAfter(ctx context.Context, project claim.ProjectID, path string, cause error) (*location, error) {
	if !errors.Is(cause, errcode.NotFound) && !errors.Is(cause, errcode.Conflict) && !errors.Is(cause, errcode.CatchingUp) {
		return nil, cause
	}
	found, err := v.findBundle(ctx, project, path, blob.Ref{})
	if found == nil || found.memberPath == "" {
		return nil, cmp.Or(err, cause)
	}
	return found, nil
}

// ReadManifest returns the stored manifest of a bundle, or errcode.Incomplete.
func (v *View) ReadManifest(project claim.ProjectID, info claim.BundleInfo) (bundle.Manifest, error) {
	key := manifestKey{project, info.Manifest}
	if manifest, isCached := v.manifests.Get(key); isCached {
		return manifest, nil
	}
	manifest, err := bundle.ReadManifest(v.content.GetTrees(project).OpenPartialTree, info)
	if err != nil {
		return nil, err
	}
	memberCount := 0
	for _, cachedKey := range slices.Backward(v.manifests.Keys()) {
		cached, _ := v.manifests.Peek(cachedKey)
		if memberCount += len(cached); memberCount > maxCachedMemberCount {
			v.manifests.Remove(cachedKey)
		}
	}
	v.manifests.Add(key, manifest)
	return manifest, nil
}

// fetchManifest returns the manifest of a bundle, and waits for it up to timeout, or fetchTimeout for zero.
func (v *View) fetchManifest(ctx context.Context, project claim.ProjectID, entry namespace.Entry, timeout time.Duration) (bundle.Manifest, error) {
	info := entry.Content.Bundle
	if manifest, err := v.ReadManifest(project, info); !errors.Is(err, errcode.Incomplete) {
		v.cache.RecordBundleRead(project, entry, false)
		return manifest, err
	}
	manifestEntry := entry
	manifestEntry.Content = claim.Content{Root: info.Manifest}
	if _, err := v.fetchVersion(ctx, project, manifestEntry, namespace.OpenOptions{Wait: cmp.Or(timeout, fetchTimeout)}); err != nil {
		return nil, err
	}
	v.cache.RecordBundleRead(project, entry, true)
	return v.ReadManifest(project, info)
}

// fetchVersion returns entry once it is complete, or the previous version if options allow that.
func (v *View) fetchVersion(ctx context.Context, project claim.ProjectID, entry namespace.Entry, options namespace.OpenOptions) (*namespace.File, error) {
	file, err := v.namespace.OpenEntry(ctx, project, entry, options)
	if err != nil {
		return nil, err
	}
	return file, file.Close()
}

// describeMember returns the entry of a member of the bundle owner. It is complete if the bundle is.
func describeMember(owner namespace.Entry, member bundle.Member) namespace.Entry {
	if member.Path == "" {
		return owner
	}
	entry := namespace.Entry{
		Path: slashpath.Join(owner.Path, member.Path), Type: apitype.TypeDirectory, BundlePath: owner.Path, IsComplete: owner.IsComplete || member.IsDirectory,
		Lock: owner.Lock,
	}
	_, entry.Name = slashpath.Split(member.Path)
	identity := owner.Permanode[:]
	if owner.IsConflict {
		identity = append(identity, owner.Claim[:]...) // A conflict copy can share the permanode of the primary version.
	}
	entry.RealName, entry.Permanode = entry.Name, blob.ComputeRef(append(identity, member.Path...))
	if !member.IsDirectory {
		entry.Type, entry.Content, entry.Claim, entry.Author, entry.Timestamp = apitype.TypeFile, member.Content, owner.Claim, owner.Author, owner.Timestamp
		entry.VersionOwner = owner.VersionOwner
	}
	if member.Content.IsSymlink {
		entry.Type = apitype.TypeSymlink
	}
	return entry
}

func requireMember(manifest bundle.Manifest, at *location) (bundle.Member, error) {
	member, isMember := manifest.FindMember(at.memberPath)
	if !isMember {
		return member, newNotFoundError(at)
	}
	return member, nil
}

func newNotFoundError(at *location) error {
	return errcode.NotFound.Errorf("path %.200q does not exist", at.getPath())
}

func newIsDirectoryError(path string) error {
	return errcode.Conflict.Errorf("path %.200q is a directory", path)
}

// FetchManifest returns the manifest of a version of a bundle, and waits for it until ctx ends, at most for fetchTimeout.
func (v *View) FetchManifest(ctx context.Context, project claim.ProjectID, version namespace.Version) (bundle.Manifest, error) {
	return v.fetchManifest(ctx, project, namespace.Entry{
		Type: apitype.TypeFile, Permanode: version.Permanode, Content: version.Content, Claim: version.Claim, Author: version.Author, Timestamp: version.Timestamp,
	}, 0)
}
