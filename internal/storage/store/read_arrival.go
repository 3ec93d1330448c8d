package store

import (
	"slices"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxSkippedBytes is about how many bytes a read copies in the time of a system call.
const maxSkippedBytes = 8 << 10

// ReadByArrival calls visit with each of refs that Read would return, in the order in which the blobs
// were stored, until visit returns false. The data is valid only during the call.
func (s *Store) ReadByArrival(refs []blob.Ref, visit func(ref blob.Ref, data []byte) bool) error {
	if err := s.operations.begin(); err != nil {
		return err
	}
	defer s.operations.end()
	found, err := s.findLocations(refs)
	if err != nil {
		return err
	}
	for order := sortByPosition(found); len(order) > 0; {
		count := countNearbyRecords(found, order)
		if !s.visitNearbyRecords(refs, found, order[:count], visit) {
			break
		}
		order = order[count:]
	}
	return nil
}

// sortByPosition returns the indexes of the present locations in pack order.
func sortByPosition(found []location) []int {
	order := make([]int, 0, len(found))
	for i, stored := range found {
		if stored.isPresent() {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(left, right int) int { return found[left].compare(found[right].position) })
	return order
}

// isNear reports whether next, which follows l, is worth including in a read of l.
func (l location) isNear(next location) bool {
	return next.pack == l.pack && next.offset <= l.getEnd()+maxSkippedBytes
}

// countNearbyRecords returns the length of the longest prefix of order that is worth reading sequentially.
func countNearbyRecords(found []location, order []int) int {
	for count := 1; count < len(order); count++ {
		if !found[order[count-1]].isNear(found[order[count]]) {
			return count
		}
	}
	return len(order)
}

// visitNearbyRecords returns false if visit did.
func (s *Store) visitNearbyRecords(refs []blob.Ref, found []location, order []int, visit func(blob.Ref, []byte) bool) bool {
	last := found[order[len(order)-1]]
	row, isReadable := s.locations.getPack(last.pack)
	window := packWindow{file: packReader{s.handles, row.name}, end: last.getEnd()}
	defer window.release()
	for _, i := range order {
		var data []byte
		var err error
		if isReadable {
			data, err = window.peek(found[i].getPayloadOffset(), found[i].size)
			isReadable = err == nil
		}
		if isReadable && found[i].encoding == encodingPlain && blob.ComputeRef(data[:found[i].size]) == refs[i] {
			data = slices.Clip(data[:found[i].size])
		} else {
			data, err = s.AppendBlob(nil, refs[i]) // decompresses, follows a move, or reports the damage
		}
		if err == nil && !visit(refs[i], data) {
			return false
		}
	}
	return true
}
