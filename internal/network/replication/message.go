package replication

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// Every message starts with its type. docs/protocol.md has the layouts.
const (
	typeSelect         byte = 0x01
	typeClaims         byte = 0x02
	typeAnnounce       byte = 0x03
	typeRequestClaims  byte = 0x04
	typeExchangeStart  byte = 0x05
	typeExchangeStep   byte = 0x06
	typeExchangeRefuse byte = 0x07
	typeContentRefs    byte = 0x08
	typeDigest         byte = 0x09
	typeDecline        byte = 0x0b
	typeStoreFailure   byte = 0x0c
	typeCredit         byte = 0x0d
	typeAccess         byte = 0x0e
	// The types from minFeatureType on belong to optional features. A device ignores those that it does not know.
	minFeatureType byte = 0x20
)

// maxListLength is the most claims, ranks or refs in one message.
const maxListLength = 4096

// startClaims begins a message to which claims of one project are added with appendClaim.
// isLive distinguishes a push of new claims from the answer to a request.
func startClaims(isLive bool, capacity int) []byte {
	return codec.AppendBool(append(make([]byte, 0, 2+capacity), typeClaims), isLive)
}

func appendClaim(message, data, content []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes(message, data), content)
}

// startList begins an announcement or a request, to which fixed-size items are appended.
func startList(messageType byte, project claim.ProjectID, capacity int) []byte {
	return append(append(make([]byte, 0, 1+len(project)+capacity), messageType), project[:]...)
}

// readList returns the rest of a message as items of itemSize bytes.
func readList(decoder *codec.Decoder, itemSize int) [][]byte {
	items := make([][]byte, min(decoder.Len()/itemSize, maxListLength))
	for index := range items {
		items[index] = decoder.ReadFixed(itemSize)
	}
	return items
}

func readRefs(decoder *codec.Decoder) []blob.Ref {
	items := readList(decoder, blob.RefSize)
	refs := make([]blob.Ref, len(items))
	for index, item := range items {
		refs[index] = blob.Ref(item)
	}
	return refs
}

// exchangeID identifies an exchange on one link. Its lowest bit is set on the initiator's side, so
// the receiver of a message inverts that bit.
type exchangeID uint64

func (id exchangeID) isInitiator() bool { return id&1 == 1 }

func (id exchangeID) startMessage(messageType byte) []byte {
	return binary.AppendUvarint([]byte{messageType}, uint64(id))
}

func readExchangeID(decoder *codec.Decoder) exchangeID { return exchangeID(decoder.ReadUvarint() ^ 1) }
