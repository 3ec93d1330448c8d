// Package foldtest has a reference fold for tests. It recomputes everything from the claim set, and
// shares no code with the incremental fold.
package foldtest

import (
	"cmp"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Head is a value that no operation supersedes.
type Head struct {
	Level claim.LockLevel
	Rank  claim.Rank
	Claim blob.Ref
	Value []byte
	// Repeats has the inputs of a merge record.
	Repeats []blob.Ref
}

func compareHeads(a, b Head) int {
	return cmp.Or(cmp.Compare(a.Level, b.Level), a.Rank.Compare(b.Rank), a.Claim.Compare(b.Claim))
}

// State maps a permanode and a key to the heads of that register, primary first.
type State map[blob.Ref]map[claim.Key][]Head

// FoldClaims returns the state of a set of claims whose operations are all valid.
func FoldClaims(claims map[blob.Ref]*claim.Claim) State {
	type operationID struct {
		permanode, claim blob.Ref
		key              claim.Key
	}
	isSuperseded := map[operationID]bool{}
	for _, c := range claims {
		for _, operation := range c.Operations {
			for _, ref := range operation.Supersedes {
				isSuperseded[operationID{operation.Permanode, ref, operation.Key}] = true
			}
		}
	}
	state := State{}
	for _, c := range claims {
		for _, operation := range c.Operations {
			if operation.Value != nil && !isSuperseded[operationID{operation.Permanode, c.Ref, operation.Key}] {
				state.addHead(operation, Head{Rank: *cmp.Or(operation.Rank, new(c.Rank())), Claim: c.Ref, Value: operation.Value, Repeats: operation.Repeats})
			}
		}
	}
	return state
}

func (s State) addHead(operation claim.Operation, head Head) {
	if s[operation.Permanode] == nil {
		s[operation.Permanode] = map[claim.Key][]Head{}
	}
	if operation.Key.HasContentValue() {
		head.Level = claim.GetLockLevel(head.Value)
	}
	registers := s[operation.Permanode]
	registers[operation.Key] = append(registers[operation.Key], head)
	slices.SortFunc(registers[operation.Key], func(a, b Head) int { return compareHeads(b, a) })
}

// ListVersions returns the listed versions of a file.
func (s State) ListVersions(permanode blob.Ref) []Head {
	if moved := s[permanode][claim.KeyMovedContent]; len(s[permanode][claim.KeyContent]) == 0 && len(moved) > 0 {
		return moved[:1]
	}
	versions, records := slices.Clone(s[permanode][claim.KeyContent]), slices.Clone(s[permanode][claim.KeyMerge])
	slices.SortFunc(records, func(a, b Head) int { return cmp.Or(len(b.Repeats)-len(a.Repeats), a.Claim.Compare(b.Claim)) })
	var applied []Head
	for _, record := range records {
		isInput := func(head Head) bool { return slices.Contains(record.Repeats, head.Claim) }
		others := slices.DeleteFunc(slices.Clone(versions), isInput)
		if len(versions)-len(others) != len(record.Repeats) {
			continue
		}
		if greatest := versions[slices.IndexFunc(versions, isInput)]; greatest.Rank == record.Rank && greatest.Level == record.Level {
			versions, applied = others, append(applied, record)
		}
	}
	return slices.SortedFunc(slices.Values(append(versions, applied...)), func(a, b Head) int { return compareHeads(b, a) })
}

func (s State) getClaimedLocation(permanode blob.Ref) (claim.Location, bool) {
	heads := s[permanode][claim.KeyLocation]
	if len(heads) == 0 {
		return claim.Location{Name: "recovered"}, false
	}
	location, err := claim.DecodeLocation(heads[0].Value)
	return location, err == nil
}

// IsCycleRoot reports whether permanode is the member of a cycle that was moved last.
func (s State) IsCycleRoot(permanode blob.Ref) bool {
	var chain []blob.Ref
	next := permanode
	for !slices.Contains(chain, next) {
		location, ok := s.getClaimedLocation(next)
		if !ok {
			return false
		}
		chain, next = append(chain, next), location.Parent
	}
	return next == permanode && permanode == slices.MaxFunc(chain, func(a, b blob.Ref) int {
		return cmp.Or(compareHeads(s[a][claim.KeyLocation][0], s[b][claim.KeyLocation][0]), a.Compare(b))
	})
}

// ResolveLocations returns the location of every permanode that exists or has a descendant that does.
func (s State) ResolveLocations() map[blob.Ref]claim.Location {
	locations := map[blob.Ref]claim.Location{}
	for permanode, registers := range s {
		if len(s.ListVersions(permanode))+len(registers[claim.KeyDirectory]) == 0 {
			continue
		}
		for !permanode.IsZero() && locations[permanode].Name == "" {
			location, ok := s.getClaimedLocation(permanode)
			if !ok || s.IsCycleRoot(permanode) {
				location = claim.Location{Name: deriveName(location.Name, permanode)}
			}
			locations[permanode], permanode = location, location.Parent
		}
	}
	return locations
}

func deriveName(name string, ref blob.Ref) string {
	index := strings.LastIndex(name, ".")
	if index < 0 || strings.Trim(name[:index], ".") == "" {
		index = len(name)
	}
	return name[:index] + ".conflict-" + ref.String()[:12] + name[index:]
}
