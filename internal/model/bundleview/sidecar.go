package bundleview

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/bundle"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/model/sqlitefile"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// TreeOpener is the part of the peer's content manager that reads the stored parts of a tree.
type TreeOpener interface {
	OpenPartialTree(root tree.Root) *content.Reader
}

// readStoredHeader returns the leading bytes of value. isKnown is false unless value is a regular file whose start has arrived.
func readStoredHeader(trees TreeOpener, value claim.Content) (header []byte, isKnown bool) {
	if !isRegularFile(value) {
		return nil, false
	}
	reader := trees.OpenPartialTree(value.Root)
	defer reader.Close()
	header, err := io.ReadAll(io.LimitReader(reader, int64(sqlitefile.HeaderSize)))
	return header, err == nil
}

// IsStoredDatabase reports whether value is known to be a SQLite database.
func IsStoredDatabase(trees TreeOpener, value claim.Content) bool {
	if !sqlitefile.IsDatabaseSize(value.Root.Size) {
		return false
	}
	header, _ := readStoredHeader(trees, value)
	return sqlitefile.HasHeader(header)
}

// IsStoredSidecar is sqlitefile.IsSidecar for the stored file value, whose name extends that of sibling. sibling is
// zero if it is absent, and counts as absent until its start has arrived.
func IsStoredSidecar(trees TreeOpener, value, sibling claim.Content) bool {
	header, isKnown := readStoredHeader(trees, value)
	if !sqlitefile.HasSidecarHeader(header) {
		return isKnown && sqlitefile.MayBeSidecar(header) && IsStoredDatabase(trees, sibling)
	}
	siblingHeader, _ := readStoredHeader(trees, sibling)
	return !sibling.IsSymlink && !sibling.IsBundle() && (len(siblingHeader) == 0 || sqlitefile.MayBeDatabase(siblingHeader))
}

// MayBeStoredSidecar is sqlitefile.MayBeWrittenBySQLite for the stored file value, whose name has the suffix of a sidecar file.
func MayBeStoredSidecar(trees TreeOpener, value claim.Content) bool {
	header, isKnown := readStoredHeader(trees, value)
	return isKnown && sqlitefile.MayBeSidecar(header)
}

// MayFormImage reports whether the parts of database and sidecar that have arrived are those of a database and its log or journal.
func MayFormImage(trees TreeOpener, database, sidecar claim.Content) bool {
	return sidecar.Root.Size > 0 && mayStartWith(trees, sidecar, sqlitefile.HasSidecarHeader) &&
		sqlitefile.IsDatabaseSize(database.Root.Size) && mayStartWith(trees, database, sqlitefile.HasHeader)
}

// Pairing tells whether a stored sidecar file belongs to the listed version of its database. SQLite records
// nothing that does, and the sidecar file of another version corrupts the database.
type Pairing uint8

const (
	// PairingOutdated means that it may belong to another version that the path has had.
	PairingOutdated Pairing = iota
	// PairingUnknown means that nothing links the two, and that the path has had no other version.
	PairingUnknown
	// PairingAmbiguous means that it fits the order in which the two were stored, and the mtime of an earlier version fits it better.
	PairingAmbiguous
	// PairingCurrent means that one claim stored both, or that one device did so in an order that fits no other version better.
	PairingCurrent
)

// GetPairing returns the pairing of database and sidecar, which is its log or its journal. It follows their bytes to
// the claims that first stored them, because a restore or the resolution of a conflict repeats a version in a new claim.
func GetPairing(mirror *namespace.Mirror, database, sidecar *namespace.Entry) Pairing {
	history, sidecarHistory := listHistory(mirror, mirror.ListOccupants(database.Path, nil)), listHistory(mirror, []blob.Ref{sidecar.VersionOwner})
	databases, others := partitionVersions(history, database)
	sidecars, _ := partitionVersions(sidecarHistory, sidecar)
	first, isLog := sidecars[len(sidecars)-1], strings.HasSuffix(sidecar.RealName, sqlitefile.SuffixWAL)
	isSuccessor := findSuccessors(history, sidecarHistory, first)
	markLaterVersions(isSuccessor, history, sidecars)
	rivals := slices.DeleteFunc(slices.Clone(others), func(other namespace.Version) bool { return isSuccessor[other.Content.Root] })
	original := databases[len(databases)-1]
	isOrdered := isStoredInOrder(databases[0], first, rivals, isLog) || isStoredInOrder(original, first, rivals, isLog)
	laterRivals := slices.DeleteFunc(rivals, func(other namespace.Version) bool { return other.Timestamp < original.Timestamp })
	switch {
	case slices.ContainsFunc(databases, func(database namespace.Version) bool { return database.Claim == first.Claim }), isOrdered && !isSuccessor[database.Content.Root]:
		return PairingCurrent
	case original.Timestamp < first.Timestamp && isStoredInOrder(original, first, laterRivals, isLog):
		return PairingAmbiguous
	case len(others) > 0:
		return PairingOutdated
	}
	return PairingUnknown
}

// ListPairedConflictCopies returns the conflict copies of a database that are paired with sidecar. Whatever replaces or
// deletes another version of the database must leave sidecar listed for them.
func ListPairedConflictCopies(mirror *namespace.Mirror, sidecar *namespace.Entry) []namespace.Entry {
	return slices.DeleteFunc(listPairedVersions(mirror, sidecar), func(database namespace.Entry) bool { return !database.IsConflict })
}

// listPairedVersions returns the listed versions of a database that are paired with sidecar.
func listPairedVersions(mirror *namespace.Mirror, sidecar *namespace.Entry) (versions []namespace.Entry) {
	parentPath := slashpath.GetParent(sidecar.Path)
	name, _ := sqlitefile.CutSuffix(sidecar.RealName)
	for _, listed := range mirror.ListChildren(parentPath, []string{name}) {
		database := listed.Entry
		if database.Path = slashpath.Join(parentPath, name); GetPairing(mirror, &database, sidecar) == PairingCurrent {
			versions = append(versions, listed.Entry)
		}
	}
	return versions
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

// mayStartWith reports whether value is a regular file whose header isMatch accepts, or has not arrived.
func mayStartWith(trees TreeOpener, value claim.Content, isMatch func(header []byte) bool) bool {
	header, isKnown := readStoredHeader(trees, value)
	return isMatch(header) || (!isKnown && isRegularFile(value))
}

func isRegularFile(value claim.Content) bool {
	return value != claim.Content{} && !value.IsBundle() && !value.IsSymlink
}

// CheckSidecar returns errcode.Conflict if entry is a log or a journal that may belong to another version of the database beside it.
// For another file it is CheckReplacedLog.
func (v *View) CheckSidecar(ctx context.Context, project claim.ProjectID, entry namespace.Entry) error {
	databaseName, hasSuffix := sqlitefile.CutSuffix(entry.RealName)
	if !hasSuffix {
		return v.CheckReplacedLog(project, entry)
	}
	if entry.BundlePath != "" || strings.HasSuffix(entry.Name, sqlitefile.SuffixSharedMemory) {
		return nil
	}
	if !mayStartWith(v.content.GetTrees(project), entry.Content, sqlitefile.HasSidecarHeader) {
		return nil
	}
	return v.namespace.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		for _, database := range mirror.ListChildren(slashpath.GetParent(entry.Path), []string{databaseName}) {
			if entry.IsConflict {
				if v.needsConflictCopy(project, mirror, database.Entry, &entry) {
					return errcode.Conflict.Errorf("file %.200q is part of the database %.200q, but SQLite would not find it under that name; get that database on its own", entry.Path, database.Path)
				}
			} else if !database.IsConflict && sqlitefile.IsDatabaseSize(database.Content.Root.Size) && mayStartWith(v.content.GetTrees(project), database.Content, sqlitefile.HasHeader) &&
				slices.Contains([]Pairing{PairingOutdated, PairingAmbiguous}, GetPairing(mirror, &database.Entry, &entry)) {
				if copies := ListPairedConflictCopies(mirror, &entry); len(copies) > 0 {
					return errcode.Conflict.Errorf("file %.200q belongs to another version of its database, the conflict copy %.200q; get that on its own, or resolve the conflict", entry.Path, copies[0].Path)
				}
				return errcode.Conflict.Errorf("file %.200q may belong to another version of its database, which SQLite would corrupt with it; delete it, or read it on its own", entry.Path)
			}
		}
		return mirror.Err()
	})
}

// needsConflictCopy reports whether a read of the listed version database selects sidecar among the files with its real name.
func (v *View) needsConflictCopy(project claim.ProjectID, mirror *namespace.Mirror, database namespace.Entry, sidecar *namespace.Entry) bool {
	database.Path = slashpath.Join(slashpath.GetParent(database.Path), database.RealName)
	selected := mirror.FindListedSidecar(&database, strings.TrimPrefix(sidecar.RealName, database.RealName), v.newPairingTest(project))
	return selected != nil && selected.Path == sidecar.Path
}

// MatchSidecar tells whether sidecar is the log or the journal of the version database.
func (v *View) MatchSidecar(ctx context.Context, project claim.ProjectID, database, sidecar namespace.Entry) (match namespace.SidecarMatch, err error) {
	if !MayFormImage(v.content.GetTrees(project), database.Content, sidecar.Content) {
		return namespace.SidecarUnrelated, nil
	}
	err = v.namespace.ReadMirror(ctx, project, func(mirror *namespace.Mirror) error {
		switch {
		case GetPairing(mirror, &database, &sidecar) != PairingCurrent:
		case IsStoredDatabase(v.content.GetTrees(project), database.Content) && IsStoredSidecar(v.content.GetTrees(project), sidecar.Content, database.Content):
			match = namespace.SidecarCertain
		default:
			match = namespace.SidecarPossible
		}
		return mirror.Err()
	})
	return match, err
}

// removeOutdatedSidecars removes from draft the sidecar files of each database of previous that it replaces. A log
// that is not older than a newer database may have been uploaded just before it, and stays.
func removeOutdatedSidecars(trees TreeOpener, previous bundle.Manifest, draft bundle.Draft) {
	for _, sidecar := range previous {
		databasePath, hasSuffix := sqlitefile.CutSuffix(sidecar.Path)
		if !hasSuffix || draft[sidecar.Path] != sidecar {
			continue
		}
		replaced, _ := previous.FindMember(databasePath)
		database, isPresent := draft[databasePath]
		isLaterLog := strings.HasSuffix(sidecar.Path, sqlitefile.SuffixWAL) && replaced.Content.ModTime < database.Content.ModTime && database.Content.ModTime <= sidecar.Content.ModTime
		if isPresent && database.Content.Root != replaced.Content.Root && !isLaterLog && IsStoredDatabase(trees, replaced.Content) && IsStoredSidecar(trees, sidecar.Content, replaced.Content) {
			delete(draft, sidecar.Path)
		}
	}
}
