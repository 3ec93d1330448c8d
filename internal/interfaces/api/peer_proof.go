package api

import (
	"net"
	"net/http"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// peerProofRoute needs no token: a client calls it to decide whether to send one.
const peerProofRoute = "/v1/proof"

func (s *Server) getPeerProof(call *call) (apitype.PeerProof, error) {
	challenge := call.request.URL.Query().Get("challenge")
	if challenge == "" {
		return apitype.PeerProof{}, errcode.Invalid.Errorf("parameter challenge, a random string, is required")
	}
	serverAddress := call.request.Context().Value(http.LocalAddrContextKey).(net.Addr)
	return apitype.PeerProof{Proof: config.ComputePeerProof(s.token, challenge, call.request.RemoteAddr, serverAddress.String())}, nil
}
