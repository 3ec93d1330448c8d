// Package bloom has an in-memory Bloom filter in which a key has all of its bits in one word.
package bloom

import "sync/atomic"

// MaxKeysPerWord is the load at which about one absent key in eight passes a filter.
const MaxKeysPerWord = 14

// Filter is a set of uniformly distributed hashes, with false positives. It needs at least one word, and is
// safe for concurrent use.
type Filter []atomic.Uint64

func (f Filter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	return &f[(hash>>32)*uint64(len(f))>>32], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// Add adds hash, and reports whether that changed the filter.
func (f Filter) Add(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return word.Or(mask)&mask != mask
}

// MayContain is false only for a hash that was never added.
func (f Filter) MayContain(hash uint64) bool {
	word, mask := f.locateBits(hash)
	return word.Load()&mask == mask
}
