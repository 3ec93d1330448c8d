package catalog

import (
	"encoding/binary"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// meshMagic starts an encoded Mesh. Its last byte is the format version.
const meshMagic = "PMM\x01"

// Mesh holds the parameters that are fixed when a mesh is created. The mesh id is their hash, so a
// joining device can check them against its invite.
type Mesh struct {
	Founder claim.DeviceID
	// RecoveryKey is the public key that signs recovery statements.
	RecoveryKey       claim.DeviceID
	ChunkSize         int
	FounderName       string
	FounderMemberName string
}

// ID returns the mesh id.
func (m Mesh) ID() blob.Ref { return blob.ComputeRef(m.encode()) }

func (m Mesh) encode() []byte {
	data := append(append([]byte(meshMagic), m.Founder[:]...), m.RecoveryKey[:]...)
	data = binary.AppendUvarint(data, uint64(m.ChunkSize))
	return codec.AppendBytes(codec.AppendBytes(data, m.FounderName), m.FounderMemberName)
}

// Credentials is the part of the catalog that a device needs before it has synced anything: the mesh,
// its chain of admissions, the recovery statements and its own subscriptions.
type Credentials struct {
	Mesh Mesh
	// Claims holds encoded catalog claims.
	Claims [][]byte
}

// Encode returns the credentials followed by a SHA-256 checksum.
func (c Credentials) Encode() []byte {
	data := appendClaims(c.Mesh.encode(), c.Claims)
	checksum := blob.ComputeRef(data)
	return append(data, checksum[:]...)
}

// DecodeCredentials is the inverse of Credentials.Encode. The result aliases data.
func DecodeCredentials(data []byte) (Credentials, error) {
	decoder := codec.NewDecoder(data)
	if string(decoder.ReadFixed(len(meshMagic))) != meshMagic {
		decoder.Fail("not credentials of format version 1")
	}
	credentials := Credentials{
		Mesh: Mesh{
			Founder:           claim.DeviceID(decoder.ReadRef()),
			RecoveryKey:       claim.DeviceID(decoder.ReadRef()),
			ChunkSize:         int(decoder.ReadBounded(tree.MaxMeanChunkSize)),
			FounderName:       readName(decoder),
			FounderMemberName: readName(decoder),
		},
		Claims: readClaims(decoder),
	}
	if expected := blob.ComputeRef(data[:len(data)-decoder.Len()]); decoder.ReadRef() != expected {
		decoder.Fail("checksum mismatch")
	}
	if err := decoder.Finish(); err != nil {
		return Credentials{}, errcode.Invalid.Errorf("decode credentials: %w", err)
	}
	return credentials, nil
}

// VerifyClaims decodes the claims and verifies their signatures.
func (c Credentials) VerifyClaims() ([]*claim.Claim, error) {
	claims := make([]*claim.Claim, len(c.Claims))
	for index, data := range c.Claims {
		var err error
		if claims[index], err = claim.Decode(data); err != nil {
			return nil, err
		}
	}
	return claims, verifySignatures(claims...)
}

// verifySignatures uses a temporary verifier: it runs rarely, and a key cache would stay resident.
func verifySignatures(claims ...*claim.Claim) error {
	return claim.NewVerifier().VerifyClaims(claims...)
}

func appendClaims(data []byte, claims [][]byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(claims)))
	for _, encoded := range claims {
		data = codec.AppendBytes(data, encoded)
	}
	return data
}

func readClaims(decoder *codec.Decoder) [][]byte {
	const minClaimSize = 128
	claims := make([][]byte, decoder.ReadCount(minClaimSize))
	for index := range claims {
		claims[index] = decoder.ReadBytes()
	}
	return claims
}
