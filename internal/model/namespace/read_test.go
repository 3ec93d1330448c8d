package namespace

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) expectText(path string, options OpenOptions, expected string, expectedIsPrevious bool) {
	p.t.Helper()
	actual, isPrevious := p.readText(path, options)
	testutil.RequireEqual(p.t, expected, actual)
	testutil.RequireEqual(p.t, expectedIsPrevious, isPrevious)
}

func (p *testPeer) listNames(path string, options ListOptions) (names []string) {
	for {
		page, err := p.ListEntries(p.ctx, p.project, path, options)
		testutil.RequireErrorIs(p.t, nil, err)
		for _, entry := range page.Entries {
			testutil.RequireEqual(p.t, options.IsDeleted, entry.IsDeleted)
			names = append(names, entry.Name)
		}
		if options.Cursor = page.NextCursor; options.Cursor == "" {
			return names
		}
		testutil.RequireEqual(p.t, options.Limit, len(page.Entries))
	}
}

func TestPagesOfMergedDirectory(t *testing.T) {
	a := newPeer(t, 'a', 0)
	expected := make([]string, 0, 305)
	for index := range 300 {
		expected = append(expected, fmt.Sprintf("%03d", index))
	}
	for writerIndex := range 3 {
		writer := newPeer(t, byte(writerIndex), int64(writerIndex))
		for index := writerIndex; index < 300; index += 3 {
			writer.putText("day/"+expected[index], "v")
		}
		writer.putText("day/x.mov", strconv.Itoa(writerIndex))
		a.receiveSubset(writer, func() bool { return true })
	}
	a.putText("day/x.mov!", "v")
	expected = append(expected, "x.mov", getConflictName("x.mov", "1"), getConflictName("x.mov", "0"), "x.mov!")
	for _, limit := range []int{0, 1, 7, 302, 304} {
		testutil.RequireEqual(t, expected, a.listNames("day", ListOptions{Limit: limit}))
	}
}

func TestManyConcurrentHeads(t *testing.T) {
	a := newPeer(t, 'a', 0)
	base, expected := getEntryBase(a.putText("x", "base")), []string{"x"}
	for index := range 300 {
		a.putWithBase("x", strconv.Itoa(index%150), base)
	}
	for index := 148; index >= 0; index-- {
		expected = append(expected, getConflictName("x", strconv.Itoa(index)))
	}
	testutil.RequireEqual(t, expected, a.listNames("", ListOptions{Limit: 40}))
	a.expectReferenceListing()
}

func FuzzDecodeCursor(f *testing.F) {
	f.Add(position{realName: "x.mov", index: 2}.encodeCursor())
	f.Fuzz(func(t *testing.T, cursor string) {
		if expected, err := decodeCursor(cursor); err == nil {
			actual, err := decodeCursor(expected.encodeCursor())
			testutil.RequireErrorIs(t, nil, err)
			testutil.RequireEqual(t, expected, actual)
		}
	})
}

func TestIncompleteVersion(t *testing.T) {
	a, b := newFilePair(t)
	first := a.requireEntry("cut.mov")
	a.receiveClaims(b.claims[b.putText("cut.mov", "vb").Claim])
	testutil.RequireEqual(t, false, a.requireEntry("cut.mov").IsComplete)
	testutil.RequireErrorIs(t, errcode.Incomplete, getError(a.OpenFile(a.ctx, a.project, "cut.mov", OpenOptions{Wait: time.Millisecond})))
	a.fetchSource = b
	testutil.RequireErrorIs(t, errcode.Incomplete, getError(a.OpenFile(a.ctx, a.project, "cut.mov", OpenOptions{})))
	a.expectText("cut.mov", OpenOptions{AllowPrevious: true}, "v0", true)
	a.expectText("cut.mov", OpenOptions{Version: first.Claim}, "v0", false)
	a.expectText("cut.mov", OpenOptions{Wait: time.Hour, AllowPrevious: true}, "vb", false)
	testutil.RequireErrorIs(t, errcode.NotFound, getError(a.OpenFile(a.ctx, a.project, "cut.mov", OpenOptions{Version: blob.Ref{1}})))
}

func TestPreviousNeverReturnsDeletedFile(t *testing.T) {
	a, b := newFilePair(t)
	b.deleteTree("cut.mov")
	mergePeers(a, b)
	a.receiveClaims(b.claims[b.putText("cut.mov", "vb").Claim])
	testutil.RequireErrorIs(t, errcode.Incomplete, getError(a.OpenFile(a.ctx, a.project, "cut.mov", OpenOptions{AllowPrevious: true})))
	a.isFollower, a.fetchSource = true, b
	a.expectText("cut.mov", OpenOptions{}, "vb", false)
}

func TestCatchingUpServesOnlyOwnNewWrites(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.putText("day/old", "v0")
	a.readyErr = errcode.CatchingUp
	written := a.putText("day/new", "v1")
	testutil.RequireErrorIs(t, nil, getError(a.CreateDirectory(a.ctx, a.project, "empty")))
	a.Namespace = New(a.options) // A restart.
	a.expectText("day/new", OpenOptions{Version: written.Claim}, "v1", false)
	testutil.RequireEqual(t, apitype.TypeDirectory, a.requireEntry("empty").Type)
	for _, actual := range []error{
		getError(a.GetEntry(a.ctx, a.project, "day/old")), getError(a.GetEntry(a.ctx, a.project, "absent")),
		getError(a.ListEntries(a.ctx, a.project, "empty", ListOptions{})), getError(a.ListHistory(a.ctx, a.project, "day/new")),
		getError(a.Delete(a.ctx, a.project, "day/new", DeleteOptions{})), a.tryMove("day/new", "x"), a.Walk(a.ctx, a.project, "", nil),
		a.collectResults(func(batch *Batch) error { return batch.AddDelete(a.ctx, "day/old", DeleteOptions{}) })[0].Err,
	} {
		testutil.RequireErrorIs(t, errcode.CatchingUp, actual)
	}
	a.lossCount++
	a.putText("after-loss", "v2")
	a.expectText("after-loss", OpenOptions{}, "v2", false)
	testutil.RequireErrorIs(t, errcode.CatchingUp, getError(a.GetEntry(a.ctx, a.project, "day/new")))
	a.readyErr = errcode.NotSubscribed
	testutil.RequireErrorIs(t, errcode.NotSubscribed, getError(a.tryPut("x", "v2", Base{})))
}

func (p *testPeer) findPaths(query Query) (paths []string) {
	testutil.RequireErrorIs(p.t, nil, p.Find(p.ctx, p.project, query, func(entry Entry) error {
		paths = append(paths, entry.Path)
		return nil
	}))
	slices.Sort(paths)
	return paths
}

func TestFind(t *testing.T) {
	// The small project is walked, and the large one is searched through the indexes.
	for _, fileCount := range []int{10, 2 * maxWalkedItems} {
		a, b, copyName := newConflictPair(t)
		a.importFiles("card", fileCount, 32)
		a.putFiles(fileMap{"Take.wav": "renamed", "take-deleted.wav": "deleted"})
		a.changeMetadata("Take.wav", MetadataUpdate{AddTags: []string{"select", "sound"}, Attributes: map[string]*string{"scene": new("1")}})
		a.changeMetadata("card", MetadataUpdate{AddTags: []string{"select"}, Attributes: map[string]*string{"scene": new("2")}})
		a.addTags("take-deleted.wav", "select")
		a.addTags("", "select")
		a.deleteTree("take-deleted.wav")
		a.movePath("Take.wav", "card/Take2.wav")
		for _, testCase := range []struct {
			query    Query
			expected []string
		}{
			{Query{Name: "TAKE"}, []string{"card/Take2.wav"}},
			{Query{Name: "clip-[78].*"}, []string{"card/day0/Clip-7.mov", "card/day0/Clip-8.mov"}},
			{Query{Name: "cut"}, []string{copyName, "cut.mov"}},
			{Query{Name: "cut", Path: "card"}, nil},
			{Query{MaxSize: new(int64(10)), Path: "card"}, []string{"card/Take2.wav"}},
			{Query{Tags: []string{"select"}}, []string{"", "card", "card/Take2.wav"}},
			{Query{Text: "SELE", Type: apitype.TypeDirectory, Name: "ca"}, []string{"card"}},
			{Query{Text: "SELE clip-3.mov"}, []string{"card/day0/Clip-3.mov"}},
			{Query{Text: "tâke soun"}, []string{"card/Take2.wav"}},
			{Query{Text: "take2"}, []string{"card/Take2.wav"}},
			{Query{Text: "take absent"}, nil},
			{Query{Tags: []string{"select", "sound"}}, []string{"card/Take2.wav"}},
			{Query{Attributes: map[string]*string{"scene": new("2")}}, []string{"card"}},
			{Query{Attributes: map[string]*string{"scene": nil}, Type: apitype.TypeFile}, []string{"card/Take2.wav"}},
			{Query{Type: apitype.TypeDirectory, Name: "0"}, []string{"card/day0"}},
			{Query{Type: apitype.TypeSymlink}, nil},
			{Query{MinSize: new(int64(3)), MaxSize: new(int64(7))}, []string{"card/Take2.wav"}},
			{Query{ModifiedAfter: time.Unix(3, 0), ModifiedBefore: time.Unix(4, 0)}, []string{"card/day0/Clip-3.mov"}},
			{Query{Name: "clip-3.", ModifiedAfter: time.Unix(-1<<40, 0), ModifiedBefore: time.Unix(1<<40, 0)}, []string{"card/day0/Clip-3.mov"}},
			{Query{Author: b.device}, []string{"cut.mov"}},
		} {
			testutil.RequireEqual(t, testCase.expected, a.findPaths(testCase.query))
		}
	}
}

func TestFindMatchesInheritedWordsAndListsOwnersFirst(t *testing.T) {
	a, _, copyName := newConflictPair(t)
	const marta, clip = "Interviews/Marta Kowal", "Interviews/Marta Kowal/CLIP/C0042.MP4"
	a.putFiles(fileMap{clip: "1", marta + "/CLIP/marta.xml": "2", "Interviews/Jan/C0001.MP4": "3"})
	a.addTags(marta, "harbor")
	a.addTags("", "project")
	a.changeMetadata(clip, MetadataUpdate{Attributes: map[string]*string{"description": new("the Ferry sinking")}})
	below := []string{marta, marta + "/CLIP", clip, marta + "/CLIP/marta.xml"}
	for text, expected := range map[string][]string{
		"interview marta": below, "harbor": below, "ferry": {clip}, "ferry kowal": {clip}, "jan harbor": nil, "project": {""}, "cut": {copyName, "cut.mov"},
	} {
		testutil.RequireEqual(t, expected, a.findPaths(Query{Text: text}))
	}
	testutil.RequireEqual(t, below[2:], a.findPaths(Query{Text: "harbor", Path: marta + "/CLIP"}))

	var ordered []string
	testutil.RequireNoError(t, a.Find(a.ctx, a.project, Query{Text: "marta"}, func(entry Entry) error {
		ordered = append(ordered, entry.Path)
		return nil
	}))
	testutil.RequireEqual(t, []string{marta + "/CLIP", clip}, ordered[2:])
}

func TestUnsupportedContentReplacesThePreviousVersion(t *testing.T) {
	a := newPeer(t, 'a', 10)
	previous := a.putText("x", "v0")
	const requiredField = "\x18\x01"
	operation := claim.Operation{
		Permanode: previous.Permanode, Key: claim.KeyContent, Value: append(previous.Content.Encode(), requiredField...), Supersedes: []blob.Ref{previous.Claim},
	}
	testutil.RequireErrorIs(t, nil, getError(a.CommitLocal(a.ctx, claim.Body{Project: a.project, Operations: []claim.Operation{operation}, IsVersion1: true})))
	testutil.RequireEqual(t, previous, a.requireEntry("x"))
	testutil.RequireErrorIs(t, nil, getError(a.CommitLocal(a.ctx, claim.Body{Project: a.project, Operations: []claim.Operation{operation}})))
	testutil.RequireEqual(t, false, a.requireEntry("x").IsComplete)
	testutil.RequireErrorIs(t, claim.ErrLaterVersion, getError(a.OpenFile(a.ctx, a.project, "x", OpenOptions{})))
	a.expectText("x", OpenOptions{AllowPrevious: true}, "v0", true)
}

func TestFindMatchesABundleAsADirectoryOfItsMembersSize(t *testing.T) {
	a := newPeer(t, 'a', 10)
	a.importFiles("card", 2*maxWalkedItems, 1)
	file := a.putText("x", "v0")
	file.Content.Bundle = claim.BundleInfo{Manifest: file.Content.Root, Size: 5000}
	operation := claim.Operation{Permanode: file.Permanode, Key: claim.KeyContent, Value: file.Content.Encode(), Supersedes: []blob.Ref{file.Claim}}
	testutil.RequireNoError(t, getError(a.CommitLocal(a.ctx, claim.Body{Project: a.project, Operations: []claim.Operation{operation}})))
	testutil.RequireEqual(t, []string{"x"}, a.findPaths(Query{Type: apitype.TypeDirectory, MinSize: new(int64(5000))}))
	testutil.RequireEqual(t, nil, a.findPaths(Query{Type: apitype.TypeFile, Name: "x"}))
}
