package reconcile

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// MaxMessageSize is the maximum length of a message of an exchange, in bytes.
const MaxMessageSize = 128 << 10

const (
	formatVersion   = 1
	fingerprintSize = 8
	maxSplitWidth   = 8
	// maxTaskOutput is an upper bound on the bytes that one task adds to a message.
	maxTaskOutput = 2 * fingerprintSize << maxSplitWidth
)

// The first byte of every message after the opening one.
const (
	// statusFinished: the sender has processed all of the top frame.
	statusFinished = iota
	// statusPartial: the sender has processed a part of the top frame.
	statusPartial
	// statusWaiting: the top frame is the receiver's, and the message has no answers.
	statusWaiting
)

// answerKind is how an answer describes the sender's keys in a range whose fingerprints differ.
type answerKind uint8

const (
	// answerEmpty: the sender has no key in the range.
	answerEmpty answerKind = iota
	// answerList: one fingerprint for each key.
	answerList
	// answerSplit: one fingerprint for each subrange; the sender has no key outside them.
	answerSplit
	// answerFilteredSplit: one fingerprint for each subrange; the rest of the range is not compared.
	answerFilteredSplit

	answerKindBits = 2
)

// salt keys the short fingerprints of one exchange. With a key it fits in one SHA-256 block.
type salt [12]byte

// computeFingerprint returns the short fingerprint of a key or of a subtree's hash.
func (s *salt) computeFingerprint(value []byte) uint64 {
	input := append(make([]byte, 0, len(s)+maxKeySize), s[:]...)
	hash := sha256.Sum256(append(input, value...))
	return binary.BigEndian.Uint64(hash[:])
}

// answerEncoder builds the answers of one message.
type answerEncoder struct {
	salt    *salt
	message []byte
	// offers has the range of each fingerprint in message. The receiver's answers index it.
	offers    []prefix
	nextIndex int
}

func (e *answerEncoder) hasAnswers() bool { return e.nextIndex > 0 }

// startAnswer begins the answer to the remote's offer at offerIndex. Indexes must ascend.
func (e *answerEncoder) startAnswer(offerIndex int, kind answerKind) {
	e.message = binary.AppendUvarint(e.message, uint64(offerIndex-e.nextIndex)<<answerKindBits|uint64(kind))
	e.nextIndex = offerIndex + 1
}

func (e *answerEncoder) appendOffer(scope prefix, value []byte) {
	e.message = binary.BigEndian.AppendUint64(e.message, e.salt.computeFingerprint(value))
	e.offers = append(e.offers, scope)
}

func (e *answerEncoder) appendList(offerIndex int, keys keyList) {
	e.startAnswer(offerIndex, answerList)
	e.message = binary.AppendUvarint(e.message, uint64(keys.countKeys()))
	for index := range keys.countKeys() {
		key := keys.getKey(index)
		e.appendOffer(newPrefix(key, 8*len(key)), key)
	}
}

// split divides base, which is all or part of scope, by the next width bits.
type split struct {
	kind        answerKind
	scope, base prefix
	width       int
	parts       []splitPart
}

type splitPart struct {
	digit int
	hash  [sha256.Size]byte
}

func (e *answerEncoder) appendSplit(offerIndex int, answer split) {
	e.startAnswer(offerIndex, answer.kind)
	extensionLength := answer.base.length - answer.scope.length
	e.message = binary.AppendUvarint(e.message, uint64(extensionLength*maxSplitWidth+answer.width-1))
	for offset := answer.scope.length; offset < answer.base.length; offset += 8 {
		e.message = append(e.message, byte(answer.base.getDigit(offset, min(8, answer.base.length-offset))))
	}
	bitmapOffset := len(e.message)
	e.message = append(e.message, make([]byte, (1<<answer.width+7)/8)...)
	for _, part := range answer.parts {
		e.message[bitmapOffset+part.digit/8] |= 1 << (part.digit % 8)
		e.appendOffer(answer.base.extend(part.digit, answer.width), part.hash[:])
	}
}

// answerDecoder turns the answers of one message into tasks.
type answerDecoder struct {
	*codec.Decoder
	keySize    int
	tasks      []task
	offerCount int
}

// decodeAnswers reads the rest of decoder as answers to the offers of sent, and advances its firstOpenIndex.
func decodeAnswers(decoder *codec.Decoder, keySize int, sent *frame) []task {
	d := answerDecoder{Decoder: decoder, keySize: keySize}
	for index := uint64(0); d.Len() > 0; index++ {
		header := d.ReadUvarint()
		index += header >> answerKindBits
		if index < uint64(sent.firstOpenIndex) || index >= uint64(len(sent.offers)) {
			d.Fail(fmt.Sprintf("answer to offer %d, expected an index in [%d, %d)", index, sent.firstOpenIndex, len(sent.offers)))
			break
		}
		d.decodeAnswer(sent.offers[index], answerKind(header%(1<<answerKindBits)))
		sent.firstOpenIndex = int(index) + 1
	}
	return d.tasks
}

func (d *answerDecoder) decodeAnswer(scope prefix, kind answerKind) {
	isSingleKey := scope.length == 8*d.keySize
	switch {
	case isSingleKey && kind == answerEmpty:
		d.tasks = append(d.tasks, reportTask{key: bytes.Clone(scope.data[:d.keySize])})
	case isSingleKey:
		d.Fail(fmt.Sprintf("answer of kind %d to the offer of a single key", kind))
	case kind == answerEmpty:
		d.addEmptyInterval(scope.toInterval(d.keySize))
	case kind == answerList:
		d.decodeList(scope)
	default:
		d.decodeSplit(scope, kind)
	}
}

func (d *answerDecoder) decodeList(scope prefix) {
	remoteKeys := make([]remoteKey, d.ReadBounded(leafCapacity))
	for index := range remoteKeys {
		remoteKeys[index].fingerprint = d.ReadUint64()
	}
	d.tasks = append(d.tasks, &scanTask{remaining: scope.toInterval(d.keySize), remoteKeys: remoteKeys, firstOfferIndex: d.offerCount})
	d.offerCount += len(remoteKeys)
}

func (d *answerDecoder) decodeSplit(scope prefix, kind answerKind) {
	shape := int(d.ReadBounded(8 * maxKeySize * maxSplitWidth))
	baseLength, width := scope.length+shape/maxSplitWidth, shape%maxSplitWidth+1
	if baseLength+width > 8*d.keySize {
		d.Fail(fmt.Sprintf("split into prefixes of %d bits exceeds the key's %d", baseLength+width, 8*d.keySize))
		return
	}
	base := scope
	for base.length < baseLength {
		base = base.extend(int(d.ReadUint8()), min(8, baseLength-base.length))
	}
	bitmap := d.ReadFixed((1<<width + 7) / 8)
	uncovered := scope.toInterval(d.keySize)
	for digit := 0; digit < 1<<width && d.Err() == nil; digit++ {
		if bitmap[digit/8]>>(digit%8)&1 == 0 {
			continue
		}
		part := base.extend(digit, width)
		if kind == answerSplit {
			bounds := part.toInterval(d.keySize)
			d.addEmptyInterval(interval{uncovered.lower, bounds.lower})
			uncovered.lower = bounds.upper
		}
		d.tasks = append(d.tasks, &compareTask{scope: part, fingerprint: d.ReadUint64(), offerIndex: d.offerCount})
		d.offerCount++
	}
	if kind == answerSplit && uncovered.lower != nil {
		d.addEmptyInterval(uncovered)
	}
}

// addEmptyInterval records that the remote has no key in bounds.
func (d *answerDecoder) addEmptyInterval(bounds interval) {
	if !bytes.Equal(bounds.lower, bounds.upper) {
		d.tasks = append(d.tasks, &scanTask{remaining: bounds})
	}
}
