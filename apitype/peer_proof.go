package apitype

// HeaderClientProof shows, in a request for a PeerProof, that the client has the token.
const HeaderClientProof = "Pmesh-Client-Proof"

// PeerProof is the response of GET /v1/proof, which needs no token. It shows that the server has the token.
type PeerProof struct {
	Proof string `json:"proof"`
	// ClientAddress and ServerAddress are the ends of the server's connection, which Proof covers.
	ClientAddress string `json:"client_address"`
	ServerAddress string `json:"server_address"`
	// Directory is the absolute path of the peer directory. It is set only for a valid HeaderClientProof.
	Directory string `json:"directory,omitempty"`
}
