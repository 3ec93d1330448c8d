package logpairing

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// isPaired reports whether one claim stored database and sidecar, its log or its journal, or one device did so in an order
// that fits no other version better. It follows their bytes to the claims that first stored them, because a restore or the
// resolution of a conflict repeats a version in a new claim. database has the path of its real name.
func isPaired(mirror *namespace.Mirror, database, sidecar *namespace.Entry) bool {
	history, sidecarHistory := listHistory(mirror, mirror.ListOccupants(database.Path, nil)), listHistory(mirror, []blob.Ref{sidecar.VersionOwner})
	databases, others := partitionVersions(history, database)
	sidecars, _ := partitionVersions(sidecarHistory, sidecar)
	first, isLog := sidecars[len(sidecars)-1], strings.HasSuffix(sidecar.RealName, sqlitefile.SuffixWAL)
	isSuccessor := findSuccessors(history, sidecarHistory, first)
	markLaterVersions(isSuccessor, history, sidecars)
	rivals := slices.DeleteFunc(slices.Clone(others), func(other namespace.Version) bool { return isSuccessor[other.Content.Root] })
	original := databases[len(databases)-1]
	isOrdered := isStoredInOrder(databases[0], first, rivals, isLog) || isStoredInOrder(original, first, rivals, isLog)
	isInOneClaim := slices.ContainsFunc(databases, func(database namespace.Version) bool { return database.Claim == first.Claim })
	return isInOneClaim || (isOrdered && !isSuccessor[database.Content.Root])
}

// listHistory returns the versions and the deletes of permanodes, newest first. It includes pruned versions, whose claims still link files.
func listHistory(mirror *namespace.Mirror, permanodes []blob.Ref) (history []namespace.Version) {
	for _, permanode := range permanodes {
		for head := range mirror.View().ScanHistory(permanode, claim.KeyContent) {
			version := namespace.Version{Claim: head.Claim, Author: head.Author, Timestamp: head.Timestamp, WriteTime: head.WriteTime, IsDeleted: head.Value == nil}
			if !version.IsDeleted {
				version.Content = head.Content()
			}
			history = append(history, version)
		}
	}
	slices.SortFunc(history, func(a, b namespace.Version) int {
		return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), b.Claim.Compare(a.Claim))
	})
	return history
}

// findSuccessors returns the roots of the versions in history that replaced another after sidecar was stored, and whose
// author then deleted it. It does not belong to those, whatever their mtimes are.
func findSuccessors(history, sidecarHistory []namespace.Version, sidecar namespace.Version) map[tree.Root]bool {
	isSuccessor := map[tree.Root]bool{}
	for _, tombstone := range sidecarHistory {
		index := slices.IndexFunc(history, func(version namespace.Version) bool { return version.WriteTime <= tombstone.WriteTime })
		if !tombstone.IsDeleted || index < 0 || history[index].IsDeleted {
			continue
		}
		last := history[index]
		isReplacement := index+1 < len(history) && !history[index+1].IsDeleted && history[index+1].Content.Root != last.Content.Root
		isRepeat := slices.ContainsFunc(history[index+1:], func(earlier namespace.Version) bool { return earlier.Content.Root == last.Content.Root })
		if isReplacement && !isRepeat && last.Author == tombstone.Author && last.Timestamp > sidecar.Timestamp {
			isSuccessor[last.Content.Root] = true
		}
	}
	return isSuccessor
}

// markLaterVersions adds the roots that the author of sidecars, which have equal bytes, first stored after these and after yet
// another version. A log that is uploaded before its database precedes it directly.
func markLaterVersions(isSuccessor map[tree.Root]bool, history, sidecars []namespace.Version) {
	first, isSeen := sidecars[len(sidecars)-1], map[tree.Root]bool{}
	previousTimestamp := int64(math.MinInt64)
	for _, version := range slices.Backward(history) {
		if version.IsDeleted || version.Author != first.Author {
			continue
		}
		followsSidecar := slices.ContainsFunc(sidecars, func(sidecar namespace.Version) bool {
			return previousTimestamp < sidecar.Timestamp && sidecar.Timestamp <= version.Timestamp
		})
		if !isSeen[version.Content.Root] && first.Timestamp <= previousTimestamp && !followsSidecar {
			isSuccessor[version.Content.Root] = true
		}
		isSeen[version.Content.Root], previousTimestamp = true, version.Timestamp
	}
}

// partitionVersions returns the version of entry followed by those of versions that have its bytes, and the others.
func partitionVersions(versions []namespace.Version, entry *namespace.Entry) (equal, others []namespace.Version) {
	equal = append(equal, namespace.Version{Claim: entry.Claim, Author: entry.Author, Timestamp: entry.Timestamp, Content: entry.Content})
	for _, version := range versions {
		if version.Content.Root == entry.Content.Root {
			equal = append(equal, version)
		} else if !version.IsDeleted {
			others = append(others, version)
		}
	}
	return equal, others
}

// isStoredInOrder reports whether one device stored database and sidecar in an order that fits none of others better.
// A log is written after its database, and a journal before it.
func isStoredInOrder(database, sidecar namespace.Version, others []namespace.Version, isLog bool) bool {
	modTime := database.Content.ModTime
	isOrdered := (isLog && sidecar.Content.ModTime >= modTime) || (!isLog && sidecar.Timestamp >= database.Timestamp)
	return isOrdered && sidecar.Author == database.Author && !slices.ContainsFunc(others, func(other namespace.Version) bool {
		return other.Claim == sidecar.Claim || (modTime < other.Content.ModTime && other.Content.ModTime <= sidecar.Content.ModTime) ||
			(database.Timestamp < other.Timestamp && other.Timestamp <= sidecar.Timestamp)
	})
}
