package saverule

import "time"

// Each delay counts from the last change. A bundle takes those of its members as one file, and is published only if
// no member has changed during the read. A database is published as the image of its last commit, also while it is open.
const (
	// MinDelay lets a save in several steps finish, such as a rename to a backup and the next write of the name.
	MinDelay = 50 * time.Millisecond
	// EditDelay applies in place of MinDelay to the save that IsIsolatedEdit describes.
	EditDelay = 15 * time.Millisecond
	// MediumDelay applies to an empty file, which is often about to be written.
	MediumDelay = 250 * time.Millisecond
	// LargeDelay applies to a file above MaxMediumSize.
	LargeDelay = time.Second
	// AbsenceDelay lets a move or a save by delete and create finish, and gathers the deletes of one command.
	AbsenceDelay = 200 * time.Millisecond
	// OpenFileDelay applies to a file that stays open for writing. It may be a log, or a rewrite that has stalled.
	OpenFileDelay = 10 * time.Minute

	// MaxMediumSize is the size of the largest file that is published without LargeDelay.
	MaxMediumSize = 16 << 20
	maxEditSize   = 1 << 20
	maxSmallSize  = 64 << 10
)

// GetSaveDelay returns how long a closed file of size bytes must be unchanged. detectsWriters is false where an
// open file may pass for a closed one.
func GetSaveDelay(size int64, detectsWriters bool) time.Duration {
	switch {
	case size > MaxMediumSize:
		return LargeDelay
	case size == 0 || (size > maxSmallSize && !detectsWriters):
		return MediumDelay
	}
	return MinDelay
}

// IsIsolatedEdit reports whether one change of a closed file, publishedAge after its last published one, is probably a whole
// save. A rewrite in several steps starts with a shorter file, and a series of appends changes it again and again.
func IsIsolatedEdit(size, publishedSize int64, publishedAge time.Duration) bool {
	const maxLossDivisor = 8
	return size > 0 && size >= publishedSize-publishedSize/maxLossDivisor && size <= maxEditSize && publishedAge >= 2*MinDelay
}

// IsOpenFileComplete reports whether a file that is open for writing, and has been unchanged for age, is published.
// One that is shorter than its publishedSize is a save in progress, and so is one that was never published.
func IsOpenFileComplete(size, publishedSize int64, age time.Duration) bool {
	return size >= publishedSize && age >= OpenFileDelay
}

// GetRemovalDelay returns how long a bundle that has lost members must be unchanged, so that no half of a recursive
// delete is published. The removal of one large file can take seconds.
func GetRemovalDelay(hasWrittenMembers bool) time.Duration {
	if hasWrittenMembers {
		return MediumDelay
	}
	return 3 * time.Second
}

// GetGrowthDelay returns how long a file that has been growing in place for growthAge must be unchanged, because
// each version costs a read of all its size bytes.
func GetGrowthDelay(size int64, growthAge time.Duration) time.Duration {
	const bytesPerSecond, maxDelay, maxGrowthAge = 200_000_000, time.Minute, 10 * time.Minute
	if size <= MaxMediumSize || growthAge > maxGrowthAge {
		return 0
	}
	return min(time.Duration(size/bytesPerSecond)*time.Second, maxDelay)
}

// GetRepeatInterval returns the least time between two versions of a file that keeps being modified in place, because
// each costs its author a read, and each folder a write, of all its size bytes.
func GetRepeatInterval(size int64) time.Duration {
	const bytesPerSecond, maxInterval = 10_000_000, time.Minute
	if size <= MaxMediumSize {
		return 0
	}
	return min(time.Duration(size/bytesPerSecond)*time.Second, maxInterval)
}
