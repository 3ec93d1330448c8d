package namespace

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestLostMoveToAPathInsideItsEntryCanOnlyBeDiscarded(t *testing.T) {
	a, b := newPair(t, fileMap{"day/cut.mov": "v0", "selects/clip.mov": "v1"})
	a.movePath("day", "selects/day")
	b.movePath("day", "renamed")
	b.movePath("renamed", "winner")
	b.movePath("selects", "winner/selects")
	mergePeers(a, b)
	var conflicts []Conflict
	testutil.RequireNoError(t, a.ListConflicts(a.ctx, a.project, func(conflict Conflict) error {
		conflicts = append(conflicts, conflict)
		return nil
	}))
	testutil.RequireEqual(t, 1, len(conflicts))
	testutil.RequireEqual(t, "winner/selects/day", conflicts[0].OtherPath)
	testutil.RequireEqual(t, []apitype.Resolution{apitype.ResolutionDiscard}, conflicts[0].Resolutions)
	_, err := a.ResolveConflict(a.ctx, a.project, "winner", ResolveOptions{Resolution: apitype.ResolutionDiscard})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, 0, len(a.collectConflicts()))
}
