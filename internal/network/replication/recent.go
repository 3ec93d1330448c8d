package replication

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/recent"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// recentGenerationSize bounds each of the two generations of recentClaims.
const recentGenerationSize = 1 << 15

// recentClaims remembers the claims that were stored last. Every claim arrives from several neighbors,
// and this spares the duplicates an index lookup. The zero value is empty.
type recentClaims struct {
	// prefixes maps the first 8 bytes of a ref to the next 8.
	prefixes recent.Map[uint64, uint64]
}

func splitRefPrefix(ref blob.Ref) (key, value uint64) {
	return binary.LittleEndian.Uint64(ref[:]), binary.LittleEndian.Uint64(ref[8:])
}

func (r *recentClaims) contains(ref blob.Ref) bool {
	key, expected := splitRefPrefix(ref)
	actual, ok := r.prefixes.Get(key)
	return ok && actual == expected
}

func (r *recentClaims) addClaim(ref blob.Ref) {
	key, value := splitRefPrefix(ref)
	r.prefixes.Put(key, value, recentGenerationSize)
}

func (r *recentClaims) dropOlder() { r.prefixes.Rotate() }
