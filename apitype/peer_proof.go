package apitype

// PeerProof is the response of GET /v1/proof, which needs no token. It shows that the server has the token.
type PeerProof struct {
	Proof string `json:"proof"`
}
