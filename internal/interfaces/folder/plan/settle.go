package plan

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
)

// A file is published once it has not changed for a delay. The delay exceeds the step of the disk's clock,
// so a write after the read always changes the stat signature, and it lets a save in several steps finish.
const (
	minDebounceInterval = 50 * time.Millisecond
	// mediumDebounceInterval also applies to an empty file, which is often about to be written.
	mediumDebounceInterval = 250 * time.Millisecond
	largeDebounceInterval  = time.Second
	coarseDebounceInterval = 2100 * time.Millisecond
	// A file that is open for writing and has its synced size must be unchanged for this many times its delay.
	openFileFactor = 20
	// grownOpenDelay replaces that for a file that has grown, which may be a log or a stalled copy.
	grownOpenDelay = 10 * time.Minute

	// A file that has been growing for less than growthInterval must be unchanged for its size divided by
	// growthDebounceRate, in bytes per second, but for at most maxGrowthDelay. Each version costs a read of all of it.
	growthInterval     = 10 * time.Minute
	growthDebounceRate = 200_000_000
	maxGrowthDelay     = time.Minute

	// CoarseTimeStep is the resolution of FAT's mtimes. They are in local time, and time zones differ by multiples of timeZoneStep.
	CoarseTimeStep   = 2 * time.Second
	timeZoneStep     = 15 * time.Minute
	maxTimeZoneShift = 26 * time.Hour

	maxSmallDebounceSize  = 64 << 10
	maxMediumDebounceSize = 16 << 20
)

// isCoarse reports whether the stat signature may come from a disk whose times have steps of one or two seconds.
func isCoarse(signature localfs.StatSignature) bool {
	return signature.ChangeTime%int64(time.Second) == 0
}

func selectDebounceInterval(signature localfs.StatSignature) time.Duration {
	switch {
	case isCoarse(signature):
		return coarseDebounceInterval
	case signature.Size > maxMediumDebounceSize:
		return largeDebounceInterval
	case signature.Size == 0 || (signature.Size > maxSmallDebounceSize && !localfs.DetectsWriters): // Elsewhere no open file is read.
		return mediumDebounceInterval
	}
	return minDebounceInterval
}

// getRemainingDelay returns the time until the stat signature is delay old. It is zero if the disk's clock is so
// far ahead that the age is unknown.
func getRemainingDelay(now time.Time, signature localfs.StatSignature, delay time.Duration) time.Duration {
	if age := now.Sub(time.Unix(0, signature.ChangeTime)); age.Abs() < delay {
		return delay - age
	}
	return 0
}

// getReadDelay returns the time until a file may be read. A large file whose last change was not a write, but
// a rename for example, is probably complete, so its read overlaps all but minDebounceInterval of its debounce interval.
func getReadDelay(now time.Time, signature localfs.StatSignature) time.Duration {
	if selectDebounceInterval(signature) == largeDebounceInterval && signature.ModTime < signature.ChangeTime {
		return getRemainingDelay(now, signature, minDebounceInterval)
	}
	return GetDebounceInterval(now, signature)
}

// getGrowthDelay returns the time until a file that may be a recording or a log may be read again.
func getGrowthDelay(now, growthTime time.Time, signature, synced localfs.StatSignature) time.Duration {
	isAppended := signature.Kind == localfs.KindFile && signature.Inode == synced.Inode && signature.Size > max(synced.Size, maxMediumDebounceSize)
	if !isAppended || now.Sub(growthTime) > growthInterval {
		return 0
	}
	return getRemainingDelay(now, signature, min(time.Duration(signature.Size/growthDebounceRate)*time.Second, maxGrowthDelay))
}

// GetDebounceInterval returns the time until a file may be published.
func GetDebounceInterval(now time.Time, signature localfs.StatSignature) time.Duration {
	return getRemainingDelay(now, signature, selectDebounceInterval(signature))
}

// allowsWriter reports whether a recorded file may be read although a program has it open for writing.
// One that is shorter than its synced version is a save in progress, however long that has stalled.
func allowsWriter(now time.Time, signature localfs.StatSignature, syncedSize int64) bool {
	delay := openFileFactor * max(selectDebounceInterval(signature), mediumDebounceInterval)
	if signature.Size > syncedSize {
		delay = grownOpenDelay
	}
	return signature.Size >= syncedSize && getRemainingDelay(now, signature, delay) == 0
}

// CanHideWrite reports whether a write at now could leave stat signature as it is.
func CanHideWrite(now time.Time, signature localfs.StatSignature) bool {
	return isCoarse(signature) && now.Sub(time.Unix(0, signature.ModTime)).Abs() < coarseDebounceInterval
}

// getTimeStep returns by how much the disk may round an mtime.
func getTimeStep(signature localfs.StatSignature) time.Duration {
	if isCoarse(signature) || signature.Inode == 0 {
		return CoarseTimeStep
	}
	return 0
}

// HasModTime reports whether a file has modTime, as far as its disk can store that.
func HasModTime(signature localfs.StatSignature, modTime int64) bool {
	return time.Duration(signature.ModTime-modTime).Abs() <= getTimeStep(signature)
}

// MayHaveCopiedModTime is HasModTime for a file that may have been copied through an archive or a disk of lower
// precision, which the trailing zeros of its mtime show.
func MayHaveCopiedModTime(signature localfs.StatSignature, modTime int64) bool {
	step := time.Nanosecond
	for step < time.Second && signature.ModTime%int64(10*step) == 0 {
		step *= 10
	}
	if step == time.Second {
		step = CoarseTimeStep
	}
	return time.Duration(signature.ModTime-modTime).Abs() < step || HasModTime(signature, modTime)
}

// isModTimeChange is false for a copy, and for what a remount in another time zone does to the files of a FAT
// disk: it shifts them by the difference of the zones, and recent ones into the future.
func isModTimeChange(now time.Time, recorded, actual localfs.StatSignature) bool {
	if actual.Inode != recorded.Inode {
		return false
	}
	shift, step := time.Duration(actual.ModTime-recorded.ModTime).Abs(), getTimeStep(actual)
	if step == 0 || shift > maxTimeZoneShift {
		return shift != 0
	}
	return (shift-shift.Round(timeZoneStep)).Abs() > step && actual.ModTime <= now.UnixNano()
}
