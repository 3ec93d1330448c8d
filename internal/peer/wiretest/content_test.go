package wiretest_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestWrongRepliesAreRefused(t *testing.T) {
	t.Parallel()
	wrong, oversized := []byte("wrong bytes"), make([]byte, 8<<20)
	alterations := map[string]func([][]byte) [][]byte{
		"wrong bytes":      func(blobs [][]byte) [][]byte { return append(blobs[1:], wrong) },
		"unrequested blob": func(blobs [][]byte) [][]byte { return append(blobs, wrong) },
		"repeated blob":    func(blobs [][]byte) [][]byte { return append(blobs, blobs[0]) },
		"oversized blob":   func([][]byte) [][]byte { return [][]byte{oversized} },
		"too many blobs":   func([][]byte) [][]byte { return make([][]byte, 1<<20) },
	}
	for name, alter := range alterations {
		for _, size := range []int{20 << 10, 200 << 10} {
			t.Run(fmt.Sprintf("%s in %d bytes", name, size), func(t *testing.T) {
				t.Parallel()
				member, blobs, expected := wiretest.NewMember(t), blobSet{}, testutil.GenerateBytes(1, size)
				root, link := blobs.addFile(expected), member.Connect(t)
				blobs.serveBlobs(member, alter)
				pushFile(member, link, "file", root)
				requireClosed(t, link)
				member.RequireReplication()
				waitForIncomplete(t, member, "file")
				requireAbsent(t, member, wrong, oversized)

				blobs.serveBlobs(member, nil)
				member.Connect(t)
				member.Neighbor.WaitForFile(member.Project, "file", expected)
			})
		}
	}
}

func TestWrongInlineContentIsRefused(t *testing.T) {
	t.Parallel()
	member, wrong, oversized := wiretest.NewMember(t), []byte("wrong bytes"), make([]byte, 8<<20)
	for name, inlineBlobs := range map[string][][]byte{"wrong": {wrong}, "extra": {[]byte("extra"), wrong}, "oversized": {oversized}} {
		link := member.Connect(t)
		pushFile(member, link, name, tree.ComputeChunkRoot([]byte(name)), inlineBlobs...)
		requireClosed(t, link)
		waitForIncomplete(t, member, name)
		member.Neighbor.PutFile(member.Project, "copy", []byte(name))
		member.Target.WaitForFile(member.Project, name, []byte(name))
		requireAbsent(t, member, wrong, oversized)
	}
}

func TestTreesWithFalseSizesAreNeverReadableAndNotAwaited(t *testing.T) {
	t.Parallel()
	builders := map[string]func(blobs blobSet, chunk tree.Root) tree.Root{
		"root chunk": func(_ blobSet, chunk tree.Root) tree.Root { return tree.Root{Ref: chunk.Ref, Size: chunk.Size + 1} },
		"child chunk": func(blobs blobSet, chunk tree.Root) tree.Root {
			return blobs.addNode(tree.Root{Ref: chunk.Ref, Size: chunk.Size + 1})
		},
		"node": func(blobs blobSet, chunk tree.Root) tree.Root {
			return tree.Root{Ref: blobs.addNode(chunk).Ref, Depth: 1, Size: chunk.Size - 1}
		},
		"depth": func(blobs blobSet, chunk tree.Root) tree.Root {
			return tree.Root{Ref: blobs.addNode(chunk).Ref, Depth: 5, Size: chunk.Size}
		},
	}
	for name, build := range builders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			member := wiretest.NewMember(t)
			for _, size := range []int{2 << 10, 200 << 10} {
				blobs, path := blobSet{}, fmt.Sprint(size)
				root := build(blobs, blobs.addChunk(testutil.GenerateBytes(1, size)))
				blobs.serveBlobs(member, nil)
				pushFile(member, member.Connect(t), path, root)
				waitForIncomplete(t, member, path)
				waitForSynced(t, member)
				waitForIncomplete(t, member, path)
			}
			member.RequireReplication()
		})
	}
}

// Every node has the same three children, so 49 blobs expand to 3^16 chunks and 5 TiB.
func TestHugeExpansionCostsOnlyItsDistinctBlobs(t *testing.T) {
	t.Parallel()
	member, blobs := wiretest.NewMember(t), blobSet{}
	var level [3]tree.Root
	for index := range level {
		level[index] = blobs.addChunk(testutil.GenerateBytes(index, 128<<10))
	}
	for range tree.MaxDepth {
		a, b, c := level[0], level[1], level[2]
		level = [3]tree.Root{blobs.addNode(a, b, c), blobs.addNode(b, c, a), blobs.addNode(c, a, b)}
	}
	blobs.serveBlobs(member, nil)
	pushFile(member, member.Connect(t), "huge", level[0])
	member.RequireReplication()
	testutil.WaitUntil(t, func() error {
		if isComplete, err := member.Neighbor.Content().IsComplete(member.Project, level[0]); !isComplete {
			return errors.Join(errcode.Incomplete, err)
		}
		return nil
	})
	if limit, actual := int64(4<<20), member.Target.Store().Stats().StoredBytes; actual > limit {
		t.Fatalf("expected at most %d stored bytes, actual %d", limit, actual)
	}
}

// The member supplies the nodes of a tree with three distinct children at each of 8 levels, and no chunk.
func TestDeepTreeWithoutChunksIsWalkedOnFewPaths(t *testing.T) {
	t.Parallel()
	member, blobs := wiretest.NewMember(t), blobSet{}
	var level []tree.Root
	for index := range 6561 {
		level = append(level, tree.Root{Ref: blob.ComputeRef(fmt.Append(nil, index)), Size: 1 << 20})
	}
	for len(level) > 1 {
		var parents []tree.Root
		for children := range slices.Chunk(level, 3) {
			parents = append(parents, blobs.addNode(children...))
		}
		level = parents
	}
	blobs.serveBlobs(member, nil)
	pushFile(member, member.Connect(t), "deep", level[0])
	member.WaitForMessages(wiretest.TypeWatch, 7)
	for range 3 {
		member.RequireReplication()
	}
	if limit, actual := 40, member.CountMessages(wiretest.TypeWatch); actual > limit {
		t.Fatalf("expected at most %d watched subtrees, actual %d", limit, actual)
	}
}
