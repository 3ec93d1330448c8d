package merger

import (
	"bytes"
	"hash/maphash"
	"io"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/model/mergegraph"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
)

// maxComparedSize bounds the bytes of earlier versions that one save is compared with.
const maxComparedSize = 32 << 20

// DetectStaleSave returns a description of the put of saved on base if base came from another device, and
// saved is nearer, in lines, to an earlier version than to base. Otherwise, and after any error, it returns nil.
func (s *Service) DetectStaleSave(project claim.ProjectID, view *fold.View, base namespace.Base, saved claim.Content) *claim.StaleSave {
	replaced, isFound := view.GetVersion(base.Permanode, base.Claim)
	if !isFound || s.isOwnEdit(replaced) || !isMergeableContent(saved) || saved.Root == replaced.Content().Root ||
		!s.newSelector(view).getPatterns().MatchName(view.GetChild(base.Permanode).Name) {
		return nil
	}
	graph := mergegraph.Load(view, base.Permanode)
	nearest := s.findNearestVersion(project, saved, append([]fold.Head{replaced}, s.sampleVersions(graph.ListEarlierVersions(replaced))...))
	save := &claim.StaleSave{Replaced: replaced.Claim}
	for _, edit := range graph.ListEditsBetween(nearest, replaced) {
		if !s.isOwnEdit(edit) {
			save.AddAuthor(edit.Author)
		}
	}
	if len(save.Authors) == 0 {
		return nil
	}
	return save
}

func (s *Service) isOwnEdit(version fold.Head) bool {
	return version.Author == s.options.Self && !version.IsMerge()
}

// sampleVersions returns the versions that an editor most likely has open: this device's last edit, and of
// the newer ones those whose index is a power of two, or zero. Without such an edit, the oldest version stands for it.
func (s *Service) sampleVersions(versions []fold.Head) (sample []fold.Head) {
	for index, version := range versions {
		if s.isOwnEdit(version) || index == len(versions)-1 {
			return append(sample, version)
		}
		if index&(index-1) == 0 {
			sample = append(sample, version)
		}
	}
	return sample
}

// findNearestVersion returns the first of the versions with the fewest lines that differ from saved. It skips
// the ones that are not on this device, and returns versions[0] if that or saved cannot be read.
func (s *Service) findNearestVersion(project claim.ProjectID, saved claim.Content, versions []fold.Head) fold.Head {
	nearest, minDistance, comparedSize := versions[0], 0, 0
	if len(versions) == 1 {
		return nearest
	}
	reader := s.options.Content.OpenIncompleteTree(project, saved.Root) // No claim references the tree yet.
	defer reader.Close()
	savedData, err := io.ReadAll(reader)
	if err != nil {
		return nearest
	}
	seed := maphash.MakeSeed()
	savedLines := hashLines(seed, savedData)
	for index := 0; index < len(versions) && comparedSize <= maxComparedSize; index++ {
		data, err := s.readContent(project, versions[index].Content())
		if err != nil {
			continue // Without the first version minDistance stays 0.
		}
		comparedSize += len(data)
		if distance := countDifferences(savedLines, hashLines(seed, data)); index == 0 || distance < minDistance {
			nearest, minDistance = versions[index], distance
		}
	}
	return nearest
}

// hashLines returns the sorted hashes of the non-empty lines of data, without their line endings.
func hashLines(seed maphash.Seed, data []byte) (hashes []uint64) {
	for line := range bytes.FieldsFuncSeq(data, func(character rune) bool { return character == '\n' || character == '\r' }) {
		hashes = append(hashes, maphash.Bytes(seed, line))
	}
	slices.Sort(hashes)
	return hashes
}

// countDifferences returns the size of the symmetric difference of two sorted multisets.
func countDifferences(a, b []uint64) (count int) {
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] == b[0]:
			a, b = a[1:], b[1:]
		case a[0] < b[0]:
			a, count = a[1:], count+1
		default:
			b, count = b[1:], count+1
		}
	}
	return count + len(a) + len(b)
}
