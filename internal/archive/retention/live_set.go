package retention

import (
	"hash/maphash"
	"iter"
	"sync"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

const (
	liveSetBitsPerBlob = 32
	liveSetProbeCount  = 6
	minLiveSetBits     = 1 << 20
	maxLiveSetBits     = 1 << 29 // 64 MiB
)

// liveSet is a Bloom filter of the blobs that a collection must keep. A false positive keeps an unused
// blob until a later run, which has another seed. It implements content.Observer.
type liveSet struct {
	// removalMutex is held from the last check of a blob until its removal is committed.
	removalMutex sync.RWMutex

	mutex sync.Mutex
	seed  maphash.Seed
	words []uint64

	queueMutex sync.Mutex
	// queue holds trees that gained a reference in the indexer, which cannot walk them.
	queue []tree.Root
}

func newLiveSet(blobCount int64) *liveSet {
	bitCount := min(max(blobCount*liveSetBitsPerBlob, minLiveSetBits), maxLiveSetBits)
	return &liveSet{seed: maphash.MakeSeed(), words: make([]uint64, bitCount/64)}
}

// listProbes yields the word and the bit mask of each of ref's probes.
func (s *liveSet) listProbes(ref blob.Ref) iter.Seq2[*uint64, uint64] {
	return func(yield func(*uint64, uint64) bool) {
		hash := maphash.Bytes(s.seed, ref[:])
		step := hash>>32 | 1
		for range liveSetProbeCount {
			if hash += step; !yield(&s.words[hash/64%uint64(len(s.words))], 1<<(hash%64)) {
				return
			}
		}
	}
}

func (s *liveSet) AddBlob(ref blob.Ref) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for word, mask := range s.listProbes(ref) {
		*word |= mask
	}
}

func (s *liveSet) QueueTree(root tree.Root) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.queue = append(s.queue, root)
}

func (s *liveSet) takeTrees() (roots []tree.Root) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	roots, s.queue = s.queue, nil
	return roots
}

func (s *liveSet) AddBlobBeforeRead(ref blob.Ref) {
	s.removalMutex.RLock()
	defer s.removalMutex.RUnlock()
	s.AddBlob(ref)
}

// deriveAbsenceKey returns the element that says that the node ref was unreadable when it was marked.
func deriveAbsenceKey(ref blob.Ref) blob.Ref {
	ref[0] ^= 0xff
	return ref
}

// QueueArrivedNode queues a stored node if it was absent when it was marked, which left its descendants unmarked.
func (s *liveSet) QueueArrivedNode(node tree.Root) {
	if !s.mayContain(deriveAbsenceKey(node.Ref)) {
		return
	}
	s.removalMutex.RLock()
	defer s.removalMutex.RUnlock()
	s.QueueTree(node)
}

func (s *liveSet) mayContain(ref blob.Ref) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for word, mask := range s.listProbes(ref) {
		if *word&mask == 0 {
			return false
		}
	}
	return true
}
