package store

import (
	"math"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
)

const (
	maxDefaultReserve = 512 << 20
	minPackSize       = 64 << 10
)

// spacePolicy divides the end of the free space. Received content stops at reserve and local bulk
// content at bulkFloor, which leaves room to compact a pack. Claims and local edits stop at editFloor,
// which leaves room to flush the index. Decisions are never refused, because freeing space needs them.
type spacePolicy struct {
	directory                     *packDirectory
	ballast                       *ballast
	reserve, bulkFloor, editFloor int64
	// packSize is the length after which a pack class starts a new pack.
	packSize int64
	// totalBytes is the size of the file system, or 0.
	totalBytes int64
}

func newSpacePolicy(directory *packDirectory, reserve int64) spacePolicy {
	defaultReserve := int64(maxDefaultReserve)
	usage, err := directory.fs.GetDiskUsage(directory.path)
	if err == nil && usage.TotalBytes > 0 {
		defaultReserve = min(defaultReserve, int64(usage.TotalBytes/16))
	}
	if reserve <= 0 {
		reserve = defaultReserve
	}
	scale := min(reserve, defaultReserve)
	// Half of bulkFloor, but a tiny reserve on a large disk must not produce tiny packs.
	packSize := max(scale/4, defaultReserve/32, minPackSize)
	return spacePolicy{directory: directory, ballast: &ballast{directory: directory}, reserve: reserve, bulkFloor: scale / 2, editFloor: scale / 128, packSize: packSize, totalBytes: int64(min(usage.TotalBytes, math.MaxInt64))}
}

// getFreeBytes costs one statfs call. A file system that reports no usage counts as unlimited.
func (d *packDirectory) getFreeBytes() (freeBytes int64) {
	if d.isReadOnly {
		return 0
	}
	usage, err := d.fs.GetDiskUsage(d.path)
	if isOffline(err) {
		return 0
	}
	defer func() { d.lastFreeBytes.Store(freeBytes) }()
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// getFreeBytes excludes the space of released ballast.
func (p spacePolicy) getFreeBytes() int64 {
	return max(p.directory.getFreeBytes()-p.ballast.missingBytes.Load(), 0)
}

// getFloor returns the free space that must remain after request has stored a record of this kind.
func (p spacePolicy) getFloor(request *WriteRequest, kind Kind) int64 {
	switch {
	case kind == KindDecision, request.UsesBallast:
		return math.MinInt64
	case kind == KindClaim, request.IsLocal && request.PackClass == PackClassSmall:
		return p.editFloor
	case request.IsLocal:
		return p.bulkFloor
	default:
		return p.reserve
	}
}

// FreeBytes returns the free space for content, including one reserve.
func (s *Store) FreeBytes() int64 { return s.getBulkFreeBytes() }

// FitsPeerDirectory is FitsLocalWrite for files in the peer directory. It differs only with added disks.
func (s *Store) FitsPeerDirectory(byteCount int64) bool {
	return s.space.getFreeBytes()-byteCount >= s.space.bulkFloor
}

// ReserveBytes returns the free space below which received content is refused.
func (s *Store) ReserveBytes() int64 { return s.space.reserve }

// HasSpace reports whether byteCount more bytes fit above the free-space reserve.
func (s *Store) HasSpace(byteCount int64) bool {
	return s.FreeBytes()-byteCount >= s.space.reserve
}

// FitsLocalWrite reports whether the store accepts byteCount bytes of local content of any size, which may use half of the reserve.
func (s *Store) FitsLocalWrite(byteCount int64) bool {
	return s.FreeBytes()-byteCount >= s.space.bulkFloor
}

// IsReadOnly reports whether the store was opened with Options.ScratchDirectory.
func (s *Store) IsReadOnly() bool { return s.directory.isReadOnly }

// CheckWritable returns errcode.DiskFull if the store is read-only.
func (s *Store) CheckWritable() error {
	if s.IsReadOnly() {
		return errcode.DiskFull.Errorf("the store in %s is read-only", s.directory.path)
	}
	return nil
}

// classifyError gives the class errcode.DiskFull to the errors of a disk that takes no more data.
func classifyError(err error) error {
	if platform.IsDiskFull(err) || platform.IsReadOnlyDisk(err) {
		return errcode.DiskFull.Errorf("%w", err)
	}
	return err
}
