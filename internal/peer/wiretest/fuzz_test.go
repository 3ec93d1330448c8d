package wiretest_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// fuzzMessages sends each input to a running peer, which must close the link or keep answering on it.
// A run of 32 bytes 'P' in an input stands for the project id, which differs between runs.
func fuzzMessages(f *testing.F, listSeeds func(project claim.ProjectID) [][]byte) {
	placeholder := bytes.Repeat([]byte{'P'}, blob.RefSize)
	for _, seed := range listSeeds(claim.ProjectID(placeholder)) {
		f.Add(seed)
		f.Add(seed[:len(seed)-1])
	}
	member, answered := wiretest.NewMember(quietLog{f}), workqueue.NewSignal()
	member.Target.PutFile(member.Project, "file", []byte("text"))
	member.SetHandler(wiretest.TypeExchangeRefuse, func(_ *transport.Link, decoder *codec.Decoder) {
		if decoder.ReadUvarint()^1 == barrierID {
			answered.Notify()
		}
	})
	f.Fuzz(func(t *testing.T, message []byte) {
		link := member.Connect(t)
		answered.Reset()
		link.Send(transport.ClassControl, bytes.ReplaceAll(message, placeholder, member.Project[:]))
		link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeExchangeStart, barrierID, make([]byte, 64)))
		select {
		case <-answered:
		case <-link.Done():
		case <-time.After(time.Minute):
			t.Fatal("the target neither answered nor closed the link")
		}
	})
}

// quietLog discards the peers' logs, because a testing.F takes no output while it runs an input.
type quietLog struct{ testing.TB }

func (quietLog) Output() io.Writer { return io.Discard }

func FuzzReplicationMessages(f *testing.F) {
	fuzzMessages(f, func(project claim.ProjectID) [][]byte {
		return [][]byte{
			wiretest.EncodeWithProject(wiretest.TypeSelect, project, 0),
			wiretest.EncodePush(signAsNonMember(f, project, "file"), []byte("text")),
			wiretest.EncodeWithProject(wiretest.TypeAnnounce, project, make([]byte, claim.RankSize)...),
			wiretest.EncodeWithProject(wiretest.TypeRequestClaims, project, make([]byte, blob.RefSize)...),
			wiretest.EncodeWithID(wiretest.TypeExchangeStart, 3, project[:], []byte{0, 1}, make([]byte, 48)),
			wiretest.EncodeWithID(wiretest.TypeExchangeStep, 2, []byte{1, 0}),
			wiretest.EncodeWithID(wiretest.TypeExchangeRefuse, 2),
			wiretest.EncodeWithID(wiretest.TypeContentRefs, 3, make([]byte, blob.RefSize)),
			wiretest.EncodeWithProject(wiretest.TypeDigest, project),
		}
	})
}

func FuzzFetchMessages(f *testing.F) {
	fuzzMessages(f, func(project claim.ProjectID) [][]byte {
		root := tree.ComputeChunkRoot([]byte("text"))
		return [][]byte{
			wiretest.EncodeWithID(wiretest.TypeRequestTree, 1, wiretest.EncodeTreeKey(project, root), []byte{0, 1, 0}),
			wiretest.EncodeWithID(wiretest.TypeRequestBlobs, 2, project[:], []byte{2, 0, 3, 0, 1, 100, 1}, root.Ref[:]),
			wiretest.EncodeWithID(wiretest.TypeReply, 1, wiretest.EncodeBlobs([]byte("text"))),
			wiretest.EncodeWithID(wiretest.TypeCancel, 2),
			wiretest.EncodeWithID(wiretest.TypeWatch, 3, wiretest.EncodeTreeKey(project, root), []byte{2, 0}),
			wiretest.EncodeWithID(wiretest.TypeUnwatch, 3),
			slices.Concat([]byte{wiretest.TypeSubscribe}, project[:], []byte{1}),
			slices.Concat([]byte{wiretest.TypePush}, wiretest.EncodeTreeKey(project, root), []byte{8, 0, 0, 0, 0}, wiretest.EncodeBlobs([]byte("text"))),
			wiretest.EncodeWithID(wiretest.TypeOffer, 1, []byte{0, 1, 2}),
		}
	})
}
