package transport

import (
	"crypto/ed25519"
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/nacl/box"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const boxNonceSize = 24

func deriveSharedKey(key ed25519.PrivateKey, remote claim.DeviceID) (*[32]byte, error) {
	publicKey, ok := x25519.EdPublicKeyToX25519(remote[:])
	if !ok {
		return nil, errcode.Invalid.Errorf("device id %s is not a public key", remote)
	}
	var sharedKey [32]byte
	box.Precompute(&sharedKey, (*[32]byte)(publicKey), (*[32]byte)(x25519.EdPrivateKeyToX25519([]byte(key))))
	return &sharedKey, nil
}

func sealBox(sharedKey *[32]byte, message []byte) []byte {
	var nonce [boxNonceSize]byte
	_, _ = rand.Read(nonce[:])
	return box.SealAfterPrecomputation(nonce[:], message, &nonce, sharedKey)
}

func openBox(sharedKey *[32]byte, sealed []byte) ([]byte, error) {
	if len(sealed) >= boxNonceSize {
		if message, ok := box.OpenAfterPrecomputation(nil, sealed[boxNonceSize:], (*[boxNonceSize]byte)(sealed), sharedKey); ok {
			return message, nil
		}
	}
	return nil, errcode.Invalid.Errorf("invite message of %d bytes cannot be decrypted", len(sealed))
}
