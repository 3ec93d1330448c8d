package api

import (
	"crypto/hmac"
	"net"
	"net/http"
	"path/filepath"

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
	proof := apitype.PeerProof{ClientAddress: call.request.RemoteAddr, ServerAddress: serverAddress.String()}
	proof.Proof = config.ComputePeerProof(s.token, challenge, proof.ClientAddress, proof.ServerAddress)
	expected := config.ComputeClientProof(s.token, challenge, proof.ClientAddress, proof.ServerAddress)
	var err error
	if hmac.Equal([]byte(expected), []byte(call.request.Header.Get(apitype.HeaderClientProof))) {
		proof.Directory, err = filepath.Abs(s.peer.GetOriginalDirectory())
	}
	return proof, err
}
