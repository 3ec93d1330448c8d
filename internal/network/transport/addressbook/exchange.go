package addressbook

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// An exchange makes the members' records of two books equal. Each message is answered only if it shows a difference, and
// neither side keeps state between messages:
//
//	A: stepSummary   one hash of the whole book
//	B: stepDigests   one hash for each of 64 buckets
//	A: stepOffer     the buckets that differ, and the hashes of A's records in them
//	B: stepRequest   the same of B, after the records that A lacks
//	A:               the records that B lacks
const (
	stepSummary = iota
	stepDigests
	stepOffer
	stepRequest

	bucketCount = 64
	hashSize    = 8
)

func getBucket(device claim.DeviceID) int { return int(device[0]) % bucketCount }

// StartExchange returns the first message of an exchange.
func (b *Book) StartExchange() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return binary.BigEndian.AppendUint64([]byte{stepSummary}, computeHash(b.getDigestsLocked()))
}

// RestartExchange returns a first message that skips stepSummary, for books that probably differ.
func (b *Book) RestartExchange() []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return append([]byte{stepDigests}, b.getDigestsLocked()...)
}

// IsExchangeStart reports whether message is a result of StartExchange.
func IsExchangeStart(message []byte) bool { return len(message) > 0 && message[0] == stepSummary }

// StepExchange answers a message of an exchange with a record list for the other side to merge,
// and the next message. Either may be empty.
func (b *Book) StepExchange(message []byte) (list, reply []byte, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	decoder := codec.NewDecoder(message)
	switch step := decoder.ReadUint8(); step {
	case stepSummary:
		if digests := b.getDigestsLocked(); decoder.ReadUint64() != computeHash(digests) {
			reply = append([]byte{stepDigests}, digests...)
		}
	case stepDigests:
		var bucketMask uint64
		for bucket, digests := 0, b.getDigestsLocked(); bucket < bucketCount; bucket++ {
			if !bytes.Equal(decoder.ReadFixed(hashSize), digests[bucket*hashSize:][:hashSize]) {
				bucketMask |= 1 << bucket
			}
		}
		if bucketMask != 0 {
			reply = b.encodeHashesLocked(stepOffer, bucketMask)
		}
	case stepOffer, stepRequest:
		bucketMask := decoder.ReadUint64()
		list = b.encodeMissingLocked(bucketMask, readHashes(decoder))
		if step == stepOffer {
			reply = b.encodeHashesLocked(stepRequest, bucketMask)
		}
	default:
		decoder.Fail(fmt.Sprintf("address exchange step %d is unknown", step))
	}
	if err := decoder.Finish(); err != nil {
		return nil, nil, err
	}
	return list, reply, nil
}

func (b *Book) getDigestsLocked() []byte {
	if b.digests != nil {
		return b.digests
	}
	var buckets [bucketCount][]uint64
	for device, current := range b.records {
		if current.pool == poolMember {
			buckets[getBucket(device)] = append(buckets[getBucket(device)], current.hash)
		}
	}
	var encoded []byte
	for _, hashes := range buckets {
		slices.Sort(hashes)
		encoded = appendHashes(encoded[:0], hashes)
		b.digests = binary.BigEndian.AppendUint64(b.digests, computeHash(encoded))
	}
	return b.digests
}

// encodeHashesLocked includes non-members, so that a device without a catalog is not sent what it has.
func (b *Book) encodeHashesLocked(step byte, bucketMask uint64) []byte {
	var hashes []uint64
	for device, current := range b.records {
		if bucketMask&(1<<getBucket(device)) != 0 {
			hashes = append(hashes, current.hash)
		}
	}
	return appendHashes(binary.BigEndian.AppendUint64([]byte{step}, bucketMask), hashes)
}

func (b *Book) encodeMissingLocked(bucketMask uint64, remoteHashes map[uint64]bool) (list []byte) {
	for device, current := range b.records {
		if current.pool == poolMember && bucketMask&(1<<getBucket(device)) != 0 && !remoteHashes[current.hash] {
			list = codec.AppendBytes(list, current.data)
		}
	}
	return list
}

func appendHashes(buffer []byte, hashes []uint64) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(hashes)))
	for _, hash := range hashes {
		buffer = binary.BigEndian.AppendUint64(buffer, hash)
	}
	return buffer
}

func readHashes(decoder *codec.Decoder) map[uint64]bool {
	hashes := map[uint64]bool{}
	for range decoder.ReadBounded(maxRecordCount + 2*MaxNonMemberCount) {
		hashes[decoder.ReadUint64()] = true
	}
	return hashes
}
