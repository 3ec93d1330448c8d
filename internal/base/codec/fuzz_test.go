package codec

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func FuzzDecoderAcceptsOnlyCanonicalValues(f *testing.F) {
	f.Add(append([]byte("\x80\x01\x01\x04text"), make([]byte, 8+blob.RefSize)...))
	f.Add([]byte("\x80\x00\x02\xff\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, expected []byte) {
		decoder := NewDecoder(expected)
		actual := AppendBytes(AppendBool(binary.AppendUvarint(nil, decoder.ReadUvarint()), decoder.ReadBool()), decoder.ReadBytes())
		number, ref := decoder.ReadUint64(), decoder.ReadRef()
		actual = append(binary.BigEndian.AppendUint64(actual, number), ref[:]...)
		if decoder.Finish() == nil && !bytes.Equal(expected, actual) {
			t.Fatalf("expected %x, actual %x", expected, actual)
		}
	})
}
