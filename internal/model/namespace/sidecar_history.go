package namespace

import (
	"math"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// This file searches the history for the log or the journal of a version of a database.

// maxTestedLogs bounds the pairings of one search, each of which reads the whole history of the database.
const maxTestedLogs = 8

// sidecarName has the files with the name of a sidecar file beside one location of a database.
type sidecarName struct {
	files []fold.Child
	// arrival and departure are the timestamps of the moves of the database to that location and from it, if it had them.
	arrival, departure int64
}

// listSidecarNames returns the names with suffix that files have had beside the locations of database, last first.
func (r *resolver) listSidecarNames(database *Entry, suffix string) (names []sidecarName) {
	moves := slices.Collect(r.view.ScanHistory(database.VersionOwner, claim.KeyLocation))
	slices.SortFunc(moves, func(a, b fold.Head) int { return compareTimes(&b, &a) })
	addName := func(children []fold.Child, index int) {
		name := sidecarName{arrival: math.MinInt64, departure: math.MaxInt64}
		if index+1 < len(moves) {
			name.arrival = moves[index].Timestamp
		}
		if index > 0 {
			name.departure = moves[index-1].Timestamp
		}
		if _, name.files = partitionChildren(children); len(name.files) > 0 {
			names = append(names, name)
		}
	}
	addName(r.findAllChildren(database.Path+suffix), 0)
	for index, move := range moves {
		if location, err := claim.DecodeLocation(move.Value); err == nil && len(moves) > 1 {
			addName(r.view.LookUpChildren([]blob.Ref{location.Parent}, fold.Listed|fold.Deleted, location.Name+suffix), index)
		}
	}
	return names
}

// findFormerSidecar returns the version with suffix that isPaired accepts and that database had last, or nil.
func (r *resolver) findFormerSidecar(database *Entry, suffix string, isPaired func(revision) bool) *revision {
	sidecars := r.listFormerSidecars(database, suffix)
	if index := slices.IndexFunc(sidecars, isPaired); index >= 0 {
		return &sidecars[index]
	}
	if suffix != sqlitefile.SuffixWAL {
		return nil // The replacement of a journal may be the commit of its transaction.
	}
	return r.findReplacedLog(database, isPaired)
}

// listFormerSidecars returns the versions that had the name of database plus suffix, at its present or a former location,
// when its bytes were replaced or deleted, last first. They are followed by the one that its claim stored.
func (r *resolver) listFormerSidecars(database *Entry, suffix string) (sidecars []revision) {
	names := r.listSidecarNames(database, suffix)
	if len(names) == 0 {
		return nil
	}
	operations := r.view.ListOperations(database.VersionOwner, claim.KeyContent)
	slices.SortFunc(operations, func(a, b fold.Operation) int { return compareTimes(&b.Head, &a.Head) })
	for _, operation := range operations {
		// An earlier restore may have repeated the version and its sidecar file.
		if !slices.ContainsFunc(operation.Supersedes, func(claimRef blob.Ref) bool {
			replaced, _ := r.view.GetVersion(database.VersionOwner, claimRef)
			return replaced.Content() == database.Content
		}) {
			continue
		}
		for _, name := range names {
			// Another database may have taken a former name.
			sidecars = append(sidecars, slices.DeleteFunc(r.listRevisionsAt(name.files, operation.WriteTime-1), func(sidecar revision) bool {
				return sidecar.Timestamp > name.departure
			})...)
		}
	}
	for _, name := range names {
		if stored := r.findRevision(name.files, database.Claim); stored != nil && stored.Timestamp <= name.departure {
			sidecars = append(sidecars, *stored)
		}
	}
	return slices.DeleteFunc(sidecars, r.isPurged)
}

// findReplacedLog returns the last log that isPaired accepts for database, if another version has replaced it. An upload may store
// the next log before the next database, or beside a conflict copy. A delete instead means that the database is whole without it.
func (r *resolver) findReplacedLog(database *Entry, isPaired func(revision) bool) *revision {
	var logs []revision
	isCandidate, isReplaced := map[tree.Root]bool{}, map[blob.Ref]bool{}
	for _, name := range r.listSidecarNames(database, sqlitefile.SuffixWAL) {
		endTimestamp := min(name.departure, r.findNextTimestamp(database))
		for _, file := range name.files {
			for _, operation := range r.view.ListOperations(file.Permanode, claim.KeyContent) {
				if operation.Value == nil {
					continue
				}
				logs = append(logs, revision{Head: operation.Head, owner: file})
				if root := operation.Content().Root; root.Size > 0 && name.arrival <= operation.Timestamp && operation.Timestamp < endTimestamp {
					isCandidate[root] = true
				}
				for _, superseded := range operation.Supersedes {
					isReplaced[superseded] = true
				}
			}
		}
	}
	logs = slices.DeleteFunc(logs, func(log revision) bool { return !isCandidate[log.Content().Root] })
	slices.SortFunc(logs, func(a, b revision) int { return compareTimes(&b.Head, &a.Head) })
	index := slices.IndexFunc(logs[:min(len(logs), maxTestedLogs)], isPaired)
	if index < 0 || !isReplaced[logs[index].Claim] || r.isPurged(logs[index]) {
		return nil
	}
	return &logs[index]
}

// mayLackReplacedLog is false if the listed version database was stored again after log, and so without it. It is also false if no
// other version followed log, whose replacement then belongs to database, as after SQLite has truncated it.
func (r *resolver) mayLackReplacedLog(database *Entry, log *revision) bool {
	hasOtherVersion := false
	for _, owner := range r.findFileOwners(database.Path) {
		heads := slices.DeleteFunc(slices.Collect(r.view.ScanHistory(owner.Permanode, claim.KeyContent)), func(head fold.Head) bool {
			return head.Value == nil || head.IsRepeat || head.Timestamp <= log.Timestamp
		})
		for _, head := range heads {
			if head.Content().Root != database.Content.Root {
				hasOtherVersion = true
			} else if !slices.ContainsFunc(r.listRevisionsAt([]fold.Child{log.owner}, head.WriteTime), func(listed revision) bool { return listed.Claim == log.Claim }) {
				return false
			}
		}
	}
	return hasOtherVersion
}

// findNextTimestamp returns the timestamp at which the bytes of database were first replaced or deleted.
func (r *resolver) findNextTimestamp(database *Entry) int64 {
	heads := slices.Collect(r.view.ScanHistory(database.VersionOwner, claim.KeyContent))
	slices.SortFunc(heads, func(a, b fold.Head) int { return compareTimes(&a, &b) })
	isStored := false
	for _, head := range heads {
		if head.Content().Root == database.Content.Root {
			isStored = true
		} else if isStored {
			return head.Timestamp
		}
	}
	return math.MaxInt64
}
