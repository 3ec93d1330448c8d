package store

import "sync"

// shareDivisor is the part of the lendable reserve that one project may use. It is taken of what is left, so further projects
// and restarts, which forget the uses, never exhaust it.
const shareDivisor = 8

// reserveShares lends half of the reserve to the small received files of all projects. One project that has filled
// the disk then uses up only its own share, and the edits of the others still arrive. The zero value is ready for use.
type reserveShares struct {
	mutex sync.Mutex
	// usedBytes has what each project has stored since the free space was last above the reserve.
	usedBytes map[ClaimScope]int64
}

// hasRoom reports whether byteCount more bytes of project fit, above the reserve or in its share.
func (r *reserveShares) hasRoom(project ClaimScope, byteCount, freeBytes, reserve int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasRoomLocked(project, byteCount, freeBytes, reserve)
}

func (r *reserveShares) hasRoomLocked(project ClaimScope, byteCount, freeBytes, reserve int64) bool {
	if freeBytes-byteCount >= reserve {
		return true
	}
	return r.usedBytes[project]+byteCount <= (freeBytes-reserve/2)/shareDivisor
}

// take is hasRoom that also counts the bytes.
func (r *reserveShares) take(project ClaimScope, byteCount, freeBytes, reserve int64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if freeBytes-byteCount >= reserve {
		r.usedBytes = nil
		return true
	}
	if !r.hasRoomLocked(project, byteCount, freeBytes, reserve) {
		return false
	}
	if r.usedBytes == nil {
		r.usedBytes = map[ClaimScope]int64{}
	}
	r.usedBytes[project] += byteCount
	return true
}

// HasSpaceForEdit reports whether a request with MayUseReserve could store byteCount more bytes of project.
func (s *Store) HasSpaceForEdit(project ClaimScope, byteCount int64) bool {
	hasRoom := func(target *packDisk) bool {
		return target.reserveShares.hasRoom(project, byteCount, target.estimateFreeBytes(), target.space.reserve)
	}
	return hasRoom(s.home) && (len(s.disks.listAdded()) == 0 || hasRoom(s.selectBulkDisk(nil, byteCount, nil)))
}
