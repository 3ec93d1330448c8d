package fold

import (
	"sync/atomic"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// permanodeFilter is a set with false positives and without removal. It is safe for concurrent use.
type permanodeFilter [256]atomic.Uint64

func (f *permanodeFilter) add(permanode blob.Ref) { f[permanode[0]].Or(1 << (permanode[1] % 64)) }

func (f *permanodeFilter) mayContain(permanode blob.Ref) bool {
	return f[permanode[0]].Load()&(1<<(permanode[1]%64)) != 0
}

// MayHaveBecomeContended is false if no change since New has left permanode with several content heads. It reads no row.
func (f *Fold) MayHaveBecomeContended(permanode blob.Ref) bool {
	return f.contended.mayContain(permanode)
}
