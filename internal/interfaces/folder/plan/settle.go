package plan

import (
	"time"

	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/localfs"
	"github.com/permanode-mesh/pmesh/internal/interfaces/folder/state"
	"github.com/permanode-mesh/pmesh/internal/model/saverule"
)

const (
	// coarseDebounceInterval exceeds the step of a coarse clock, so a write after the read always changes the stat signature.
	coarseDebounceInterval = 2100 * time.Millisecond
	// unwrittenOpenFileDelay lets a program that has opened a file for writing begin to write.
	unwrittenOpenFileDelay = 5 * time.Second

	// CoarseTimeStep is the resolution of FAT's mtimes. They are in local time, and time zones differ by multiples of timeZoneStep.
	CoarseTimeStep   = 2 * time.Second
	timeZoneStep     = 15 * time.Minute
	maxTimeZoneShift = 26 * time.Hour
)

// isCoarse reports whether the stat signature may come from a disk whose times have steps of one or two seconds.
func isCoarse(signature localfs.StatSignature) bool {
	return signature.ChangeTime%int64(time.Second) == 0
}

func selectDebounceInterval(signature localfs.StatSignature) time.Duration {
	if isCoarse(signature) {
		return coarseDebounceInterval
	}
	return saverule.GetSaveDelay(signature.Size, localfs.DetectsWriters)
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
// a rename for example, is probably complete, so its read overlaps all but saverule.MinDelay of its debounce interval.
func getReadDelay(now time.Time, node *Node) time.Duration {
	signature := node.Local.StatSignature
	if selectDebounceInterval(signature) == saverule.LargeDelay && signature.ModTime < signature.ChangeTime {
		return getRemainingDelay(now, signature, saverule.MinDelay)
	}
	return getPublicationDelay(now, node)
}

// getPublicationDelay is GetDebounceInterval for the local file of node.
func getPublicationDelay(now time.Time, node *Node) time.Duration {
	if isIsolatedEdit(node) {
		return getRemainingDelay(now, node.Local.StatSignature, saverule.EditDelay)
	}
	return GetDebounceInterval(now, node.Local.StatSignature)
}

// isIsolatedEdit applies saverule.IsIsolatedEdit to a plain file whose writers can be detected.
func isIsolatedEdit(node *Node) bool {
	if !localfs.DetectsWriters || node.Synced == nil || node.IsRewritten || node.Local.Location != node.GetSyncedLocation() {
		return false
	}
	actual, recorded := node.Local.StatSignature, node.Synced.StatSignature
	isPlainFile := actual.Kind == localfs.KindFile && actual.Signature == 0 && actual.Inode != 0 && !isCoarse(actual)
	return isPlainFile && saverule.IsIsolatedEdit(actual.Size, recorded.Size, time.Duration(actual.ChangeTime-recorded.ChangeTime))
}

// getGrowthDelay returns the time until a file that may be a recording or a log may be read again.
func getGrowthDelay(now, growthTime time.Time, signature, synced localfs.StatSignature) time.Duration {
	if signature.Kind != localfs.KindFile || signature.Inode != synced.Inode || signature.Size <= synced.Size {
		return 0
	}
	return getRemainingDelay(now, signature, saverule.GetGrowthDelay(signature.Size, now.Sub(growthTime)))
}

// getRepeatDelay returns the time until a file may be read whose recorded version is an edit on this disk too.
func getRepeatDelay(now time.Time, signature localfs.StatSignature, record *state.Record) time.Duration {
	recorded := record.StatSignature
	isPatched := signature.Kind == localfs.KindFile && signature.Inode == recorded.Inode && signature.Size == recorded.Size && signature.ModTime != recorded.ModTime
	if !isPatched || record.Ancestry.Base.IsZero() {
		return 0
	}
	return getRemainingDelay(now, recorded, saverule.GetRepeatInterval(signature.Size))
}

// GetDebounceInterval returns the time until a file may be published.
func GetDebounceInterval(now time.Time, signature localfs.StatSignature) time.Duration {
	return getRemainingDelay(now, signature, selectDebounceInterval(signature))
}

// allowsWriter reports whether a recorded file may be read although a program has it open for writing.
// One that has its recorded size and mtime has only been renamed, linked or given other permissions.
func allowsWriter(now time.Time, signature, synced localfs.StatSignature) bool {
	age := now.Sub(time.Unix(0, signature.ChangeTime)).Abs()
	isUnwritten := signature.Inode == synced.Inode && signature.Size == synced.Size && signature.ModTime == synced.ModTime
	return (isUnwritten && age >= unwrittenOpenFileDelay) || saverule.IsOpenFileComplete(signature.Size, synced.Size, age)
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
