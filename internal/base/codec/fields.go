package codec

import "google.golang.org/protobuf/encoding/protowire"

// AppendField appends a length-delimited field in the Protocol Buffers encoding.
func AppendField(buffer []byte, number protowire.Number, value string) []byte {
	return protowire.AppendString(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}

// ReadFields reads length bytes of fields in the Protocol Buffers encoding. It passes the length-delimited ones to
// visit, which ignores the numbers that it does not know, and skips the others.
func (d *Decoder) ReadFields(length int, visit func(number protowire.Number, value []byte)) {
	for data := d.ReadFixed(max(length, 0)); len(data) > 0 && d.err == nil; {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			d.Fail(protowire.ParseError(size).Error())
			return
		}
		if wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagSize:])
			visit(number, value)
		}
		data = data[size:]
	}
}
