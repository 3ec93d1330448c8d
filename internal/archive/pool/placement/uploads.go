package placement

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
)

const (
	// The bytes of each set of holders are assigned in slotCount equal slots, which are reassigned in passCount passes.
	slotCount = 1 << slotBits
	slotBits  = 4
	passCount = 6
	// maxHolderSetCount bounds the time of a split. The trees of further sets get no senders.
	maxHolderSetCount = 1024
)

// holderSet has up to three hosts in ascending order, and then zeros.
type holderSet [3]HostKey

func newHolderSet(holders []HostKey) (set holderSet) {
	copy(set[:], slices.Sorted(slices.Values(holders)))
	return set
}

func (s holderSet) listHosts() []HostKey {
	return slices.DeleteFunc(s[:], func(host HostKey) bool { return host == 0 })
}

// Uploads adds up the copies that hosts are about to send to each other. The zero value is ready for use.
type Uploads struct{ byteCounts map[holderSet]int64 }

// AddCopies counts byteCount bytes that any of holders can send.
func (u *Uploads) AddCopies(holders []HostKey, byteCount int64) {
	if len(holders) == 0 || byteCount == 0 {
		return
	}
	if u.byteCounts == nil {
		u.byteCounts = map[holderSet]int64{}
	}
	if set := newHolderSet(holders); u.byteCounts[set] > 0 || len(u.byteCounts) < maxHolderSetCount {
		u.byteCounts[set] += byteCount
	}
}

// Split has the sender of each slot of each set of holders.
type Split map[holderSet]*[slotCount]HostKey

// ComputeSplit assigns the uploads so that the busiest holder has little to send. If receivers took from all holders as
// fast as those deliver, a busy one would also send what an idle one could have sent later. It takes all uplinks for
// equal: announced rates can be wrong by a factor of two, and the fetcher lets a faster holder exceed its share.
func (u *Uploads) ComputeSplit() Split {
	sets := slices.SortedFunc(maps.Keys(u.byteCounts), func(a, b holderSet) int { return slices.Compare(a[:], b[:]) })
	split, loads := Split{}, map[HostKey]int64{}
	for _, set := range sets {
		split[set] = &[slotCount]HostKey{}
	}
	for range passCount {
		for _, set := range sets {
			hosts, senders, slotBytes := set.listHosts(), split[set], u.byteCounts[set]/slotCount
			for index, previous := range senders {
				loads[previous] -= slotBytes
				senders[index] = slices.MinFunc(hosts, func(a, b HostKey) int { return cmp.Compare(loads[a], loads[b]) })
				loads[senders[index]] += slotBytes
			}
		}
	}
	return split
}

// ListSenders returns the hosts that take turns with the parts of a tree, or nil. Each prefix has about their shares.
// treeHash spreads the first parts of different trees.
func (s Split) ListSenders(holders []HostKey, treeHash byte) (senders []HostKey) {
	slots := s[newHolderSet(holders)]
	if slots == nil || len(holders) < 2 {
		return nil
	}
	sorted := slices.Sorted(slices.Values(slots[:]))
	for index := range byte(slotCount) {
		senders = append(senders, sorted[bits.Reverse8(index+treeHash)>>(8-slotBits)])
	}
	return senders
}
