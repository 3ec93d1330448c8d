package namespace

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newDiskPeer(b *testing.B) *testPeer {
	p := openPeer(b, 'a', store.Options{Directory: b.TempDir()})
	p.claims = nil
	return p
}

func BenchmarkImport20000Files(b *testing.B) {
	for b.Loop() {
		b.StopTimer()
		p := newDiskPeer(b)
		b.StartTimer()
		testutil.RequireEqual(b, 20_000, p.importFiles("card", 20_000, 4096).ChangedCount)
	}
}

func BenchmarkPutFile(b *testing.B) {
	for _, writerCount := range []int{1, 64} {
		b.Run(fmt.Sprint("writers=", writerCount), func(b *testing.B) {
			p := newDiskPeer(b)
			var group errgroup.Group
			group.SetLimit(writerCount)
			for index := 0; b.Loop(); index++ {
				group.Go(func() error { return getError(p.tryPut(fmt.Sprint("card/day/", index), strconv.Itoa(index), Base{})) })
			}
			testutil.RequireErrorIs(b, nil, group.Wait())
		})
	}
}

func BenchmarkMillionFiles(b *testing.B) {
	p := newDiskPeer(b)
	p.importFiles("card", 1_000_000, 40)
	p.importFiles("stills", 3000, 40)
	p.importFiles("card/day7/stills", 3000, 40)
	for index := range 100 {
		p.addTags(fmt.Sprintf("card/day%d/Clip-%d.mov", 10*index, 10_000*index), "select")
	}
	rankMatches := func(query Query, ranking Ranking) func() int {
		return func() int { return len(p.findRankedPaths(query, ranking, 200)) }
	}
	queries := map[string]struct {
		expectedCount int
		countResults  func() int
	}{
		"conflicts":    {0, func() int { return len(p.collectConflicts()) }},
		"find-name":    {1, func() int { return len(p.findPaths(Query{Name: "123456"})) }},
		"find-pattern": {100, func() int { return len(p.findPaths(Query{Name: "clip-*4321.mov"})) }},
		"find-text":    {1, func() int { return len(p.findPaths(Query{Text: "card clip-123456"})) }},
		"find-size":    {0, func() int { return len(p.findPaths(Query{MinSize: new(int64(41))})) }},
		"find-tag":     {100, func() int { return len(p.findPaths(Query{Tags: []string{"select"}})) }},
		"rank-rare":    {1, rankMatches(Query{Text: "clip-123456"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-mixed":   {200, rankMatches(Query{Text: "clip day123"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-all":     {200, rankMatches(Query{Text: "card clip"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-subtree": {200, rankMatches(Query{Text: "day1"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-large":   {200, rankMatches(Query{Text: "day1 clip"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-nested":  {200, rankMatches(Query{Text: "day7 stills"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-apart":   {0, rankMatches(Query{Text: "day3 stills"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-names":   {0, rankMatches(Query{Text: "clip-3 clip-4"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-absent":  {0, rankMatches(Query{Text: "day3 clip-5000"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-crossed": {0, rankMatches(Query{Text: "day3 clip-4"}, Ranking{Sort: apitype.SortRelevance})},
		"rank-name":    {200, rankMatches(Query{Text: "clip"}, Ranking{Sort: apitype.SortName, IsDescending: true})},
		"rank-mtime":   {200, rankMatches(Query{Text: "mov"}, Ranking{Sort: apitype.SortModTime, IsDescending: true})},
		"list-1000":    {1000, func() int { return len(p.listNames("card/day500", ListOptions{})) }},
		"stat":         {1, func() int { return len(p.requireEntry("card/day500/Clip-500000.mov").Tags) }},
	}
	for _, name := range slices.Sorted(maps.Keys(queries)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				testutil.RequireEqual(b, queries[name].expectedCount, queries[name].countResults())
			}
		})
	}
	b.Run("delete-all", func(b *testing.B) {
		for b.Loop() {
			if b.StopTimer(); getError(p.GetEntry(p.ctx, p.project, "card")) != nil {
				p.restorePath("card", RestoreOptions{})
			}
			b.StartTimer()
			p.deleteTree("card")
		}
		_, err := p.GetEntry(p.ctx, p.project, "card")
		testutil.RequireErrorIs(b, errcode.NotFound, err)
	})
}

// BenchmarkPage reads 100 entries of a directory that 300 peers each created, and of a file with 10,000 heads.
func BenchmarkPage(b *testing.B) {
	p := newDiskPeer(b)
	file := p.putText("heads/x", "v0").Permanode
	bodies := make([]claim.Body, 10_000)
	for index := range bodies {
		added, parent := blob.ComputeRef(fmt.Append(nil, "file", index)), blob.ComputeRef(fmt.Append(nil, index%300))
		value := claim.Content{Root: tree.Root{Ref: added, Size: 1}}.Encode()
		bodies[index] = claim.Body{Project: p.project, Operations: []claim.Operation{
			{Permanode: parent, Key: claim.KeyLocation, Value: claim.Location{Name: "merged"}.Encode()},
			{Permanode: added, Key: claim.KeyLocation, Value: claim.Location{Parent: parent, Name: strconv.Itoa(index)}.Encode()},
			{Permanode: added, Key: claim.KeyContent, Value: value},
			{Permanode: file, Key: claim.KeyContent, Value: value},
		}}
	}
	testutil.RequireErrorIs(b, nil, getError(p.CommitLocal(p.ctx, bodies...)))
	for _, path := range []string{"merged", "heads"} {
		b.Run(path, func(b *testing.B) {
			for b.Loop() {
				page, err := p.ListEntries(p.ctx, p.project, path, ListOptions{Limit: 100})
				testutil.RequireErrorIs(b, nil, err)
				testutil.RequireEqual(b, 100, len(page.Entries))
			}
		})
	}
}

func BenchmarkDeleteAndRestore(b *testing.B) {
	for _, fileCount := range []int{200, 20_000} {
		b.Run(strconv.Itoa(fileCount), func(b *testing.B) {
			p := newPeer(b, 'a', 10)
			p.claims = nil
			p.importFiles("card", fileCount, 32)
			for b.Loop() {
				p.clock += 10
				p.deleteTree("card")
				p.restorePath("card", RestoreOptions{})
			}
		})
	}
}
