package wiretest_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// requireClosed waits until the target has closed link.
func requireClosed(t *testing.T, link *transport.Link) {
	t.Helper()
	select {
	case <-link.Done():
	case <-time.After(90 * time.Second):
		t.Fatal("expected the target to close the link, but it is still open")
	}
}

// requireAbsent fails if the target or its neighbor has stored any of blobs.
func requireAbsent(t *testing.T, member *wiretest.Member, blobs ...[]byte) {
	t.Helper()
	for _, node := range []*peertest.Node{member.Target, member.Neighbor} {
		for _, data := range blobs {
			if _, isPresent, err := node.Store().Stat(blob.ComputeRef(data)); isPresent || err != nil {
				t.Fatalf("%s stored the refused blob %.16x, error %v", node.DeviceName(), data, err)
			}
		}
	}
}

func waitForIncomplete(t *testing.T, member *wiretest.Member, path string) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		data, err := member.Target.ReadFile(member.Project, path)
		if err == nil {
			t.Fatalf("expected %v, actual %d bytes", errcode.Incomplete, len(data))
		}
		if errors.Is(err, errcode.Incomplete) {
			return nil
		}
		return err
	})
}

func waitForSynced(t *testing.T, member *wiretest.Member) {
	t.Helper()
	testutil.WaitUntil(t, func() error {
		if actual := member.Target.Replication().GetState(member.Project); actual != apitype.StateSynced {
			return fmt.Errorf("expected the state %s, actual %s", apitype.StateSynced, actual)
		}
		return nil
	})
}

func pushFile(member *wiretest.Member, link *transport.Link, name string, root tree.Root, inlineBlobs ...[]byte) {
	link.Send(transport.ClassControl, wiretest.EncodePush(member.SignFile(name, root).Data, inlineBlobs...))
}

// blobSet holds the blobs of trees that a test builds.
type blobSet map[blob.Ref][]byte

func (s blobSet) addChunk(data []byte) tree.Root {
	root := tree.ComputeChunkRoot(data)
	s[root.Ref] = data
	return root
}

func (s blobSet) addNode(children ...tree.Root) tree.Root {
	root, data := tree.EncodeNode(children)
	s[root.Ref] = data
	return root
}

func (s blobSet) addFile(data []byte) tree.Root {
	var chunks []tree.Root
	for chunk := range slices.Chunk(data, 8<<10) {
		chunks = append(chunks, s.addChunk(chunk))
	}
	return s.addNode(chunks...)
}

func offerEveryTree(link *transport.Link, decoder *codec.Decoder) {
	link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeOffer, decoder.ReadUvarint(), []byte{1}))
}

// serveBlobs makes member offer every tree and answer with the result of alter for the correct reply.
// A small tree must be the only tree of the set.
func (s blobSet) serveBlobs(member *wiretest.Member, alter func(correct [][]byte) [][]byte) {
	sendReply := func(link *transport.Link, id uint64, blobs [][]byte) {
		if len(blobs) > 0 && alter != nil {
			blobs = alter(blobs)
		}
		link.Send(transport.ClassBulk, wiretest.EncodeWithID(wiretest.TypeReply, id, wiretest.EncodeBlobs(blobs...)))
	}
	member.SetHandler(wiretest.TypeWatch, offerEveryTree)
	member.SetHandler(wiretest.TypeRequestTree, func(link *transport.Link, decoder *codec.Decoder) {
		var blobs [][]byte
		id, _, ref := decoder.ReadUvarint(), decoder.ReadRef(), decoder.ReadRef()
		if s[ref] != nil {
			blobs = slices.Collect(maps.Values(s))
		}
		sendReply(link, id, blobs)
	})
	member.SetHandler(wiretest.TypeRequestBlobs, func(link *transport.Link, decoder *codec.Decoder) {
		var blobs [][]byte
		id, _ := decoder.ReadUvarint(), decoder.ReadRef()
		for range 7 { // The priority, the slack, the watch id, the seek flag, the part, the maximum size and the count.
			decoder.ReadUvarint()
		}
		for decoder.Len() > 0 {
			if data := s[decoder.ReadRef()]; data != nil {
				blobs = append(blobs, data)
			}
		}
		sendReply(link, id, blobs)
	})
}
