package unit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A bundle on the disk is read as a change of its synced version, without which the members that this folder ignores
// would be deleted, and a refreshed Git index would be an edit. The store can lose that version at any time, as by
// an eviction. The cache directory therefore has a copy of its baseline, and of that of the last read.
const (
	// baselinesSuffix names the directory with the baselines of one bundle. Each has the encoding of a cache.
	baselinesSuffix = ".baselines"
	// baselineTimeout is how long a read waits for a baseline that only other devices may have.
	baselineTimeout = 30 * time.Second
)

// Availability tells whether the absent content of a version can be fetched.
type Availability uint8

const (
	// AvailabilityFetchable means that other devices are meant to have it.
	AvailabilityFetchable Availability = iota
	// AvailabilityErased means that a prune or a purge covers the version.
	AvailabilityErased
	// AvailabilityLost means that neither this device nor its neighbors have the claim of the version.
	AvailabilityLost
)

// baseline is what a read needs to know of a version.
type baseline struct {
	manifest bundle.Manifest
	// indexDigests has the bundle.ComputeGitIndexDigest of each Git index, by path.
	indexDigests map[string]uint64
}

// editKey identifies the change from one version to another.
type editKey struct{ previous, current tree.Root }

// IsConcurrent reports whether current, which a read has returned, may lack a part of previous that nobody has
// removed or overwritten on this disk. It must then be published as a concurrent version.
func (h *Handler) IsConcurrent(previous, current claim.Content) bool {
	_, isConcurrent := h.concurrentEdits.Load(editKey{previous.Root, current.Root})
	return isConcurrent
}

// buildBaseline also returns the roots of the Git indexes that the store lacks.
func (h *Handler) buildBaseline(bundleName string, manifest bundle.Manifest) (built baseline, absent []tree.Root) {
	built = baseline{manifest: manifest, indexDigests: map[string]uint64{}}
	for _, member := range manifest {
		if root := member.Content.Root; root.Size == 0 || root.Size > bundle.MaxGitIndexSize || !bundle.MayBeGitIndex(bundleName, member.Path) {
			continue
		}
		index := h.readGitIndex(member.Content.Root)
		if built.indexDigests[member.Path] = bundle.ComputeGitIndexDigest(index); index == nil {
			absent = append(absent, member.Content.Root)
		}
	}
	return built, absent
}

func getBaselinePath(cachePath string, value claim.Content) string {
	return filepath.Join(cachePath+baselinesSuffix, fmt.Sprintf("%x", value.Root.Ref[:]))
}

// loadBaseline returns the baseline of value, or else the trees that it needs.
func (h *Handler) loadBaseline(cachePath, bundleName string, value claim.Content) (loaded baseline, absent []tree.Root, err error) {
	manifest, err := bundle.ReadManifest(h.trees.OpenPartialTree, value.Bundle)
	if loaded, absent = h.buildBaseline(bundleName, manifest); err == nil && len(absent) == 0 {
		return loaded, nil, nil
	}
	members := readCache(getBaselinePath(cachePath, value))
	if members == nil && errors.Is(err, errcode.Incomplete) {
		return loaded, []tree.Root{value.Bundle.Manifest}, nil
	} else if members == nil {
		return loaded, absent, err
	}
	draft := make(bundle.Draft, len(members))
	for memberPath, member := range members {
		if draft[memberPath] = (bundle.Member{Path: memberPath, Content: member.content}); member.signature.IsDirectory() {
			draft[memberPath] = bundle.Member{Path: memberPath, IsDirectory: true}
		} else if member.signature.Signature != 0 {
			loaded.indexDigests[memberPath] = member.signature.Signature
		}
	}
	loaded.manifest = draft.BuildManifest()
	return loaded, nil, nil
}

// saveBaseline saves the baseline of value, and removes all others but that of known. One that is lost is fetched.
func saveBaseline(cachePath string, value claim.Content, saved baseline, known claim.Content) {
	members := make(cache, len(saved.manifest))
	for _, member := range saved.manifest {
		encoded := cachedMember{signature: localfs.StatSignature{Signature: saved.indexDigests[member.Path]}, content: member.Content}
		if member.IsDirectory {
			encoded.signature.Kind, encoded.content.Root = localfs.KindDirectory, tree.GetEmptyRoot()
		}
		members[member.Path] = encoded
	}
	directory, savedPath, data := cachePath+baselinesSuffix, getBaselinePath(cachePath, value), members.encode()
	// An intact copy is not rewritten, because it may be the only one.
	if existing, _ := os.ReadFile(savedPath); !hasValidChecksum(existing) && os.MkdirAll(directory, 0o700) == nil {
		_ = os.WriteFile(savedPath, data, 0o600)
	}
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if otherPath := filepath.Join(directory, file.Name()); otherPath != savedPath && otherPath != getBaselinePath(cachePath, known) {
			_ = os.Remove(otherPath)
		}
	}
}

func hasValidChecksum(data []byte) bool {
	_, isValid := cutChecksum(data)
	return isValid
}

// getAvailability returns that of candidate, which is the known or the remote value.
func (r *bundleRead) getAvailability(candidate claim.Content) (Availability, error) {
	if r.at.Record == nil || candidate != r.at.Record.Content {
		return AvailabilityFetchable, nil
	}
	return r.options.GetAvailability(r.at.Record.Version)
}

// isWaitingForBaseline starts the timeout for the baseline of value, and reports whether it is still running.
func (h *Handler) isWaitingForBaseline(value claim.Content) bool {
	deadline, _ := h.fetchDeadlines.LoadOrStore(value.Root, time.Now().Add(baselineTimeout))
	return time.Now().Before(deadline.(time.Time))
}

// requestTrees returns the error with which the read is repeated until roots, which subject describes, have arrived.
func (r *bundleRead) requestTrees(roots []tree.Root, subject string) error {
	const minReadDuration, durationPerEntry = 20 * time.Millisecond, 20 * time.Microsecond
	r.options.RequestTrees(roots)
	return slowCheckError{inUseError("waiting for another device to send " + subject), minReadDuration + time.Duration(len(r.entries))*durationPerEntry}
}
