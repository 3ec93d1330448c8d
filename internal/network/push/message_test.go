package push

import (
	"bytes"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// FuzzDecodeMessages checks that each decoder accepts only what its encoder produces.
func FuzzDecodeMessages(f *testing.F) {
	f.Add(block{bodySize: blockSize + 10, index: 1, coverage: coverage{1, 2}, data: make([]byte, 10)}.encode()[1:])
	f.Add(subscription{isSubscribed: true}.encode()[1:])
	f.Add(notice{kind: noticeOffer, value: MaxBodySize}.encode()[1:])
	f.Fuzz(func(t *testing.T, expected []byte) {
		for name, reencode := range map[string]func(*codec.Decoder) []byte{
			"subscription": func(decoder *codec.Decoder) []byte { return readSubscription(decoder).encode() },
			"notice":       func(decoder *codec.Decoder) []byte { return readNotice(decoder).encode() },
			"block":        func(decoder *codec.Decoder) []byte { return readBlock(decoder).encode() },
		} {
			decoder := codec.NewDecoder(expected)
			if actual := reencode(decoder)[1:]; decoder.Finish() == nil && !bytes.Equal(expected, actual) {
				t.Fatalf("%s: expected %x, actual %x", name, expected, actual)
			}
		}
	})
}
