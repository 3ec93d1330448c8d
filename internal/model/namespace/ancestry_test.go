package namespace

import (
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// expectAncestry checks the operation that wrote the listed version of path.
func (p *testPeer) expectAncestry(path string, expectedRepeats []blob.Ref, expectedSupersedes ...blob.Ref) {
	p.t.Helper()
	operations := p.claims[p.requireEntry(path).Claim].Operations
	operation := operations[slices.IndexFunc(operations, func(next claim.Operation) bool { return next.Key == claim.KeyContent })]
	testutil.RequireEqual(p.t, expectedRepeats, operation.ListRepeated())
	testutil.RequireEqual(p.t, slices.SortedFunc(slices.Values(expectedSupersedes), blob.Ref.Compare), slices.SortedFunc(slices.Values(operation.Supersedes), blob.Ref.Compare))
}

func TestPutNamesABaseThatIsNoLongerAHead(t *testing.T) {
	a, b := newFilePair(t)
	base := a.requireEntry("cut.mov")
	a.putText("cut.mov", "v1")
	a.putWithBase("cut.mov", "v2", getEntryBase(base))
	a.expectAncestry("cut.mov", nil, base.Claim)

	mover := newPeer(t, 'c', 30)
	mergePeers(b, mover)
	b.deleteTree("cut.mov")
	mover.movePath("cut.mov", "moved.mov")
	mergePeers(b, mover)
	b.putText("moved.mov", "v3")
	b.expectAncestry("moved.mov", nil, base.Claim)
}

func TestResolutionRepeatsTheKeptVersionAndSupersedesBoth(t *testing.T) {
	for index, resolution := range []apitype.Resolution{apitype.ResolutionDiscard, apitype.ResolutionKeep} {
		a, _, copyName := newConflictPair(t)
		sides := []blob.Ref{a.requireEntry("cut.mov").Claim, a.requireEntry(copyName).Claim}
		a.resolvePath(copyName, resolution)
		a.expectAncestry("cut.mov", sides[index:index+1], sides...)
	}
}

func TestRestoreIsAnEditAndRevertIsARepeat(t *testing.T) {
	a, b := newFilePair(t)
	second := a.putText("cut.mov", "v1").Claim
	a.restorePath("cut.mov", RestoreOptions{})
	a.expectAncestry("cut.mov", nil, second)
	restored := a.requireEntry("cut.mov").Claim
	mergePeers(a, b)
	reverted := b.putText("cut.mov", "bad").Claim
	mergePeers(a, b)
	a.revertDevice(b)
	a.expectAncestry("cut.mov", []blob.Ref{restored}, restored, reverted)
}
