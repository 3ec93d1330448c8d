package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxEagerlySavedClaims is the number of lost claims up to which each further one rewrites the file at once.
const maxEagerlySavedClaims = 1024

// ClaimScope identifies the project of a claim. The zero value stands for an unknown one.
type ClaimScope [blob.RefSize]byte

// ErrRebuildRequested is the reason for Failed after AcceptLostClaims, and after the return of a disk with unknown packs.
var ErrRebuildRequested = errors.New("the index must be brought up to date")

// lostClaims records the claims that the store had and lacks, until they return or are accepted as lost. Its file
// is beside the packs, so the record outlasts an index rebuild and the compaction of the damage.
type lostClaims struct {
	directory *packDirectory
	saveMutex sync.Mutex // precedes mutex

	mutex  sync.Mutex
	scopes map[blob.Ref]ClaimScope
	counts map[ClaimScope]int // of scopes
	// ranges holds, by the salt of a small pack, its lost bytes whose claims are unknown.
	ranges map[uint64]byteRange
	// accepted lists the scopes that have accepted ranges and the claims of an unknown scope.
	accepted []ClaimScope
	// additionCount counts the new losses, each of which ends those acceptances.
	additionCount int
	// hasIndexedEffects is set while the owners' tables may have rows that were derived from a lost claim.
	hasIndexedEffects bool
	// rebuildScopes lists the scopes whose acceptance makes the next Open rebuild those tables.
	rebuildScopes []ClaimScope
	isDirty       bool
}

func (l *lostClaims) addClaim(ref blob.Ref, wasIndexed bool) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isListed := l.scopes[ref]; !isListed {
		l.setScopeLocked(ref, ClaimScope{})
		l.accepted = nil
		l.additionCount++
	}
	l.hasIndexedEffects = l.hasIndexedEffects || wasIndexed
	return len(l.scopes)
}

func (l *lostClaims) hasLosses() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.scopes)+len(l.ranges) > 0
}

func (l *lostClaims) setScopeLocked(ref blob.Ref, scope ClaimScope) {
	l.scopes[ref], l.isDirty = scope, true
	l.counts[scope]++
}

func (l *lostClaims) removeClaimLocked(ref blob.Ref) (wasListed bool) {
	scope, wasListed := l.scopes[ref]
	if wasListed {
		delete(l.scopes, ref)
		l.counts[scope]--
		l.isDirty = true
	}
	return wasListed
}

// removeStored forgets the claims that changes have made present.
func (l *lostClaims) removeStored(changes []locationChange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := 0; i < len(changes) && len(l.scopes) > 0; i++ {
		if changes[i].next.satisfies(KindClaim) && l.removeClaimLocked(changes[i].ref) && len(l.scopes)+len(l.rebuildScopes) == 0 {
			l.hasIndexedEffects = false
		}
	}
}

// removeIndexed forgets the claims that returned after the last save.
func (l *lostClaims) removeIndexed(table *locationTable) error {
	refs := slices.Collect(maps.Keys(l.scopes))
	if len(refs) == 0 {
		return nil
	}
	blobScopes, err := table.listScopes()
	for _, scope := range blobScopes {
		keys := buildKeys(scope, refs)
		found, lookupErr := table.findLocations(keys)
		for i, stored := range found {
			l.removeStored([]locationChange{{blobKey: keys[i], next: stored}})
		}
		err = errors.Join(err, lookupErr)
	}
	return err
}

func (l *lostClaims) addRange(pack packName, lost byteRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous, isListed := l.ranges[pack.salt]
	if isListed {
		lost = byteRange{min(lost.start, previous.start), max(lost.end, previous.end)}
	}
	if !isListed || lost != previous {
		l.ranges[pack.salt], l.accepted, l.isDirty = lost, nil, true
		l.additionCount++
	}
}

// removeRange forgets the lost bytes of pack if replayed, in which each record was identified, covers them.
func (l *lostClaims) removeRange(pack packName, replayed byteRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lost, isListed := l.ranges[pack.salt]; isListed && replayed.start <= lost.start && lost.end <= replayed.end {
		delete(l.ranges, pack.salt)
		l.isDirty = true
	}
}

// save makes the changes durable, if there are any. Without a loss there is no file.
func (l *lostClaims) save() (err error) {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	l.mutex.Lock()
	if !l.isDirty || l.directory.isReadOnly {
		l.mutex.Unlock()
		return nil
	}
	data, isEmpty := l.encodeLocked(), len(l.scopes)+len(l.ranges)+len(l.rebuildScopes) == 0
	l.isDirty = false
	l.mutex.Unlock()
	if path := l.directory.joinPath(lostClaimsFileName); !isEmpty {
		err = replaceFile(l.directory.fs, path, data)
	} else if err = l.directory.fs.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
		err = l.directory.sync()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isDirty = l.isDirty || err != nil
	return err
}

// AssignLostClaim records the scope of ref, if that is a lost claim. Until then the claim counts for every scope.
func (s *Store) AssignLostClaim(ref blob.Ref, scope ClaimScope) {
	s.lost.mutex.Lock()
	defer s.lost.mutex.Unlock()
	if s.lost.removeClaimLocked(ref) {
		s.lost.setScopeLocked(ref, scope)
	}
}

// CountLostClaims returns the number of lost claims of scope, and the number of other losses that may include one.
// While either is positive, a blob that no claim refers to may still be needed.
func (s *Store) CountLostClaims(scope ClaimScope) (assignedCount, unassignedCount int) {
	l := s.lost
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.accepted, scope) {
		unassignedCount = l.counts[ClaimScope{}] + len(l.ranges)
	}
	return l.counts[scope], unassignedCount
}

// AcceptLostClaims gives up the lost claims of scopes. The losses of an unknown scope are given up once each of
// allScopes has accepted them. If the owners' tables may still have rows of a claim that is given up, the store fails
// with ErrRebuildRequested, and the next Open rebuilds them. If the disk cannot record that, the claims stay lost.
func (s *Store) AcceptLostClaims(scopes, allScopes []ClaimScope) error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	hadLosses := s.lost.hasLosses()
	needsRebuild, undo := s.lost.accept(scopes, allScopes)
	err := s.space.ballast.retryAfterRelease(s.lost.save)
	if hadLosses && err == nil && !s.IsReadOnly() {
		if err := s.saveAcceptedDamage(); err != nil {
			s.logger.Warn("recording the accepted damage failed; the gap opens again after an index rebuild", "error", err)
		}
	}
	switch {
	case needsRebuild && (err != nil || s.IsReadOnly()):
		undo()
		return classifyError(err)
	case needsRebuild:
		s.requestReopening(ErrRebuildRequested)
	case err != nil:
		s.logger.Warn("recording an accepted loss failed; the gap opens again after a restart", "error", err)
	}
	return nil
}

func (l *lostClaims) accept(scopes, allScopes []ClaimScope) (needsRebuild bool, undo func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousScopes, previousRanges, previousRebuildScopes := maps.Clone(l.scopes), maps.Clone(l.ranges), l.rebuildScopes
	previousAccepted, previousAdditionCount := l.accepted, l.additionCount
	undo = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for ref, scope := range previousScopes {
			l.removeClaimLocked(ref)
			l.setScopeLocked(ref, scope)
		}
		maps.Copy(previousRanges, l.ranges)
		l.ranges, l.accepted, l.rebuildScopes = previousRanges, nil, previousRebuildScopes
		if l.additionCount == previousAdditionCount {
			l.accepted = previousAccepted
		}
	}
	ended := slices.Clone(scopes)
	if l.counts[ClaimScope{}]+len(l.ranges) > 0 {
		l.accepted, l.isDirty = append(l.accepted, scopes...), true
		if !slices.ContainsFunc(allScopes, func(scope ClaimScope) bool { return !slices.Contains(l.accepted, scope) }) {
			clear(l.ranges)
			l.accepted, ended = nil, append(ended, ClaimScope{})
		}
	}
	for ref, scope := range l.scopes {
		if slices.Contains(ended, scope) {
			l.removeClaimLocked(ref)
		}
	}
	if l.hasIndexedEffects && len(l.scopes) < len(previousScopes) {
		l.rebuildScopes = append(l.rebuildScopes, scopes...)
	}
	return len(l.rebuildScopes) > 0, undo
}
