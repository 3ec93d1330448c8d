package wiretest

import (
	"encoding/binary"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The message types. They and the encoders below are independent of the product's, so a change of the
// wire format fails the tests.
const (
	TypeSelect         byte = 0x01
	TypeClaims         byte = 0x02
	TypeAnnounce       byte = 0x03
	TypeRequestClaims  byte = 0x04
	TypeExchangeStart  byte = 0x05
	TypeExchangeStep   byte = 0x06
	TypeExchangeRefuse byte = 0x07
	TypeContentRefs    byte = 0x08
	TypeDigest         byte = 0x09
	TypeDeclineProject byte = 0x0b
	TypeStoreFailure   byte = 0x0c
	TypeCredit         byte = 0x0d
	TypeAccess         byte = 0x0e
	TypeRequestTree    byte = 0x10
	TypeRequestBlobs   byte = 0x11
	TypeReply          byte = 0x12
	TypeCancel         byte = 0x13
	TypeWatch          byte = 0x14
	TypeUnwatch        byte = 0x15
	TypeOffer          byte = 0x16
	TypePushNotice     byte = 0x18
	TypeOverload       byte = 0x19
	TypeSubscribe      byte = 0x1a
	TypePush           byte = 0x1b
	TypeBusy           byte = 0x1c
	TypeGrant          byte = 0x1d
	TypeDeclineGrant   byte = 0x1e
)

// EncodeWithID returns a message that starts with the id of an exchange, a request or a watch.
func EncodeWithID(messageType byte, id uint64, fields ...[]byte) []byte {
	return append(binary.AppendUvarint([]byte{messageType}, id), slices.Concat(fields...)...)
}

// EncodeWithProject returns a message that starts with a project id.
func EncodeWithProject(messageType byte, project claim.ProjectID, body ...byte) []byte {
	return slices.Concat([]byte{messageType}, project[:], body)
}

// EncodeTreeKey returns the field that names a tree of a project.
func EncodeTreeKey(project claim.ProjectID, root tree.Root) []byte {
	return tree.AppendRoot(project[:], root)
}

// EncodePush returns a push of one encoded claim with its inline blobs.
func EncodePush(claimData []byte, blobs ...[]byte) []byte {
	return codec.AppendBytes(codec.AppendBytes([]byte{TypeClaims, 1}, claimData), EncodeBlobs(blobs...))
}

// EncodeBlobs returns the body of a reply.
func EncodeBlobs(blobs ...[]byte) (body []byte) {
	for _, data := range blobs {
		body = append(binary.BigEndian.AppendUint32(body, uint32(len(data))), data...)
	}
	return body
}
