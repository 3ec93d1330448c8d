package fold

import (
	"iter"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// nodeRegisterKeys names the registers of a permanode apart from its tags and attributes.
var nodeRegisterKeys = []claim.Key{
	claim.KeyLocation, claim.KeyContent, claim.KeyMovedContent, claim.KeyDirectory, claim.KeyMerge, claim.KeyLock,
	KeyDeletedFrom, KeyDeletedWith, KeyMovedTo,
}

// ScanSupport yields the operations that the present value of permanode rests on. A fold that has their claims
// prefers no superseded value of its registers, whichever other claims it lacks.
//
// Those are the heads, which outrank what they have superseded. A removal outranks nothing, and holds only together with
// the chain of operations that it ends, so a register with a removal yields its whole history.
func (v *View) ScanSupport(permanode blob.Ref) iter.Seq[Head] {
	return func(yield func(Head) bool) {
		for _, key := range append(v.ListMetadataKeys(permanode), nodeRegisterKeys...) {
			if r := v.loadRegister(registerID{permanode: permanode, key: key}); r.hasHeads() && !r.hasRemovals {
				for _, head := range v.ListHeads(permanode, key) {
					if !yield(head) {
						return
					}
				}
				continue
			}
			for operation := range v.ScanHistory(permanode, key) {
				if !yield(operation) {
					return
				}
			}
		}
	}
}
