package namespace

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) collectLog(query LogQuery, limit int) (records []LogRecord) {
	testutil.RequireNoError(p.t, p.ReadLog(p.ctx, p.project, query, func(record LogRecord) error {
		if records = append(records, record); len(records) == limit {
			return fs.SkipAll
		}
		return nil
	}))
	return records
}

// Depending on its size, a subtree's log comes from either search of logScan, or from one after the other.
func TestLogOfASubtreeIsTheFilteredLogOfTheProject(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	peers := []*testPeer{newPeer(t, 'a', 10), newPeer(t, 'b', 10), newPeer(t, 'c', -10)}
	var paths []string
	for index := range 12 {
		paths = append(paths, fmt.Sprint("d", index%3), fmt.Sprintf("d%d/e%d", index%3, index%2), fmt.Sprintf("d%d/e%d/f%d", index%3, index%2, index))
	}
	for step := range 400 {
		p, index := peers[random.IntN(len(peers))], random.IntN(len(paths))
		p.clock += random.Int64N(3)
		// A command on an absent path fails and writes nothing.
		switch random.IntN(12) {
		case 0:
			_, _ = p.Delete(p.ctx, p.project, paths[index], DeleteOptions{IsRecursive: true})
		case 1:
			_ = p.tryMove(paths[index], paths[(index+3)%len(paths)])
		case 2, 3:
			_, _ = p.UpdateMetadata(p.ctx, p.project, paths[index], MetadataUpdate{AddTags: []string{fmt.Sprint(step)}})
		case 4:
			mergePeers(peers...)
		default:
			p.putText(paths[index-index%3+2], fmt.Sprint(step))
		}
	}
	mergePeers(peers...)
	all := peers[0].collectLog(LogQuery{}, 0)
	if len(all) < 300 || !slices.IsSortedFunc(all, func(a, b LogRecord) int { return a.Position.Compare(b.Position) }) {
		t.Fatalf("expected at least 300 ordered records, actual %v", all)
	}
	for index, first := range all {
		query := LogQuery{Path: first.Path, Start: &first.Position}
		if index%2 == 0 {
			query.Authors = []claim.DeviceID{first.Author}
		}
		expected := slices.DeleteFunc(slices.Clone(all[index:]), func(record LogRecord) bool {
			isFromSubtree := record.FromPath != "" && slashpath.Contains(query.Path, slashpath.GetParent(record.FromPath))
			return (!slashpath.Contains(query.Path, record.Path) && !isFromSubtree) || (query.Authors != nil && record.Author != first.Author)
		})
		testutil.RequireEqual(t, expected, peers[index%len(peers)].collectLog(query, 0))
	}
}

func TestLogOfADirectoryHasTheMovesOutOfIt(t *testing.T) {
	_, p := newDirectoryPair(t)
	p.movePath("audio/a.wav", "video/a.wav")
	for p.clock = 21; p.clock < 40; p.clock++ {
		p.putText("other", fmt.Sprint(p.clock))
	}
	testutil.RequireEqual(t, "audio/a.wav", p.collectLog(LogQuery{Path: "audio"}, 1)[0].FromPath)
}

// BenchmarkLog reads 100 changes among a million claims, which add 1,000 files to each of 1,000 directories in turn.
func BenchmarkLog(b *testing.B) {
	p := newDiskPeer(b)
	for day := range 1000 {
		p.clock = int64(day * 1000)
		path := fmt.Sprintf("month%d/day%d", day/25, day)
		testutil.RequireNoError(b, getError(p.CreateDirectory(p.ctx, p.project, path)))
		parent, bodies := p.requireEntry(path).Permanode, make([]claim.Body, 1000)
		for index := range bodies {
			nonce := claim.NewNonce()
			file := claim.ComputePermanodeRef(nonce)
			bodies[index] = claim.Body{Project: p.project, Timestamp: p.clock + int64(index), Permanodes: []claim.Nonce{nonce}, Operations: []claim.Operation{
				{Permanode: file, Key: claim.KeyLocation, Value: claim.Location{Parent: parent, Name: fmt.Sprint(index)}.Encode()},
				{Permanode: file, Key: claim.KeyContent, Value: claim.Content{Root: tree.Root{Ref: blob.Ref{1}, Size: 1}}.Encode()},
			}}
		}
		testutil.RequireNoError(b, getError(p.CommitLocal(p.ctx, bodies...)))
	}
	for _, c := range []struct {
		name          string
		query         LogQuery
		expectedCount int
	}{
		{"project", LogQuery{}, 100},
		{"until", LogQuery{Until: time.Unix(0, 500_000)}, 100},
		{"old-file", LogQuery{Path: "month0/day0/0"}, 1},
		{"old-directory-of-1000", LogQuery{Path: "month0/day0"}, 100},
		{"new-directory-of-25000", LogQuery{Path: "month39"}, 100},
		{"old-directory-of-25000", LogQuery{Path: "month0"}, 100},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				testutil.RequireEqual(b, c.expectedCount, len(p.collectLog(c.query, 100)))
			}
		})
	}
}
