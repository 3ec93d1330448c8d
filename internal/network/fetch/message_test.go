package fetch

import (
	"bytes"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// FuzzDecodeMessages checks that each decoder accepts only what its encoder produces.
func FuzzDecodeMessages(f *testing.F) {
	const headerSize = 2
	f.Add(treeRequest{key: treeKey{root: tree.Root{Depth: 1, Size: 5000}}, priority: priorityReader, mode: modeStriped}.encode(0)[headerSize:])
	f.Add(treeRequest{key: treeKey{root: tree.Root{Depth: 1, Size: 5 << 20}}, base: tree.Root{Size: 1 << 20}}.encode(0)[headerSize:])
	f.Add(blobRequest{watchID: 300, partIndex: noPart, maxSize: 1 << 20, refs: []blob.Ref{{1}, {2}}}.encode(0)[headerSize:])
	f.Add(stripeMessage{bodySize: 2000 * stripeCount, stripes: 4, data: make([]byte, 2000)}.encode(typeStripe)[headerSize:])
	f.Add(offer{kind: offerUploaded, partIndexes: []int{0, maxPartCount - 1}}.encode(0)[headerSize:])
	f.Add([]byte("\x00\x00\x00\x04text\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, expected []byte) {
		for name, reencode := range map[string]func(*codec.Decoder) []byte{
			"tree request": func(decoder *codec.Decoder) []byte { return readTreeRequest(decoder).encode(0) },
			"blob request": func(decoder *codec.Decoder) []byte { return readBlobRequest(decoder).encode(0) },
			"stripe offer": func(decoder *codec.Decoder) []byte {
				return readStripeMessage(typeOfferStripes, 0, decoder).encode(typeOfferStripes)
			},
			"stripe": func(decoder *codec.Decoder) []byte {
				return readStripeMessage(typeStripe, 0, decoder).encode(typeStripe)
			},
			"offer": func(decoder *codec.Decoder) []byte { return readOffer(decoder).encode(0) },
		} {
			decoder := codec.NewDecoder(expected)
			if actual := reencode(decoder)[headerSize:]; decoder.Finish() == nil && !bytes.Equal(expected, actual) {
				t.Fatalf("%s: expected %x, actual %x", name, expected, actual)
			}
		}
		blobs, err := readReplyBlobs(expected)
		var actual []byte
		for _, payload := range blobs {
			actual = append(appendBlobHeader(actual, payload), payload.Data...)
		}
		if err == nil && !bytes.Equal(expected, actual) {
			t.Fatalf("reply: expected %x, actual %x", expected, actual)
		}
	})
}
