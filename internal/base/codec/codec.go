// Package codec has the primitives of the binary formats: minimal varints, length-prefixed byte
// strings and refs. Encoders use the append functions here and in encoding/binary.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a varint length prefix.
func AppendBytes[T ~string | ~[]byte](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Decoder reads values from a byte slice without copying. After the first error every read returns
// a zero value, so a caller checks Finish once.
type Decoder struct {
	data []byte
	err  error
}

// NewDecoder returns a decoder of data.
func NewDecoder(data []byte) *Decoder { return &Decoder{data: data} }

// Len returns the number of unread bytes, which is 0 after an error.
func (d *Decoder) Len() int { return len(d.data) }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Fail records an error, unless there already is one.
func (d *Decoder) Fail(reason string) {
	if d.err == nil {
		d.data, d.err = nil, fmt.Errorf("%w: %s", ErrMalformed, reason)
	}
}

// Finish returns the first error, or an error if unread bytes remain.
func (d *Decoder) Finish() error {
	if len(d.data) > 0 {
		d.Fail(fmt.Sprintf("%d trailing bytes", len(d.data)))
	}
	return d.err
}

// ReadFixed returns the next length bytes, or nil after an error.
func (d *Decoder) ReadFixed(length int) []byte {
	if length < 0 || length > len(d.data) {
		d.Fail(fmt.Sprintf("field of %d bytes exceeds the remaining %d", length, len(d.data)))
		return nil
	}
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if value := d.ReadFixed(1); value != nil {
		return value[0]
	}
	return 0
}

// ReadBool reads a value written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadBounded(1) == 1 }

// ReadUint64 reads eight big-endian bytes.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadFixed(8); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads an unsigned varint and rejects a non-minimal encoding.
func (d *Decoder) ReadUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 || (length > 1 && d.data[length-1] == 0) {
		d.Fail("truncated or non-minimal varint")
		return 0
	}
	d.data = d.data[length:]
	return value
}

// ReadBounded reads an unsigned varint and rejects a value above maximum.
func (d *Decoder) ReadBounded(maximum int64) int64 {
	value := d.ReadUvarint()
	if maximum < 0 || value > uint64(maximum) {
		d.Fail(fmt.Sprintf("value %d exceeds the maximum %d", value, maximum))
		return 0
	}
	return int64(value)
}

// ReadCount reads an element count and rejects one that the remaining bytes cannot hold at
// minElementSize bytes each, so the count is safe to allocate.
func (d *Decoder) ReadCount(minElementSize int) int {
	return int(d.ReadBounded(int64(len(d.data) / minElementSize)))
}

// ReadBytes reads a value written by AppendBytes.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount(1)) }

// ReadRef reads 32 bytes.
func (d *Decoder) ReadRef() (ref blob.Ref) {
	copy(ref[:], d.ReadFixed(blob.RefSize))
	return ref
}
