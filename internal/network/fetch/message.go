package fetch

import (
	"encoding/binary"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// Every message starts with its type and a varint id. docs/protocol.md has the layouts.
const (
	// MinMessageType is the lowest first byte of the messages of this package and of package push.
	MinMessageType = typeRequestTree

	typeRequestTree  byte = 0x10
	typeRequestBlobs byte = 0x11
	typeReply        byte = 0x12
	typeCancel       byte = 0x13
	typeWatch        byte = 0x14
	typeUnwatch      byte = 0x15
	typeOffer        byte = 0x16
	typeBusy         byte = 0x1c
	typeGrant        byte = 0x1d
	typeDecline      byte = 0x1e
)

const (
	// blobHeaderSize is the length of the big-endian size before each blob of a body.
	blobHeaderSize = 4
	// compressedFlag is set in that size if the blob is in the format of package compression.
	compressedFlag = 1 << 31
	// maxBodyBlobCount holds any small file at the smallest chunk size.
	maxBodyBlobCount = 4096
	// maxOpenCallCount bounds the open requests, and the watches, in each direction of a link.
	maxOpenCallCount = 1 << 15
	// maxOwnCallCount is the bound that this peer keeps. The remote's queues may also hold canceled requests.
	maxOwnCallCount = maxOpenCallCount / 2
)

// IsReply reports whether message answers a content request.
func IsReply(message []byte) bool { return len(message) > 0 && message[0] == typeReply }

func startMessage(messageType byte, id uint64, bodyCapacity int) []byte {
	return binary.AppendUvarint(append(transport.AllocateMessage(1 + binary.MaxVarintLen64 + bodyCapacity)[:0], messageType), id)
}

func appendUvarints(message []byte, values ...int) []byte {
	for _, value := range values {
		message = binary.AppendUvarint(message, uint64(value))
	}
	return message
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

func readPriority(decoder *codec.Decoder) priority {
	return priority(decoder.ReadBounded(priorityCount - 1))
}

// noPart is the part index of a request for anything but the chunks of one part.
const noPart = -1

// request asks for the listed blobs, or if there are none, for the body of a tree.
type request struct {
	project  claim.ProjectID
	priority priority
	// slack is the time until the requester's deadline.
	slack time.Duration

	// base is a tree that the requester has, or zero.
	root, base tree.Root

	refs []blob.Ref
	// maxSize bounds the total plain size of the listed blobs in the reply.
	maxSize int
	// watchID names the tree, which has the part partIndex.
	watchID   uint64
	partIndex int
	// isSeek is set for the blobs of a read with RangeRequest.IsSeek.
	isSeek bool
}

// selectClass returns the class in which the reply travels.
func (r request) selectClass(current priority) transport.Class {
	if r.isSeek && current == priorityRead {
		return transport.ClassEdit
	}
	return current.selectClass(r.estimateReplySize())
}

func (r request) isForTree() bool { return len(r.refs) == 0 }

// getExportIndex returns the part as which the request counts at a source that seeds the tree, or noPart.
func (r request) getExportIndex() int {
	if r.isForTree() && !isSmall(r.root.Size) {
		return 0
	}
	return r.partIndex
}

// estimateReplySize is exact only for chunks that are not compressed.
func (r request) estimateReplySize() int {
	if r.isForTree() {
		return int(min(r.root.Size, maxWholeTreeSize))
	}
	return r.maxSize
}

func (r request) encode(id uint64) []byte {
	if r.isForTree() {
		message := appendTreeKey(startMessage(typeRequestTree, id, 2*maxTreeKeySize), treeKey{r.project, r.root})
		message = appendUvarints(message, int(r.priority), int(r.slack.Milliseconds()))
		if message = binary.AppendUvarint(message, r.watchID); r.base.Size == 0 {
			return message
		}
		return tree.AppendRoot(message, r.base)
	}
	message := append(startMessage(typeRequestBlobs, id, (2+len(r.refs))*blob.RefSize), r.project[:]...)
	message = binary.AppendUvarint(appendUvarints(message, int(r.priority), int(r.slack.Milliseconds())), r.watchID)
	seekFlag := 0
	if r.isSeek {
		seekFlag = 1
	}
	message = appendUvarints(message, seekFlag, r.partIndex+1, r.maxSize, len(r.refs))
	for _, ref := range r.refs {
		message = append(message, ref[:]...)
	}
	return message
}

func readRequest(messageType byte, decoder *codec.Decoder) request {
	r := request{project: claim.ProjectID(decoder.ReadRef()), partIndex: noPart}
	if messageType == typeRequestTree {
		r.root = tree.ReadRoot(decoder)
	}
	r.priority, r.slack = readPriority(decoder), time.Duration(decoder.ReadBounded(maxSlack.Milliseconds()))*time.Millisecond
	switch r.watchID = decoder.ReadUvarint(); {
	case messageType == typeRequestBlobs:
		r.isSeek = decoder.ReadBounded(1) == 1
		r.partIndex = int(decoder.ReadBounded(maxPartCount)) - 1
		r.maxSize, r.refs = int(decoder.ReadBounded(blob.MaxSize)), make([]blob.Ref, decoder.ReadBounded(maxPartRefCount))
		for index := range r.refs {
			r.refs[index] = decoder.ReadRef()
		}
		if len(r.refs) == 0 {
			decoder.Fail("a blob request lists no blob")
		}
	case decoder.Len() > 0:
		if r.base = tree.ReadRoot(decoder); r.base.Size == 0 {
			decoder.Fail("the base of a tree request is empty")
		}
	case r.root.Size > maxWholeTreeSize:
		decoder.Fail("a tree request without a base names a large tree")
	}
	return r
}

func appendBlobHeader(message []byte, payload compression.Payload) []byte {
	header := uint32(len(payload.Data))
	if payload.IsCompressed {
		header |= compressedFlag
	}
	return binary.BigEndian.AppendUint32(message, header)
}

// readBodyBlobs splits the body of a reply or a push. It decompresses nothing.
func readBodyBlobs(body []byte) ([]compression.Payload, error) {
	var blobs []compression.Payload
	decoder := codec.NewDecoder(body)
	for decoder.Len() > 0 {
		if len(blobs) == maxBodyBlobCount {
			decoder.Fail("too many blobs in a body")
		} else if header := decoder.ReadFixed(blobHeaderSize); header != nil {
			field := binary.BigEndian.Uint32(header)
			blobs = append(blobs, compression.Payload{Data: decoder.ReadFixed(int(field &^ compressedFlag)), IsCompressed: field&compressedFlag != 0})
		}
	}
	return blobs, decoder.Finish()
}

func sumPlainSizes(payloads []compression.Payload) (total int64) {
	for _, payload := range payloads {
		total += int64(payload.PlainSize())
	}
	return total
}

// watch asks for offers of a tree, now and as its parts arrive.
type watch struct {
	key      treeKey
	priority priority
	// isFetchingForLAN tells a device on the same LAN that the watcher expects to get the tree from outside.
	isFetchingForLAN bool
	// author, if not zero, says that the watcher accepts to wait for the parts that other devices get from the author.
	author claim.DeviceID
}

func (w watch) encode(id uint64) []byte {
	message := appendTreeKey(startMessage(typeWatch, id, maxTreeKeySize+2+len(w.author)), w.key)
	if message = codec.AppendBool(append(message, byte(w.priority)), w.isFetchingForLAN); w.author == (claim.DeviceID{}) {
		return message
	}
	return append(message, w.author[:]...)
}

func readWatch(decoder *codec.Decoder) watch {
	w := watch{key: readTreeKey(decoder), priority: readPriority(decoder), isFetchingForLAN: decoder.ReadBool()}
	if decoder.Len() > 0 {
		if w.author = claim.DeviceID(decoder.ReadRef()); w.author == (claim.DeviceID{}) {
			decoder.Fail("the author of a watch is zero")
		}
	}
	return w
}

// offerKind is what an offer says about a watched tree.
type offerKind uint8

const (
	// offerParts means that the source has the root blob and the listed parts, besides earlier ones.
	offerParts offerKind = iota
	// offerComplete means that the source has the whole tree.
	offerComplete
	// offerIncomplete answers a repeated watch, and withdraws any offerComplete.
	offerIncomplete
	// offerTaken withholds the listed parts, which other devices are getting, until offerReleased lists them.
	offerTaken
	offerReleased
	// offerTakenByHost is offerTaken with the recipient, a host, to which keepers rarely have a link.
	offerTakenByHost
	// offerDelayed precedes offerComplete, and withholds all parts for a time, in which the source pushes them to others.
	offerDelayed
)

type offer struct {
	kind        offerKind
	host        claim.DeviceID
	delay       time.Duration
	partIndexes []int
}

func (o offer) encode(watchID uint64) []byte {
	message := append(startMessage(typeOffer, watchID, 1+len(o.host)+2*len(o.partIndexes)), byte(o.kind))
	switch o.kind {
	case offerTakenByHost:
		message = append(message, o.host[:]...)
	case offerDelayed:
		message = appendUvarints(message, int(o.delay.Milliseconds()))
	}
	return appendUvarints(message, o.partIndexes...)
}

func readOffer(decoder *codec.Decoder) offer {
	result := offer{kind: offerKind(decoder.ReadBounded(int64(offerDelayed)))}
	switch result.kind {
	case offerTakenByHost:
		result.host = claim.DeviceID(decoder.ReadRef())
	case offerDelayed:
		result.delay = time.Duration(decoder.ReadBounded(maxPushedDelay.Milliseconds())) * time.Millisecond
	}
	for decoder.Len() > 0 && len(result.partIndexes) < maxPartCount {
		result.partIndexes = append(result.partIndexes, int(decoder.ReadBounded(maxPartCount-1)))
	}
	return result
}
