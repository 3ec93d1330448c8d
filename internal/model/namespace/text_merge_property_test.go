package namespace

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// documentSimulation runs random commands on one document. Each value of a line is a character that is written once.
type documentSimulation struct {
	random    *rand.Rand
	peers     []*testPeer
	lastValue rune
	// released has the values that a command removed from a version that its author saw.
	released string
	// removed has, for the claim of each version, the values that it or the versions that it was made from removed.
	removed map[blob.Ref]string
}

const firstEditValue = '一'

func newDocumentSimulation(t *testing.T, seed uint64) *documentSimulation {
	s := &documentSimulation{random: rand.New(rand.NewPCG(seed, 1)), lastValue: firstEditValue - 1, removed: map[blob.Ref]string{}}
	for index := range 4 {
		s.peers = append(s.peers, newPeer(t, byte(index), 0))
	}
	s.peers[0].putText(documentPath, formatDocument("abcdefgh"))
	mergePeers(s.peers...)
	return s
}

func (s *documentSimulation) getRemoved(p *testPeer, entry Entry) (values string) {
	if !p.isMergeRecord(entry) {
		return s.removed[entry.Claim]
	}
	for _, input := range p.claims[entry.Claim].Operations[0].Repeats {
		values += subtractValues(s.removed[input], values)
	}
	return values
}

func (p *testPeer) isMergeRecord(entry Entry) bool {
	return p.claims[entry.Claim].Operations[0].Key == claim.KeyMerge
}

func subtractValues(values, excluded string) string {
	return string(slices.DeleteFunc([]rune(values), func(value rune) bool { return strings.ContainsRune(excluded, value) }))
}

// runStep lets a random peer receive some claims, merge or run a command. With hasOwnLines, the only command is an edit of a line that no other peer edits.
func (s *documentSimulation) runStep(hasOwnLines bool) {
	peerIndex := s.random.IntN(len(s.peers))
	p := s.peers[peerIndex]
	p.clock += s.random.Int64N(100)
	documents, entries := p.listDocuments()
	switch choice := s.random.IntN(20); {
	case choice < 7:
		isPartial := s.random.IntN(2) == 0 && !hasOwnLines
		p.receiveSubset(s.peers[s.random.IntN(len(s.peers))], func() bool { return !isPartial || s.random.IntN(3) > 0 })
		if hasOwnLines || s.random.IntN(2) == 0 {
			p.mergeDocuments()
		}
	case choice < 10 || len(entries) == 0:
		p.mergeDocuments()
	case choice < 18 || hasOwnLines:
		values, line := []rune(documents[0]), s.random.IntN(8)
		if hasOwnLines {
			line = 2*peerIndex + line%2
		}
		s.lastValue++
		replaced := string(values[line])
		values[line], s.released = s.lastValue, s.released+replaced
		s.removed[p.putText(documentPath, formatDocument(string(values))).Claim] = s.getRemoved(p, entries[0]) + replaced
	case len(entries) > 1:
		kept, earlierClaims := s.random.IntN(2), maps.Clone(p.claims)
		written, err := p.ResolveConflict(p.ctx, p.project, entries[1].Path, ResolveOptions{Resolution: []apitype.Resolution{apitype.ResolutionDiscard, apitype.ResolutionKeep}[kept]})
		testutil.RequireNoError(p.t, err)
		discarded := subtractValues(documents[1-kept], documents[kept]+s.recordRetainedInputs(p, earlierClaims, written))
		s.removed[written], s.released = s.getRemoved(p, entries[kept])+discarded, s.released+discarded
	case s.random.IntN(4) == 0:
		p.deleteTree(documentPath)
		s.released += documents[0]
	}
	s.checkNothingIsUndone(p)
}

// recordRetainedInputs returns the texts of the inputs of a merge that resolution has retained. They still remove what they removed.
func (s *documentSimulation) recordRetainedInputs(p *testPeer, earlierClaims map[blob.Ref]*claim.Claim, resolution blob.Ref) (texts string) {
	for ref, written := range p.claims {
		if operation := written.Operations[0]; earlierClaims[ref] == nil && ref != resolution && operation.Key == claim.KeyContent {
			text, err := p.ReadVersion(fold.Head{Value: operation.Value})
			testutil.RequireNoError(p.t, err)
			s.removed[ref], texts = s.removed[operation.Repeats[0]], texts+string(text)
		}
	}
	return texts
}

// checkNothingIsUndone requires that no listed merge has a superseded input, or a value that an input had removed.
func (s *documentSimulation) checkNothingIsUndone(p *testPeer) {
	documents, entries := p.listDocuments()
	for index, entry := range entries {
		if removed := s.getRemoved(p, entry); strings.ContainsAny(documents[index], removed) {
			p.t.Fatalf("the version %q has one of the removed values %q", documents[index], removed)
		}
		for _, other := range p.claims {
			if p.isMergeRecord(entry) && slices.ContainsFunc(other.Operations[0].Supersedes, func(ref blob.Ref) bool { return slices.Contains(p.claims[entry.Claim].Operations[0].Repeats, ref) }) {
				p.t.Fatalf("the merge %q is listed although claim %s supersedes an input", documents[index], other.Ref)
			}
		}
	}
}

// converge delivers all claims and lets all peers merge at once. It requires equal listings, and that nothing is left to merge.
func (s *documentSimulation) converge(t *testing.T) []string {
	mergePeers(s.peers...)
	for _, p := range s.peers {
		p.mergeDocuments()
	}
	mergePeers(s.peers...)
	documents, expected := s.peers[0].listDocuments()
	claimCount := len(s.peers[0].claims)
	for _, p := range s.peers {
		p.mergeDocuments()
		_, actual := p.listDocuments()
		testutil.RequireEqual(t, claimCount, len(p.claims))
		testutil.RequireEqual(t, expected, actual)
	}
	s.peers[0].expectReferenceListing()
	s.checkNothingIsUndone(s.peers[0])
	for value := firstEditValue; value <= s.lastValue; value++ {
		if !strings.ContainsRune(s.released+strings.Join(documents, ""), value) {
			t.Fatalf("no command removed the value %q, but it is in none of %q", value, documents)
		}
	}
	return documents
}

func TestRandomEditsAndMergesLoseAndUndoNothing(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newDocumentSimulation(t, seed)
			for range 3 {
				for range 25 {
					s.runStep(false)
				}
				s.converge(t)
			}
		})
	}
}

func TestRandomEditsOfOwnLinesGiveOneFile(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newDocumentSimulation(t, seed)
			for range 80 {
				s.runStep(true)
			}
			testutil.RequireEqual(t, 1, len(s.converge(t)))
		})
	}
}
