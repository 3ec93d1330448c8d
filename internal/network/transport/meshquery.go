package transport

import (
	"crypto/hmac"
	"crypto/sha256"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

// A hello discloses the mesh id, addresses and names, and anyone on a LAN can cause a dial through mDNS.
// So a listener that is not a known member first has to show that it knows the mesh id, of which mDNS
// announces only 32 bits. TLS authenticates both device ids, so the tag is useless to another pair.

func (t *Transport) computeMeshTag(listener, dialer claim.DeviceID) []byte {
	mac := hmac.New(sha256.New, t.options.MeshID[:])
	mac.Write(listener[:])
	mac.Write(dialer[:])
	return mac.Sum(nil)
}

// queryMesh runs on the dialer, before its hello.
func (h *handshake) queryMesh() error {
	t := h.transport
	if t.options.Authenticator.IsMember(h.device) {
		return nil
	}
	if err := h.sendPackets(encodeResult(nil, nil)); err != nil {
		return err
	}
	tag, err := h.readStep()
	if err == nil && !hmac.Equal(tag, t.computeMeshTag(h.device, t.self)) {
		return errcode.Unauthorized.Errorf("the devices belong to different meshes: device %s does not know this mesh", h.device)
	}
	return err
}

// readFirstStep runs on the listener. It answers a mesh query, if there is one, and returns the encoded hello.
func (h *handshake) readFirstStep() ([]byte, error) {
	if data, err := h.readStep(); len(data) > 0 || err != nil {
		return data, err
	}
	if err := h.sendPackets(encodeResult(h.transport.computeMeshTag(h.transport.self, h.device), nil)); err != nil {
		return nil, err
	}
	return h.readStep()
}
