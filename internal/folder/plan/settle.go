package plan

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/folder/localfs"
)

// A file is published once it has not changed for a delay. The delay exceeds the step of the disk's clock,
// so a write after the read always changes the stamp, and it lets a save in several steps finish.
const (
	minSettleDelay = 50 * time.Millisecond
	// mediumSettleDelay also applies to an empty file, which is often about to be written.
	mediumSettleDelay = 250 * time.Millisecond
	largeSettleDelay  = time.Second
	coarseSettleDelay = 2100 * time.Millisecond
	// A file that is open for writing and has its synced size must be unchanged for this many times its delay.
	openFileFactor = 20
	// grownOpenDelay replaces that for a file that has grown, which may be a log or a stalled copy.
	grownOpenDelay = 10 * time.Minute

	// A file that has been growing for less than growthInterval must be unchanged for its size divided by
	// growthSettleRate, in bytes per second, but for at most maxGrowthDelay. Each version costs a read of all of it.
	growthInterval   = 10 * time.Minute
	growthSettleRate = 200_000_000
	maxGrowthDelay   = time.Minute

	// CoarseTimeStep is the resolution of FAT's mtimes. They are in local time, and time zones differ by multiples of timeZoneStep.
	CoarseTimeStep   = 2 * time.Second
	timeZoneStep     = 15 * time.Minute
	maxTimeZoneShift = 26 * time.Hour

	maxSmallSettleSize  = 64 << 10
	maxMediumSettleSize = 16 << 20
)

// isCoarse reports whether the stamp may come from a disk whose times have steps of one or two seconds.
func isCoarse(stamp localfs.Stamp) bool { return stamp.ChangeTime%int64(time.Second) == 0 }

func selectSettleDelay(stamp localfs.Stamp) time.Duration {
	switch {
	case isCoarse(stamp):
		return coarseSettleDelay
	case stamp.Size > maxMediumSettleSize:
		return largeSettleDelay
	case stamp.Size == 0 || (stamp.Size > maxSmallSettleSize && !localfs.DetectsWriters): // Elsewhere no open file is read.
		return mediumSettleDelay
	}
	return minSettleDelay
}

// getRemainingDelay returns the time until the stamp is delay old. It is zero if the disk's clock is so
// far ahead that the age is unknown.
func getRemainingDelay(now time.Time, stamp localfs.Stamp, delay time.Duration) time.Duration {
	if age := now.Sub(time.Unix(0, stamp.ChangeTime)); age.Abs() < delay {
		return delay - age
	}
	return 0
}

// getReadDelay returns the time until a file may be read. A large file whose last change was not a write, but
// a rename for example, is probably complete, so its read overlaps all but minSettleDelay of its settle delay.
func getReadDelay(now time.Time, stamp localfs.Stamp) time.Duration {
	if selectSettleDelay(stamp) == largeSettleDelay && stamp.ModTime < stamp.ChangeTime {
		return getRemainingDelay(now, stamp, minSettleDelay)
	}
	return GetSettleDelay(now, stamp)
}

// getGrowthDelay returns the time until a file that may be a recording or a log may be read again.
func getGrowthDelay(now, growthTime time.Time, stamp, synced localfs.Stamp) time.Duration {
	isAppended := stamp.Kind == localfs.KindFile && stamp.Inode == synced.Inode && stamp.Size > max(synced.Size, maxMediumSettleSize)
	if !isAppended || now.Sub(growthTime) > growthInterval {
		return 0
	}
	return getRemainingDelay(now, stamp, min(time.Duration(stamp.Size/growthSettleRate)*time.Second, maxGrowthDelay))
}

// GetSettleDelay returns the time until a file may be published.
func GetSettleDelay(now time.Time, stamp localfs.Stamp) time.Duration {
	return getRemainingDelay(now, stamp, selectSettleDelay(stamp))
}

// allowsWriter reports whether a recorded file may be read although a program has it open for writing.
// One that is shorter than its synced version is a save in progress, however long that has stalled.
func allowsWriter(now time.Time, stamp localfs.Stamp, syncedSize int64) bool {
	delay := openFileFactor * max(selectSettleDelay(stamp), mediumSettleDelay)
	if stamp.Size > syncedSize {
		delay = grownOpenDelay
	}
	return stamp.Size >= syncedSize && getRemainingDelay(now, stamp, delay) == 0
}

// CanHideWrite reports whether a write at now could leave stamp as it is.
func CanHideWrite(now time.Time, stamp localfs.Stamp) bool {
	return isCoarse(stamp) && now.Sub(time.Unix(0, stamp.ModTime)).Abs() < coarseSettleDelay
}

// getTimeStep returns by how much the disk may round an mtime.
func getTimeStep(stamp localfs.Stamp) time.Duration {
	if isCoarse(stamp) || stamp.Inode == 0 {
		return CoarseTimeStep
	}
	return 0
}

// HasModTime reports whether a file has modTime, as far as its disk can store that.
func HasModTime(stamp localfs.Stamp, modTime int64) bool {
	return time.Duration(stamp.ModTime-modTime).Abs() <= getTimeStep(stamp)
}

// isModTimeChange is false for a copy, and for what a remount in another time zone does to the files of a FAT
// disk: it shifts them by the difference of the zones, and recent ones into the future.
func isModTimeChange(now time.Time, recorded, actual localfs.Stamp) bool {
	if actual.Inode != recorded.Inode {
		return false
	}
	shift, step := time.Duration(actual.ModTime-recorded.ModTime).Abs(), getTimeStep(actual)
	if step == 0 || shift > maxTimeZoneShift {
		return shift != 0
	}
	return (shift-shift.Round(timeZoneStep)).Abs() > step && actual.ModTime <= now.UnixNano()
}
