package fetch

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Every message starts with its type and a varint id. docs/protocol.md has the layouts.
const (
	// MinMessageType is the lowest first byte of the messages of this package.
	MinMessageType = typeRequestTree

	typeRequestTree  byte = 0x10
	typeRequestBlobs byte = 0x11
	typeReply        byte = 0x12
	typeCancel       byte = 0x13
	typeWatch        byte = 0x14
	typeUnwatch      byte = 0x15
	typeOffer        byte = 0x16

	typeOfferStripes   byte = 0x17
	typeRequestStripes byte = 0x18
	typeStripe         byte = 0x19
	typeHint           byte = 0x1a
	typeExternalPart   byte = 0x1b
)

const (
	// blobHeaderSize is the length of the big-endian size before each blob of a reply.
	blobHeaderSize = 4
	// compressedFlag is set in that size if the blob is in the format of package compression.
	compressedFlag = 1 << 31
)

func appendBlobHeader(message []byte, payload compression.Payload) []byte {
	header := uint32(len(payload.Data))
	if payload.IsCompressed {
		header |= compressedFlag
	}
	return binary.BigEndian.AppendUint32(message, header)
}

func sumPlainSizes(payloads []compression.Payload) (total int64) {
	for _, payload := range payloads {
		total += int64(payload.PlainSize())
	}
	return total
}

// IsReply reports whether message answers a content request.
func IsReply(message []byte) bool { return len(message) > 0 && message[0] == typeReply }

func startMessage(messageType byte, id uint64, bodyCapacity int) []byte {
	return binary.AppendUvarint(append(transport.AllocateMessage(1 + binary.MaxVarintLen64 + bodyCapacity)[:0], messageType), id)
}

// treeKey identifies a tree or subtree of a project.
type treeKey struct {
	project claim.ProjectID
	root    tree.Root
}

const maxTreeKeySize = 2*blob.RefSize + 1 + binary.MaxVarintLen64

func appendTreeKey(message []byte, key treeKey) []byte {
	return tree.AppendRoot(append(message, key.project[:]...), key.root)
}

func readTreeKey(decoder *codec.Decoder) treeKey {
	return treeKey{project: claim.ProjectID(decoder.ReadRef()), root: tree.ReadRoot(decoder)}
}

// replyMode says how a tree request may be answered. Each mode includes the lesser ones.
type replyMode uint8

const (
	modeImmediate replyMode = iota
	// modeWaiting lets a source that is fetching the tree itself reply when that ends.
	modeWaiting
	// modeStriped lets the body arrive as a stripedReply.
	modeStriped
)

// treeRequest asks for every blob of a tree, or for those that it has beyond a base.
type treeRequest struct {
	key      treeKey
	priority priority
	mode     replyMode
	// base is a tree that the requester has, or zero.
	base tree.Root
}

func (r treeRequest) encode(id uint64) []byte {
	message := appendTreeKey(startMessage(typeRequestTree, id, 2*maxTreeKeySize), r.key)
	if message = append(message, byte(r.priority), byte(r.mode)); r.base.Size == 0 {
		return message
	}
	return tree.AppendRoot(message, r.base)
}

func readTreeRequest(decoder *codec.Decoder) treeRequest {
	request := treeRequest{key: readTreeKey(decoder), priority: readPriority(decoder), mode: replyMode(decoder.ReadBounded(int64(modeStriped)))}
	if decoder.Len() > 0 {
		if request.base = tree.ReadRoot(decoder); request.base.Size == 0 {
			decoder.Fail("the base of a tree request is empty")
		}
	} else if !fitsOneReply(request.key.root) {
		decoder.Fail("whole-tree request for a large tree")
	}
	return request
}

func readPriority(decoder *codec.Decoder) priority {
	return priority(decoder.ReadBounded(int64(priorityOldVersion)))
}

// noPart is the part index of a request for tree nodes.
const noPart = -1

// blobRequest asks for nodes of a watched tree, or for chunks of one of its parts. Without a watch,
// it asks for one-chunk files.
type blobRequest struct {
	watchID   uint64
	partIndex int
	priority  priority
	// maxSize bounds the total plain size of the blobs in the reply.
	maxSize int
	refs    []blob.Ref
	// mayDefer lets the source refuse a part that has already left its LAN.
	mayDefer bool
}

// isLong reports whether the request is for a part that consists of one large chunk.
func (r blobRequest) isLong() bool { return r.partIndex != noPart && r.maxSize > partSize }

func (r blobRequest) encode(id uint64) []byte {
	message := startMessage(typeRequestBlobs, id, 24+len(r.refs)*blob.RefSize)
	for _, field := range []uint64{r.watchID, uint64(r.partIndex + 1), uint64(r.priority), uint64(r.maxSize), uint64(len(r.refs))} {
		message = binary.AppendUvarint(message, field)
	}
	for _, ref := range r.refs {
		message = append(message, ref[:]...)
	}
	return codec.AppendBool(message, r.mayDefer)
}

func readBlobRequest(decoder *codec.Decoder) blobRequest {
	request := blobRequest{
		watchID:   decoder.ReadUvarint(),
		partIndex: int(decoder.ReadBounded(maxPartCount)) - 1,
		priority:  readPriority(decoder),
		maxSize:   int(decoder.ReadBounded(blob.MaxSize)),
		refs:      make([]blob.Ref, decoder.ReadBounded(maxPartRefCount)),
	}
	for index := range request.refs {
		request.refs[index] = decoder.ReadRef()
	}
	request.mayDefer = decoder.ReadBool()
	return request
}

// readReplyBlobs splits the body of a reply. It decompresses nothing.
func readReplyBlobs(body []byte) ([]compression.Payload, error) {
	var blobs []compression.Payload
	decoder := codec.NewDecoder(body)
	for decoder.Len() > 0 {
		if len(blobs) == maxReplyBlobCount {
			decoder.Fail("too many blobs in a reply")
		} else if header := decoder.ReadFixed(blobHeaderSize); header != nil {
			field := binary.BigEndian.Uint32(header)
			blobs = append(blobs, compression.Payload{Data: decoder.ReadFixed(int(field &^ compressedFlag)), IsCompressed: field&compressedFlag != 0})
		}
	}
	return blobs, decoder.Finish()
}

// offerKind is what an offer says about a watched tree.
type offerKind uint8

const (
	// offerParts means that the source has the root blob and the listed parts, besides earlier ones.
	offerParts offerKind = iota
	// offerComplete means that the source has the whole tree.
	offerComplete
	// offerUploaded means that the source is sending the listed parts to other peers.
	offerUploaded
	// offerReserved means that a source on the same LAN is fetching the listed parts from outside, and offerReleased
	// that it has stopped without getting them.
	offerReserved
	offerReleased
	// offerExternal means that the listed parts have already left the source's LAN.
	offerExternal
	// offerIncomplete answers a repeated watch, and withdraws any offerComplete.
	offerIncomplete
)

type offer struct {
	kind        offerKind
	partIndexes []int
}

func (o offer) encode(watchID uint64) []byte {
	message := append(startMessage(typeOffer, watchID, 1+2*len(o.partIndexes)), byte(o.kind))
	for _, partIndex := range o.partIndexes {
		message = binary.AppendUvarint(message, uint64(partIndex))
	}
	return message
}

func readOffer(decoder *codec.Decoder) offer {
	result := offer{kind: offerKind(decoder.ReadBounded(int64(offerIncomplete)))}
	for decoder.Len() > 0 && len(result.partIndexes) < maxPartCount {
		result.partIndexes = append(result.partIndexes, int(decoder.ReadBounded(maxPartCount-1)))
	}
	return result
}
