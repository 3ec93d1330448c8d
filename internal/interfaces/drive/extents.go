package drive

import (
	"slices"
	"sort"
)

// extent is a range of a file's bytes, without end.
type extent struct{ start, end int64 }

// extentSet has ascending extents, of which no two touch.
type extentSet struct {
	extents   []extent
	byteCount int64
}

// findOverlap returns the extents that overlap or touch selected, and the index of the first.
func (s *extentSet) findOverlap(selected extent) (first int, overlap []extent) {
	first = sort.Search(len(s.extents), func(index int) bool { return s.extents[index].end >= selected.start })
	last := sort.Search(len(s.extents), func(index int) bool { return s.extents[index].start > selected.end })
	return first, s.extents[first:last]
}

func (s *extentSet) addExtent(added extent) {
	first, overlap := s.findOverlap(added)
	for _, merged := range overlap {
		added = extent{min(added.start, merged.start), max(added.end, merged.end)}
		s.byteCount -= merged.end - merged.start
	}
	s.byteCount += added.end - added.start
	s.extents = slices.Replace(s.extents, first, first+len(overlap), added)
}

// truncate removes the bytes from size on.
func (s *extentSet) truncate(size int64) {
	for len(s.extents) > 0 {
		last := &s.extents[len(s.extents)-1]
		s.byteCount -= max(0, last.end-max(last.start, size))
		if last.end = min(last.end, size); last.start < size {
			return
		}
		s.extents = s.extents[:len(s.extents)-1]
	}
}

// listWithin returns a copy of the parts of the set that are within selected.
func (s *extentSet) listWithin(selected extent) (parts []extent) {
	_, overlap := s.findOverlap(selected)
	for _, part := range overlap {
		if part = (extent{max(part.start, selected.start), min(part.end, selected.end)}); part.start < part.end {
			parts = append(parts, part)
		}
	}
	return parts
}

// countAbsent returns the number of bytes of selected that the set lacks.
func (s *extentSet) countAbsent(selected extent) int64 {
	byteCount := selected.end - selected.start
	for _, part := range s.listWithin(selected) {
		byteCount -= part.end - part.start
	}
	return byteCount
}
