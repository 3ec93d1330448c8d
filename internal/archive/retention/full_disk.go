package retention

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/model/completeness"
)

// evictionBytesPerVersion is more than the decision and the index rows that the eviction of one version writes.
const evictionBytesPerVersion = 1 << 10

// evictWhileSpaceIsShort evicts the confirmed versions at or below path one page at a time, until the records of all
// of them fit on the disk. It follows the order of the paths, because such files tend to be adjacent in the packs.
func (e *eviction) evictWhileSpaceIsShort(ctx context.Context, path string) (freedBytes int64, err error) {
	s := e.service
	isShort := func() bool { return s.store.FreeBytes() < int64(e.versions.versionCount)*evictionBytesPerVersion }
	if e.versions.versionCount <= versionPageSize || !isShort() {
		return 0, nil
	}
	var page []completeness.Version
	errHasSpace := errors.New("the remaining records fit")
	err = s.walkVersions(ctx, e.project, path, true, func(item fileVersion) error {
		if isConfirmed, err := e.versions.containsVersion(item.Version); !isConfirmed {
			return err
		}
		if page = append(page, item.Version); len(page) < versionPageSize {
			return nil
		}
		pageBytes, err := e.evictPage(ctx, page)
		if freedBytes, page = freedBytes+pageBytes, nil; err == nil && !isShort() {
			return errHasSpace
		}
		return err
	})
	if errors.Is(err, errHasSpace) {
		err = nil
	} else if failure, isPartial := errors.AsType[collectionError](err); isPartial {
		err = failure.error // The decision covers only some of the versions so far.
	}
	return freedBytes, err
}

func (e *eviction) evictPage(ctx context.Context, page []completeness.Version) (freedBytes int64, err error) {
	s := e.service
	versions, err := s.versionSets.newSet()
	if err == nil {
		_, err = versions.addVersions(page...)
	}
	if err == nil {
		err = e.recordAndCollect(ctx, versions)
	}
	if err := errors.Join(err, versions.deleteRows()); err != nil {
		return 0, err
	}
	// The compaction at the end of the eviction reports a lasting failure.
	if freedBytes, _ = s.store.PunchUnused(ctx); freedBytes == 0 {
		freedBytes, _ = s.compactStore(ctx)
	}
	return freedBytes, nil
}
