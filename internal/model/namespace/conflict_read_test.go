package namespace

import (
	"strconv"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCursorSurvivesTheResolutionOfAnEarlierCopy(t *testing.T) {
	p := newPeer(t, 'a', 10)
	base := getEntryBase(p.putText("cut", "base"))
	for index := range 4 {
		p.putWithBase("cut", strconv.Itoa(index), base)
	}
	page, err := p.ListEntries(p.ctx, p.project, "", ListOptions{Limit: 2})
	testutil.RequireNoError(t, err)
	p.deleteTree(page.Entries[1].Path)
	testutil.RequireEqual(t, []string{getConflictName("cut", "1"), getConflictName("cut", "0")}, p.listNames("", ListOptions{Cursor: page.NextCursor}))
}

func TestFindSearchesADirectoryThatIsAConflictCopy(t *testing.T) {
	a, b := newPair(t, fileMap{"edit/library/x": "good"})
	directory := a.requireEntry("edit/library")
	a.convertLibrary()
	b.putText("edit/library/interview", "late")
	mergePeers(a, b)
	frames := fileMap{}
	for index := range maxWalkedItems {
		frames["frames/"+strconv.Itoa(index)] = "x"
	}
	a.putTree(frames)
	testutil.RequireEqual(t, []string{"edit/" + fold.FormatConflictName("library", directory.Permanode) + "/interview"}, a.findPaths(Query{Name: "interview"}))
}

func TestPreviousVersionIsNotAnotherFile(t *testing.T) {
	a, b := newPair(t, nil)
	b.receiveClaims(a.claims[a.putText("clip", "va").Claim])
	b.putWithBase("clip", "vb", Base{IsNone: true})
	testutil.RequireErrorIs(t, errcode.Incomplete, getError(b.OpenFile(b.ctx, b.project, getConflictName("clip", "va"), OpenOptions{AllowPrevious: true})))
}
