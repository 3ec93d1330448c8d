// Package saverule decides what a program's file operations mean as saves: which version a save was made from,
// which names are temporary, and when a file or a bundle is complete. Synced folders and the drive share it.
// It reads neither a disk nor a clock.
package saverule

import "time"

// An editor keeps a file in memory, and its next save lacks whatever has arrived since. So a save does not supersede
// a version that no program on this device has read. Its base is the last version that one has read or written.

// NoticeInterval is how long after the arrival of a version a save gets a notice, if reads cannot be observed.
const NoticeInterval = 10 * time.Minute

// Usage is what the programs on this device have done with one version of a file.
type Usage uint8

const (
	// UsageUnknown means that a read may have gone unobserved.
	UsageUnknown Usage = iota
	// UsageNone means that only the peer, an indexer or a truncating open has accessed the version.
	UsageNone
	// UsageLoaded means that a program has read the version, opened it read-only, written it or modified it in place.
	UsageLoaded
)

// SelectLoadedVersion returns the version that a program may still have in memory once replaced, which has usage, gives
// way to an incoming version. earlier is the result for the arrival of replaced. Nil means that there is none.
//
// In doubt the result is the older version, because a merge from too new a base drops changes.
func SelectLoadedVersion[Version any](earlier, replaced *Version, usage Usage) *Version {
	if usage == UsageLoaded || (usage == UsageUnknown && earlier == nil) {
		return replaced
	}
	return earlier
}

// Verdict is the base of a save.
type Verdict uint8

const (
	// VerdictCurrent supersedes the version that the file had.
	VerdictCurrent Verdict = iota
	// VerdictDoubtful supersedes it too, and records a claim.StaleSave.
	VerdictDoubtful
	// VerdictStale has the result of SelectLoadedVersion as its base, so it merges or becomes a conflict.
	VerdictStale
)

// ClassifySave applies to a file for which SelectLoadedVersion has returned a version. usage is that of the
// file's present version before the save began, and age is the time from its arrival to the save.
func ClassifySave(usage Usage, age time.Duration) Verdict {
	switch {
	case usage == UsageNone:
		return VerdictStale
	case usage == UsageUnknown && age < NoticeInterval:
		return VerdictDoubtful
	}
	return VerdictCurrent
}
