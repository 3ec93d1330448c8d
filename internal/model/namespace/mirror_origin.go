package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Claims can arrive between a change on a mirroring disk and its publication. The operations of that change
// supersede only the heads that the disk had, so the fold treats the others as concurrent.

const seenHashSize = 8

// Seen is a set of hashes: of the heads besides Entry.Claim that keep a file listed, and of its tags and attributes.
// The concatenation of two values is their union.
type Seen string

func (s Seen) containsHash(hash uint64) bool {
	for ; len(s) >= seenHashSize; s = s[seenHashSize:] {
		if binary.BigEndian.Uint64([]byte(s[:seenHashSize])) == hash {
			return true
		}
	}
	return false
}

// hashHead includes permanode, because one claim can write many files.
func hashHead(permanode, claimRef blob.Ref) uint64 {
	return binary.BigEndian.Uint64(permanode[:]) ^ binary.BigEndian.Uint64(claimRef[:])
}

func (r *resolver) computeSeen(file *item) Seen {
	var hashes []byte
	for _, member := range file.members {
		var heads []fold.Head
		if !member.HasOneHead() || len(file.members) > 1 {
			heads, _ = partitionHeads(r.view.ListContentVersions(member.Permanode), &file.version)
			heads = append(heads, r.view.ListHeads(member.Permanode, claim.KeyMovedContent)...)
		}
		for _, head := range heads {
			if head.Claim != file.head.Claim || len(file.members) > 1 {
				hashes = binary.BigEndian.AppendUint64(hashes, hashHead(member.Permanode, head.Claim))
			}
		}
		if member.HasMetadata() {
			hashes = append(hashes, r.view.EncodeMetadataHashes(member.Permanode)...)
		}
	}
	return Seen(hashes)
}

// MirroredVersion is a MirrorEntry that a mirroring disk has. A directory has only Permanode.
type MirroredVersion struct {
	Permanode, Claim blob.Ref
	Content          claim.Content
	Seen             Seen
}

// Origin is the state of the mirroring disk that a Change was made from.
type Origin struct {
	MirroredVersion
	// Location is where the disk had the entry, and Path is its present path, or empty if the parent is not listed.
	Location claim.Location
	Path     string
	// HasMoved reports that the project lists the entry at another location.
	HasMoved bool
	// IsInConflict reports that the disk had other versions of the file. Survivors are those that the change keeps.
	IsInConflict bool
	Survivors    []MirroredVersion
	// Device is the one with the disk. IsPublished reports whether a claim of Device has published a change of that disk.
	Device      claim.DeviceID
	IsPublished func(claimRef blob.Ref) bool
}

func (o *Origin) isOwnHead(head *fold.Head) bool {
	return head.Author == o.Device && o.IsPublished(head.Claim)
}

// seenMember has the heads of one permanode that a MirroredVersion stands for. They may be superseded.
type seenMember struct {
	permanode       blob.Ref
	contents, moves []fold.Head
	// listed has the heads that gave the version its bytes, primary first: contents, or else some of moves.
	listed []fold.Head
}

// listSeenPermanodes returns the members that the entry of mirrored had. Another file with its bytes is none, even if the disk has published it.
func (r *resolver) listSeenPermanodes(origin *Origin, mirrored MirroredVersion) []blob.Ref {
	permanodes := []blob.Ref{mirrored.Permanode}
	if origin.Path == "" {
		return permanodes
	}
	for _, path := range slices.Compact([]string{origin.Path, trimConflictMarkers(origin.Path)}) {
		for _, permanode := range listPermanodes(r.findAllChildren(path)) {
			// The resolution of a conflict joins permanodes before Seen has them.
			shared, _ := r.view.GetOperation(permanode, claim.KeyContent, mirrored.Claim)
			if permanode != mirrored.Permanode && ((shared.IsRepeat && path == origin.Path) || r.hasSeenOperation(permanode, mirrored.Seen)) {
				permanodes = append(permanodes, permanode)
			}
		}
	}
	slices.SortFunc(permanodes, blob.Ref.Compare)
	return permanodes
}

func (r *resolver) hasSeenOperation(permanode blob.Ref, seen Seen) bool {
	for _, key := range []claim.Key{claim.KeyContent, claim.KeyMovedContent, claim.KeyMerge} {
		for head := range r.view.ScanHistory(permanode, key) {
			if seen.containsHash(hashHead(permanode, head.Claim)) {
				return true
			}
		}
	}
	return false
}

// listSeenMembers returns nothing if the store lacks the claim of mirrored.
func (r *resolver) listSeenMembers(origin *Origin, mirrored MirroredVersion) (members []seenMember) {
	id := getContentID(&fold.Head{Value: mirrored.Content.Encode()})
	hasOtherBytes := func(head fold.Head) bool { return getContentID(&head) != id }
	for _, permanode := range r.listSeenPermanodes(origin, mirrored) {
		isUnrecorded := func(head fold.Head) bool {
			return (head.Claim != mirrored.Claim || permanode != mirrored.Permanode) && !mirrored.Seen.containsHash(hashHead(permanode, head.Claim))
		}
		isUnseen := func(head fold.Head) bool { return isUnrecorded(head) && !origin.isOwnHead(&head) }
		member := seenMember{
			permanode: permanode, contents: excludeHeads(r.view.ListContentVersions(permanode), hasOtherBytes, isUnseen),
			moves: excludeHeads(r.view.ListHeads(permanode, claim.KeyMovedContent), isUnseen),
		}
		if len(member.contents) == 0 && (permanode == mirrored.Permanode || mirrored.Seen != "") {
			history := slices.AppendSeq(slices.Collect(r.view.ScanHistory(permanode, claim.KeyContent)), r.view.ScanHistory(permanode, claim.KeyMerge))
			member.contents = excludeHeads(history, isUnrecorded, hasOtherBytes)
			slices.SortFunc(member.contents, func(a, b fold.Head) int { return b.Compare(&a) })
		}
		if member.listed = member.contents; len(member.listed) == 0 {
			member.listed = excludeHeads(member.moves, hasOtherBytes)
		}
		if len(member.listed) > 0 {
			members = append(members, member)
		}
	}
	return members
}

// excludeHeads returns a copy of heads without those that any of filters accepts.
func excludeHeads(heads []fold.Head, filters ...func(fold.Head) bool) []fold.Head {
	heads = slices.Clone(heads)
	for _, isExcluded := range filters {
		heads = slices.DeleteFunc(heads, isExcluded)
	}
	return heads
}

// listRepeatableMembers is listSeenMembers without the members whose version has left the project's history.
func (r *resolver) listRepeatableMembers(origin *Origin, mirrored MirroredVersion) []seenMember {
	return slices.DeleteFunc(r.listSeenMembers(origin, mirrored), func(member seenMember) bool {
		return r.view.IsVersionPurged(member.permanode, member.listed[0].Claim)
	})
}

// listUnseenLocations returns the claims of the moves of permanode that the disk has not followed.
func (r *resolver) listUnseenLocations(permanode blob.Ref, origin *Origin) []blob.Ref {
	return fold.ListClaims(excludeHeads(r.view.ListHeads(permanode, claim.KeyLocation), func(head fold.Head) bool {
		return r.isOriginLocation(head.Value, origin) || origin.isOwnHead(&head)
	})...)
}

// isOriginLocation accepts any member of a merged parent.
func (r *resolver) isOriginLocation(value []byte, origin *Origin) bool {
	location, err := claim.DecodeLocation(value)
	if err != nil || location.Name != origin.Location.Name {
		return false
	}
	parentPath, _ := r.view.GetPath(location.Parent)
	expectedPath, _ := r.view.GetPath(origin.Location.Parent)
	return parentPath == expectedPath
}
