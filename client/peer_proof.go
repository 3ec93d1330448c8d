package client

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/config"
)

const maxProofResponseSize = 16 << 10

// ErrUnverifiedPeer means that the program at the API address did not prove that it has the API token. It
// was sent neither the token nor the request.
var ErrUnverifiedPeer = errors.New("the program at this address did not prove that it has the peer's api.token")

// dialVerifiedConn returns a connection whose other end has proved that it has the token. Each connection
// is verified, because another program can bind the port whenever the peer stops.
func (c *Client) dialVerifiedConn(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := dialUploadConn(ctx, network, address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })
	if err = c.verifyPeer(conn); !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

func (c *Client) verifyPeer(conn net.Conn) error {
	challenge := rand.Text()
	clientProof := config.ComputeClientProof(c.token, challenge, conn.LocalAddr().String(), conn.RemoteAddr().String())
	request, err := http.NewRequest(http.MethodGet, "http://"+c.address+"/v1/proof?challenge="+challenge, nil)
	if err != nil {
		return err
	}
	request.Header.Set(apitype.HeaderClientProof, clientProof)
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProofResponseSize)), request)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnverifiedPeer, err)
	}
	defer response.Body.Close()
	actual, err := decodeJSON[apitype.PeerProof](response.Body)
	if c.requiresDirectConnection || actual.ClientAddress == "" { // Earlier releases report no addresses.
		actual.ClientAddress, actual.ServerAddress = conn.LocalAddr().String(), conn.RemoteAddr().String()
	}
	expected := config.ComputePeerProof(c.token, challenge, actual.ClientAddress, actual.ServerAddress)
	if err != nil || !hmac.Equal([]byte(expected), []byte(actual.Proof)) {
		return ErrUnverifiedPeer
	}
	if c.requiresDirectConnection && config.IsCopyOfPeerDirectory(c.directory, actual.Directory, c.token) {
		return &net.OpError{Op: "dial", Net: "tcp", Addr: conn.RemoteAddr(), Err: fmt.Errorf("its copy in %s answers at this address", actual.Directory)}
	}
	return nil
}
