package purge_test

import (
	"testing"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPurgeOfARenamedBundleCoversTheFilesThatItWasConvertedFrom(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/edit/draft.fcpbundle/media/interview.mov", generateClip(1))
	d.ImportBundle("film/edit/draft.fcpbundle", "media/interview.mov", generateClip(1), "timeline", "second")
	d.movePath("film/edit/draft.fcpbundle", "film/withdrawn.fcpbundle")
	d.WriteFile("film/edit/draft.fcpbundle/unrelated.mov", generateClip(2))
	d.deletePath("film/edit/draft.fcpbundle")
	finishPurge(d.purgePath("film/withdrawn.fcpbundle").ID, d)
	requireErased(generateClip(1), d)
	requireStored(generateClip(2), d)
}

func TestPurgeListsEqualMembersOfBundles(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/interview.mov", generateClip(1))
	d.ImportFiles("film/cut.fcpbundle", "interview.mov", generateClip(1), "timeline", "first")
	d.ImportFiles("film/other.fcpbundle", "timeline", "other")
	for purged, expected := range map[string]string{"film/interview.mov": "film/cut.fcpbundle", "film/cut.fcpbundle": "film/interview.mov"} {
		plan, err := d.Purge(t.Context(), apitype.PurgeRequest{Path: purged})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, 1, plan.SameBytesCount)
		testutil.RequireEqual(t, expected, plan.SameBytes[0].Path)
	}
}

func TestPurgeOfAMemberOfAConvertedBundleIsRefused(t *testing.T) {
	_, devices := startMesh(t, 1)
	d := devices[0]
	d.WriteFile("film/cut.fcpbundle/interview.mov", generateClip(1))
	d.ImportBundle("film/cut.fcpbundle", "interview.mov", generateClip(1), "timeline", "second")
	_, err := d.Purge(t.Context(), apitype.PurgeRequest{Path: "film/cut.fcpbundle/interview.mov", Confirm: true})
	testutil.RequireErrorText(t, "only as a whole", err)
}
