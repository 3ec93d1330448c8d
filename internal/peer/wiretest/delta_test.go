package wiretest_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// encodeChunkDelta returns the two blobs of a delta without nodes: prefixSize bytes of base, and then frame.
func encodeChunkDelta(base blob.Ref, sizes []uint64, prefixSize int, frame []byte) [][]byte {
	item := slices.Concat([]byte{0, 0, 2, 0, 0, 1}, base[:], []byte{byte(len(sizes))})
	for _, size := range sizes {
		item = binary.AppendUvarint(item, size)
	}
	return [][]byte{nil, codec.AppendBytes(item, slices.Concat(binary.AppendUvarint(nil, uint64(prefixSize)), []byte{0}, frame))}
}

// compressRepeated returns a frame that does not state its size, with a script of literal bytes.
func compressRepeated(t *testing.T, data []byte, repeatCount int) []byte {
	var frame bytes.Buffer
	encoder, err := zstd.NewWriter(&frame, zstd.WithEncoderLevel(zstd.SpeedFastest))
	testutil.RequireNoError(t, err)
	_, err = encoder.Write([]byte{0})
	testutil.RequireNoError(t, err)
	for range repeatCount {
		_, err = encoder.Write(data)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, encoder.Close())
	return frame.Bytes()
}

// signEdit returns a claim that supersedes previous and sets the content of the file that created added.
func signEdit(t *testing.T, member *wiretest.Member, created, previous *claim.Claim, root tree.Root) *claim.Claim {
	operation := claim.Operation{
		Permanode: created.ListReferences()[0].Permanode, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode(), Supersedes: []blob.Ref{previous.Ref},
	}
	signed, err := claim.Sign(claim.Body{Project: member.Project, Timestamp: previous.Timestamp + 1, Nonce: claim.NewNonce(), Operations: []claim.Operation{operation}}, member.Key)
	testutil.RequireNoError(t, err)
	return signed
}

func TestWrongDeltasAreRefused(t *testing.T) {
	const baseSize = 300 << 10
	base, addition := testutil.GenerateBytes(1, baseSize), []byte("0123456789")
	baseRef, expected, size := blob.ComputeRef(base), slices.Concat(base, addition), uint64(baseSize+len(addition))
	correct := encodeChunkDelta(baseRef, []uint64{size}, baseSize, compressRepeated(t, addition, 1))
	deltas := map[string][][]byte{
		"wrong bytes":        encodeChunkDelta(baseRef, []uint64{size}, baseSize, compressRepeated(t, []byte("9876543210"), 1)),
		"expanding frame":    encodeChunkDelta(baseRef, []uint64{size}, baseSize, compressRepeated(t, make([]byte, 1<<20), 32)),
		"size of 1 TiB":      encodeChunkDelta(baseRef, []uint64{1 << 40}, baseSize, nil),
		"prefix beyond base": encodeChunkDelta(baseRef, []uint64{size}, int(size), nil),
		"unrequested blob":   encodeChunkDelta(baseRef, []uint64{size - 1, 1}, baseSize, compressRepeated(t, addition, 1)),
		"truncated":          {nil, correct[1][:len(correct[1])-1]},
	}
	for name, wrong := range deltas {
		for path, isInline := range map[string]bool{"with the claim": true, "in a reply": false} {
			t.Run(name+" "+path, func(t *testing.T) {
				member, blobs := wiretest.NewMember(t), blobSet{}
				created, link := member.SignFile("file", blobs.addChunk(base)), member.Connect(t)
				blobs.serveBlobs(member, nil)
				link.Send(transport.ClassControl, wiretest.EncodePush(created.Data))
				member.Neighbor.WaitForFile(member.Project, "file", base)
				neighborLink, err := member.Target.Transport().Connect(t.Context(), member.Neighbor.DeviceID())
				testutil.RequireNoError(t, err)
				serveDelta := func(items [][]byte) {
					member.SetHandler(wiretest.TypeRequestTree, func(link *transport.Link, decoder *codec.Decoder) {
						link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeReply, decoder.ReadUvarint(), wiretest.EncodeBlobs(items...)))
					})
				}
				edit := signEdit(t, member, created, created, tree.ComputeChunkRoot(expected))
				push := wiretest.EncodePush(edit.Data)
				if serveDelta(wrong); isInline {
					serveDelta(nil)
					push = wiretest.EncodePush(edit.Data, wrong...)
				}
				expectBoundedAllocation(t, name, 2, func() {
					link.Send(transport.ClassControl, push)
					requireClosed(t, link)
				})
				member.RequireReplication()
				testutil.RequireNoError(t, neighborLink.Err()) // The target may have forwarded the delta, but is not its author.
				requireAbsent(t, member, expected, slices.Concat(base, []byte("9876543210")), expected[:size-1])

				if serveDelta(correct); !isInline {
					// A source may repeat a wrong reply, so the target now requests the tree's blobs instead of its body.
					blobSet{blob.ComputeRef(expected): expected}.serveBlobs(member, nil)
					serveDelta(wrong)
				}
				link = member.Connect(t)
				member.Neighbor.WaitForFile(member.Project, "file", expected)

				// The member serves the next version only as a delta, so the target still accepts correct ones from it.
				next := slices.Concat(expected, addition)
				serveDelta(encodeChunkDelta(blob.ComputeRef(expected), []uint64{uint64(len(next))}, len(expected), compressRepeated(t, addition, 1)))
				link.Send(transport.ClassControl, wiretest.EncodePush(signEdit(t, member, created, edit, tree.ComputeChunkRoot(next)).Data))
				member.Neighbor.WaitForFile(member.Project, "file", next)
			})
		}
	}
}
