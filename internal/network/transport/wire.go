package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"strings"
	"time"
	"unicode"

	"github.com/libp2p/go-libp2p/core/protocol"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// The last component of a protocol id is the version of its format.
const (
	linkProtocol   protocol.ID = "/pmesh/link/7"
	editProtocol   protocol.ID = "/pmesh/edit/7"
	bulkProtocol   protocol.ID = "/pmesh/bulk/7"
	speedProtocol  protocol.ID = "/pmesh/speed/7"
	callProtocol   protocol.ID = "/pmesh/call/7"
	inviteProtocol protocol.ID = "/pmesh/invite/7"
)

const (
	maxHelloSize  = p2phost.MaxHandshakeSize / 2
	maxReasonSize = 1024

	featureField    = 1
	maxFeatureCount = 256
)

// appendPacket appends the unit of handshakes, calls and invites: data after its 4-byte length.
func appendPacket(buffer, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(len(data))), data...)
}

// readPacket reads no further than the packet's end, and allocates only as bytes arrive.
func readPacket(reader io.Reader, maxSize int64) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > maxSize {
		return nil, errcode.TooLarge.Errorf("packet of %d bytes exceeds the maximum %d", size, maxSize)
	}
	var data bytes.Buffer
	_, err := io.CopyN(&data, reader, size)
	return data.Bytes(), err
}

// encodeResult encodes value, or the class and text of failure if that is not nil.
func encodeResult(value []byte, failure error) []byte {
	if failure != nil {
		return append(codec.AppendBytes(nil, errcode.Classify(failure)), failure.Error()...)
	}
	return append([]byte{0}, value...)
}

// decodeResult returns the value or the remote error, whose text is made safe to print.
func decodeResult(data []byte) ([]byte, error) {
	decoder := codec.NewDecoder(data)
	code := decoder.ReadBytes()
	value := decoder.ReadFixed(decoder.Len())
	if err := decoder.Finish(); err != nil || len(code) == 0 {
		return value, err
	}
	return nil, errcode.Code(sanitizeText(code)).Errorf("%s", sanitizeText(value))
}

func readResult(reader io.Reader, maxSize int64) ([]byte, error) {
	data, err := readPacket(reader, maxSize)
	if err != nil {
		return nil, err
	}
	return decodeResult(data)
}

func sanitizeText(text []byte) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, string(text[:min(len(text), maxReasonSize)]))
}

// hello is the first packet of each side of a link.
type hello struct {
	meshID   blob.Ref
	instance uint64
	sequence uint64
	// observedAddress is the receiver's address as the sender sees it.
	observedAddress netip.AddrPort
	addressRecord   []byte // A record list.
	proof           []byte
	features        []string
}

func (h hello) encode() []byte {
	data := binary.BigEndian.AppendUint64(h.meshID[:], h.instance)
	data = addressbook.AppendAddress(binary.AppendUvarint(data, h.sequence), h.observedAddress)
	data = codec.AppendBytes(codec.AppendBytes(data, h.addressRecord), h.proof)
	for _, feature := range h.features {
		data = codec.AppendField(data, featureField, feature)
	}
	return data
}

func decodeHello(data []byte) (hello, error) {
	decoder := codec.NewDecoder(data)
	decoded := hello{
		meshID: decoder.ReadRef(), instance: decoder.ReadUint64(), sequence: decoder.ReadUvarint(),
		observedAddress: addressbook.ReadAddress(decoder), addressRecord: decoder.ReadBytes(), proof: decoder.ReadBytes(),
	}
	decoder.ReadFields(decoder.Len(), func(number protowire.Number, value []byte) {
		if number == featureField {
			decoded.features = append(decoded.features, string(value))
		}
		if len(decoded.features) > maxFeatureCount {
			decoder.Fail(fmt.Sprintf("hello lists more than %d features", maxFeatureCount))
		}
	})
	return decoded, decoder.Finish()
}

// acceptance is the value of a decision that accepts the link.
type acceptance struct {
	// sequence is 0 if the sender accepts the device but is opening a link to it itself.
	sequence uint64
	clock    time.Time
}

func (a acceptance) encode() []byte {
	return appendClock(binary.AppendUvarint(nil, a.sequence), a.clock)
}

func decodeAcceptance(data []byte) (acceptance, error) {
	decoder := codec.NewDecoder(data)
	decoded := acceptance{sequence: decoder.ReadUvarint(), clock: readClock(decoder)}
	return decoded, decoder.Finish()
}

func appendClock(buffer []byte, clock time.Time) []byte {
	return binary.BigEndian.AppendUint64(buffer, uint64(clock.UnixMicro()))
}

func readClock(decoder *codec.Decoder) time.Time { return time.UnixMicro(int64(decoder.ReadUint64())) }
