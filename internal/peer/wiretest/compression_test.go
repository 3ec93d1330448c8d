package wiretest_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const zstdBlockSize = 128 << 10

// encodeCompressedRun returns a compressed blob of a reply that states statedSize and expands to actualSize times value.
func encodeCompressedRun(statedSize, actualSize int, value byte) []byte {
	payload := append(binary.BigEndian.AppendUint32(nil, uint32(statedSize)), 0x28, 0xb5, 0x2f, 0xfd, 0, 0x38)
	for remainingSize := actualSize; remainingSize > 0; remainingSize -= zstdBlockSize {
		header := min(remainingSize, zstdBlockSize)<<3 | 2 // a run-length block
		if remainingSize <= zstdBlockSize {
			header |= 1 // the last one
		}
		payload = append(payload, byte(header), byte(header>>8), byte(header>>16), value)
	}
	return append(binary.BigEndian.AppendUint32(nil, 1<<31|uint32(len(payload))), payload...)
}

func serveReplyBody(member *wiretest.Member, body []byte) {
	sendReply := func(link *transport.Link, decoder *codec.Decoder) {
		link.Send(transport.ClassBulk, wiretest.EncodeWithID(wiretest.TypeReply, decoder.ReadUvarint(), body))
	}
	member.SetHandler(wiretest.TypeWatch, offerEveryTree)
	member.SetHandler(wiretest.TypeRequestTree, sendReply)
	member.SetHandler(wiretest.TypeRequestBlobs, sendReply)
}

func TestWrongCompressedBlobsAreRefused(t *testing.T) {
	t.Parallel()
	// The smaller file takes a request for its tree, and the larger one a request for blobs.
	for _, size := range []int{20 << 10, 400 << 10} {
		for name, body := range map[string][]byte{
			"wrong bytes":        encodeCompressedRun(size, size, 'b'),
			"too few bytes":      encodeCompressedRun(size, size-1, 'a'),
			"expansion to 1 GiB": encodeCompressedRun(size, 1<<30, 'a'),
			"64 GiB stated":      bytes.Repeat(encodeCompressedRun(blob.MaxSize, blob.MaxSize, 'a'), 4096),
			"no frame":           {0x80, 0, 0, 6, 0, 0, 1, 0, 'a', 'a'},
		} {
			t.Run(fmt.Sprintf("%s for %d bytes", name, size), func(t *testing.T) {
				t.Parallel()
				member, expected := wiretest.NewMember(t), bytes.Repeat([]byte("a"), size)
				root, link := tree.ComputeChunkRoot(expected), member.Connect(t)
				serveReplyBody(member, body)
				pushFile(member, link, "file", root)
				requireClosed(t, link)
				member.RequireReplication()
				waitForIncomplete(t, member, "file")
				requireAbsent(t, member, expected, bytes.Repeat([]byte("b"), size))

				serveReplyBody(member, encodeCompressedRun(size, size, 'a'))
				member.Connect(t)
				member.Neighbor.WaitForFile(member.Project, "file", expected)
			})
		}
	}
}

// A blob that does not decompress has no hash, so it must not pass for the blob with the zero ref either.
func TestUndecodableInlineContentIsRefused(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	for name, ref := range map[string]blob.Ref{"zero": {}, "other": blob.ComputeRef(make([]byte, 1000))} {
		link, signed := member.Connect(t), member.SignFile(name, tree.Root{Ref: ref, Size: 1000})
		link.Send(transport.ClassControl, codec.AppendBytes(codec.AppendBytes([]byte{wiretest.TypeClaims, 1}, signed.Data), encodeCompressedRun(1000, 1<<20, 0)))
		requireClosed(t, link)
		_, isStored, err := member.Target.Store().Stat(ref)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, false, isStored)
	}
}

func TestCompressedBlobIsServedAsItWasReceived(t *testing.T) {
	t.Parallel()
	const size = 20 << 10
	member, expected, replies := wiretest.NewMember(t), bytes.Repeat([]byte("a"), size), make(chan []byte, 1)
	root, link, body := tree.ComputeChunkRoot(expected), member.Connect(t), encodeCompressedRun(size, size, 'a')
	serveReplyBody(member, body)
	pushFile(member, link, "file", root)
	member.Target.WaitForFile(member.Project, "file", expected)
	member.SetHandler(wiretest.TypeReply, func(_ *transport.Link, decoder *codec.Decoder) {
		decoder.ReadUvarint()
		replies <- slices.Clone(decoder.ReadFixed(decoder.Len()))
	})
	link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeRequestTree, 1, wiretest.EncodeTreeKey(member.Project, root), []byte{0, 0, 0}))
	testutil.RequireEqual(t, body, <-replies)
}
