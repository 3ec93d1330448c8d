package fetch

import (
	"bytes"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// FuzzDecodeMessages checks that each decoder accepts only what its encoder produces.
func FuzzDecodeMessages(f *testing.F) {
	const headerSize = 2
	f.Add(request{root: tree.Root{Depth: 1, Size: 5000}, priority: priorityRead, slack: time.Second}.encode(0)[headerSize:])
	f.Add(request{root: tree.Root{Depth: 1, Size: 5 << 20}, base: tree.Root{Size: 1 << 20}}.encode(0)[headerSize:])
	f.Add(request{watchID: 300, partIndex: noPart, maxSize: 1 << 20, refs: []blob.Ref{{1}, {2}}}.encode(0)[headerSize:])
	f.Add(watch{key: treeKey{root: tree.Root{Size: 1}}, priority: priorityOld, author: claim.DeviceID{1}}.encode(0)[headerSize:])
	f.Add(offer{kind: offerTaken, partIndexes: []int{0, maxPartCount - 1}}.encode(0)[headerSize:])
	f.Add([]byte("\x00\x00\x00\x04text\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, expected []byte) {
		for name, reencode := range map[string]func(*codec.Decoder) []byte{
			"tree request": func(decoder *codec.Decoder) []byte { return readRequest(typeRequestTree, decoder).encode(0) },
			"blob request": func(decoder *codec.Decoder) []byte { return readRequest(typeRequestBlobs, decoder).encode(0) },
			"watch":        func(decoder *codec.Decoder) []byte { return readWatch(decoder).encode(0) },
			"offer":        func(decoder *codec.Decoder) []byte { return readOffer(decoder).encode(0) },
		} {
			decoder := codec.NewDecoder(expected)
			if actual := reencode(decoder)[headerSize:]; decoder.Finish() == nil && !bytes.Equal(expected, actual) {
				t.Fatalf("%s: expected %x, actual %x", name, expected, actual)
			}
		}
		blobs, err := readBodyBlobs(expected)
		var actual []byte
		for _, payload := range blobs {
			actual = append(appendBlobHeader(actual, payload), payload.Data...)
		}
		if err == nil && !bytes.Equal(expected, actual) {
			t.Fatalf("reply: expected %x, actual %x", expected, actual)
		}
	})
}
