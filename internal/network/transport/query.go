package transport

import (
	"context"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
)

// queryPrefix starts the payload of a query. The payload of an invite starts with 16 random bytes.
const queryPrefix = "pmesh peer query"

// QueryDevice returns the response of the Options.AnswerQuery of device. The request takes the path of an invite, so
// neither device has to accept the other as a member.
func (t *Transport) QueryDevice(ctx context.Context, device claim.DeviceID, request []byte) ([]byte, error) {
	if err := t.checkNotPaused(); err != nil {
		return nil, err
	}
	targets := map[claim.DeviceID]inviteTarget{}
	for _, id := range append([]claim.DeviceID{device}, t.book.Lookup(device).Relays...) {
		if id == device || (id != t.self && t.options.Authenticator.IsMember(id)) {
			targets[id] = inviteTarget{addresses: t.listDialAddresses(id), hostNames: t.book.Lookup(id).ListEndpoints()}
		}
	}
	query := InviteRequest{Key: t.options.Key, MeshID: t.options.MeshID, Issuer: device, Payload: slices.Concat([]byte(queryPrefix), request)}
	failedForwarders := map[claim.DeviceID]bool{}
	for {
		conn, err := dialIssuer(ctx, t.host, device, targets, failedForwarders)
		if err != nil {
			return nil, err
		}
		response, err := exchangeBoxes(ctx, conn.Conn, query)
		p2phost.Abort(conn.Conn)
		if err == nil || conn.device == device || failedForwarders[conn.device] {
			return response, err
		}
		failedForwarders[conn.device] = true
	}
}
