package client

import "github.com/permanode-mesh/pmesh/internal/base/config"

// Open returns a client of the peer whose directory is directory. It does not connect yet. It sends the
// token only to a server that proves that it has the token, and otherwise fails with ErrUnverifiedPeer.
func Open(directory string) (*Client, error) {
	token, err := config.ReadToken(directory)
	if err != nil {
		return nil, err
	}
	address, err := config.ReadAPIAddress(directory)
	if err != nil {
		return nil, err
	}
	opened := New(address, token)
	opened.directory, opened.requiresDirectConnection = directory, true
	return opened, nil
}
