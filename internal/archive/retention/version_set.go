package retention

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const versionPageSize = 4096

// versionSet is a temporary set of versions, ordered by tree. It is in the index, so that the memory of a
// command does not grow with the number of files. Concurrent reads are safe.
type versionSet struct {
	index  *pebble.DB
	prefix []byte
	// versionCount includes the versions that were removed again.
	versionCount int
}

// versionSetFactory numbers the sets of one process.
type versionSetFactory struct {
	index    *pebble.DB
	setCount atomic.Uint64
	// deleteStaleSets removes those that an earlier process has left.
	deleteStaleSets func() error
}

func newVersionSetFactory(index *pebble.DB) *versionSetFactory {
	return &versionSetFactory{index: index, deleteStaleSets: sync.OnceValue(func() error { return indexrow.DeletePrefix(index, []byte{tableVersionSets}) })}
}

func (f *versionSetFactory) newSet() (*versionSet, error) {
	return &versionSet{index: f.index, prefix: slices.Clip(binary.BigEndian.AppendUint64([]byte{tableVersionSets}, f.setCount.Add(1)))}, f.deleteStaleSets()
}

func (s *versionSet) encodeKey(version completeness.Version) []byte {
	return append(append(tree.AppendRoot(s.prefix, version.Root), version.Permanode[:]...), version.Claim[:]...)
}

func (s *versionSet) openIterator() (*pebble.Iterator, error) {
	return s.index.NewIter(&pebble.IterOptions{LowerBound: s.prefix, UpperBound: codec.ComputeUpperBound(s.prefix), UseL6Filters: true})
}

// addVersions returns those of versions that are new. It is fastest if the trees' refs ascend.
func (s *versionSet) addVersions(versions ...completeness.Version) (added []completeness.Version, err error) {
	iterator, err := s.openIterator()
	if err != nil {
		return nil, err
	}
	batch := s.index.NewBatch()
	defer batch.Close()
	isAdded := make(map[completeness.Version]bool, len(versions))
	for _, version := range versions {
		if key := s.encodeKey(version); !isAdded[version] && !iterator.SeekPrefixGE(key) {
			isAdded[version], added = true, append(added, version)
			err = errors.Join(err, iterator.Error(), batch.Set(key, version.Author[:], nil))
		}
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return nil, err
	}
	s.versionCount += len(added)
	return added, batch.Commit(pebble.NoSync)
}

func (s *versionSet) isEmpty() (bool, error) {
	hasRows, err := indexrow.Exists(s.index, s.prefix)
	return !hasRows, err
}

func (s *versionSet) removeVersions(versions []completeness.Version) (err error) {
	for _, version := range versions {
		err = errors.Join(err, s.index.Delete(s.encodeKey(version), pebble.NoSync))
	}
	return err
}

func (s *versionSet) containsVersion(version completeness.Version) (bool, error) {
	_, isPresent, err := indexrow.Read(s.index, s.encodeKey(version))
	return isPresent, err
}

func (s *versionSet) containsRoot(root tree.Root) (bool, error) {
	return indexrow.Exists(s.index, tree.AppendRoot(s.prefix, root))
}

// visitPages visits the versions in ascending order. No iterator is open during visit.
func (s *versionSet) visitPages(visit func([]completeness.Version) error) error {
	for from := s.prefix; ; {
		iterator, err := s.openIterator()
		if err != nil {
			return err
		}
		var page []completeness.Version
		for isValid := iterator.SeekGE(from); isValid && len(page) < versionPageSize; isValid = iterator.Next() {
			decoder := codec.NewDecoder(iterator.Key()[len(s.prefix):])
			page = append(page, completeness.Version{
				Root: tree.ReadRoot(decoder), Permanode: decoder.ReadRef(), Claim: decoder.ReadRef(), Author: claim.DeviceID(iterator.Value()),
			})
		}
		if err := iterator.Close(); err != nil || len(page) == 0 {
			return err
		}
		from = append(s.encodeKey(page[len(page)-1]), 0)
		if err := visit(page); err != nil {
			return err
		}
	}
}

// deleteRows uses a range tombstone only for a large set, because each one slows all reads of the memtable.
func (s *versionSet) deleteRows() error {
	if s.versionCount > versionPageSize {
		return indexrow.DeletePrefix(s.index, s.prefix)
	}
	return s.visitPages(s.removeVersions)
}

// listRoots returns the trees of versions without consecutive repetitions.
func listRoots(versions []completeness.Version) []tree.Root {
	roots := make([]tree.Root, len(versions))
	for index, version := range versions {
		roots[index] = version.Root
	}
	return slices.Compact(roots)
}
