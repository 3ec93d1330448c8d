package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A device that is not a member gets no relay circuit. Instead any member passes one small request
// on to the issuer, and the response back. Both are encrypted between the two device keys, so that
// member cannot read the invite's secret.
const (
	inviteService        = "transport.invite"
	maxInviteRequestSize = 16 << 10
	// forwarderDelay is the lead of the issuer's own addresses over those of its relays.
	forwarderDelay = 300 * time.Millisecond
	// inviteRetryDelay bounds the delay before the first retry, and doubles for each further one.
	inviteRetryDelay    = time.Second
	maxInviteRetryCount = 3
)

// InviteRequest is what a device needs to redeem an invite before it has a Transport.
type InviteRequest struct {
	Key    ed25519.PrivateKey
	MeshID blob.Ref
	Issuer claim.DeviceID
	// Addresses is the result of the issuer's ListAddresses.
	Addresses []string
	// Directory is the future Options.Directory, which must exist. It gets the issuer's address book.
	Directory string
	// Payload goes to the issuer's Authenticator.RedeemInvite.
	Payload []byte
}

// ListAddresses returns the addresses at which an invite of this device can be redeemed: its own as
// HOST:PORT, and the external ones of its relays as DEVICE@HOST:PORT.
func (t *Transport) ListAddresses() []string {
	location := t.location.getPublished()
	addresses := location.ListTexts()
	for _, relay := range location.Relays {
		if !t.options.Authenticator.IsMember(relay) { // The record keeps a revoked relay until another one replaces it.
			continue
		}
		for _, text := range selectExternalAddresses(t.book.Lookup(relay)).ListTexts() {
			addresses = append(addresses, fmt.Sprintf("%s@%s", relay, text))
		}
	}
	return addresses
}

// selectExternalAddresses keeps the endpoints and one address of each IP version, a public one if there is any.
func selectExternalAddresses(location addressbook.Location) addressbook.Location {
	all := location.Addresses
	location.Addresses = nil
	for _, isIPv4 := range []bool{true, false} {
		candidates := slices.DeleteFunc(slices.Clone(all), func(address netip.AddrPort) bool { return address.Addr().Is4() != isIPv4 })
		if len(candidates) > 0 {
			location.Addresses = append(location.Addresses, candidates[max(slices.IndexFunc(candidates, isPublicAddress), 0)])
		}
	}
	return location
}

// inviteTarget is how a device of an invite is dialed.
type inviteTarget struct {
	addresses []netip.AddrPort
	hostNames []endpoint.Endpoint
}

func parseInviteAddresses(issuer claim.DeviceID, texts []string) (map[claim.DeviceID]inviteTarget, error) {
	targets := map[claim.DeviceID]inviteTarget{}
	for _, text := range texts {
		device, hostPort := issuer, text
		var deviceErr error
		if deviceText, rest, hasDevice := strings.Cut(text, "@"); hasDevice {
			hostPort, deviceErr = rest, device.UnmarshalText([]byte(deviceText))
		}
		parsed, err := endpoint.Parse(hostPort)
		if err := cmp.Or(deviceErr, err); err != nil {
			return nil, errcode.Invalid.Errorf("invite address %q: %w", text, err)
		}
		target := targets[device]
		if address := parsed.AddrPort(); address.IsValid() {
			target.addresses = append(target.addresses, address)
		} else {
			target.hostNames = append(target.hostNames, parsed)
		}
		targets[device] = target
	}
	return targets, nil
}

// RedeemInvite returns the response of the issuer's Authenticator.RedeemInvite, which must be idempotent. An issuer
// that many devices join at once misses deadlines, so a failure other than a refusal is retried after a random delay.
func RedeemInvite(ctx context.Context, request InviteRequest) ([]byte, error) {
	failedForwarders := map[claim.DeviceID]bool{}
	for retryCount := 0; ; retryCount++ {
		response, err := sendInviteRequest(ctx, request, failedForwarders)
		isTransient := err != nil && errcode.Classify(err) == errcode.Internal && !platform.IsConnectionRefused(err) && !errors.Is(err, p2phost.ErrOutdatedPeer)
		if !isTransient || retryCount == maxInviteRetryCount || timing.Sleep(ctx, rand.N(inviteRetryDelay<<retryCount)) != nil {
			return response, err
		}
	}
}

// sendInviteRequest adds the device that it connected to, if the request fails, to failedForwarders.
func sendInviteRequest(ctx context.Context, request InviteRequest, failedForwarders map[claim.DeviceID]bool) ([]byte, error) {
	targets, err := parseInviteAddresses(request.Issuer, request.Addresses)
	if err != nil {
		return nil, err
	}
	book, err := addressbook.Open(request.Directory, addressbook.AcceptAll)
	if err != nil {
		return nil, err
	}
	host, err := p2phost.New(request.Key)
	if err != nil {
		return nil, err
	}
	defer host.Close()
	conn, err := dialIssuer(ctx, host, request.Issuer, targets, failedForwarders)
	if err != nil {
		return nil, fmt.Errorf("connect to the device that issued the invite: %w", err)
	}
	data, err := exchangeBoxes(ctx, conn.Conn, request)
	if err != nil {
		failedForwarders[conn.device] = conn.device != request.Issuer
		return nil, err
	}
	decoder := codec.NewDecoder(data)
	response := decoder.ReadBytes()
	_, mergeErr := book.Merge(decoder.ReadFixed(decoder.Len()))
	return response, cmp.Or(decoder.Err(), mergeErr, book.Save())
}

// exchangeBoxes sends request.Payload to request.Issuer on conn, and returns the opened response.
func exchangeBoxes(ctx context.Context, conn network.Conn, request InviteRequest) ([]byte, error) {
	sharedKey, err := deriveSharedKey(request.Key, request.Issuer)
	if err != nil {
		return nil, err
	}
	p2phost.GetSocket(conn).Admit()
	sealed, err := sendRequest(ctx, conn, inviteProtocol, slices.Concat(request.MeshID[:], request.Issuer[:], sealBox(sharedKey, request.Payload)))
	if err != nil {
		return nil, err
	}
	return openBox(sharedKey, sealed)
}

// inviteConn is a connection to the issuer or a forwarder.
type inviteConn struct {
	network.Conn
	device claim.DeviceID
}

// dialIssuer connects to the issuer or to one of its relays. A paused or revoked relay accepts the connection and
// forwards nothing, so failedForwarders are dialed only if no other device answers.
func dialIssuer(ctx context.Context, host *p2phost.Host, issuer claim.DeviceID, targets map[claim.DeviceID]inviteTarget, failedForwarders map[claim.DeviceID]bool) (inviteConn, error) {
	var attempts, fallbacks []attempt[inviteConn]
	for device, target := range targets {
		dial := func(ctx context.Context) (inviteConn, error) {
			if device != issuer && timing.Sleep(ctx, forwarderDelay) != nil {
				return inviteConn{}, errSkipped
			}
			conn, err := dialLocation(ctx, host, device, target.addresses, target.hostNames)
			return inviteConn{conn, device}, err
		}
		if failedForwarders[device] {
			fallbacks = append(fallbacks, dial)
		} else {
			attempts = append(attempts, dial)
		}
	}
	conn, err := raceAttempts(ctx, attempts...)
	if err != nil && len(fallbacks) > 0 {
		return raceAttempts(ctx, fallbacks...)
	}
	return conn, err
}

func (t *Transport) serveInvite(stream network.Stream) {
	defer p2phost.Abort(stream.Conn())
	_ = stream.SetDeadline(time.Now().Add(2 * p2phost.HandshakeTimeout))
	t.serveRequests(stream, maxInviteRequestSize, 1, func(ctx context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
		decoder := codec.NewDecoder(request)
		meshID, issuer := decoder.ReadRef(), claim.DeviceID(decoder.ReadRef())
		if err := cmp.Or(decoder.Err(), t.checkMesh(meshID)); err != nil {
			return nil, err
		}
		forwarded := slices.Concat(remote[:], decoder.ReadFixed(decoder.Len()))
		if issuer == t.self {
			return t.redeemSealedInvite(ctx, t.self, forwarded)
		}
		if err := t.checkMember(issuer); err != nil {
			return nil, err
		}
		link, err := t.Connect(ctx, issuer)
		if err != nil {
			// The dial error has members' addresses, which a stranger must not see.
			return nil, errors.New("the device that issued the invite is not reachable")
		}
		return link.callService(ctx, inviteService, forwarded)
	})
}

// redeemSealedInvite answers a request that consists of the new device's id and its box.
func (t *Transport) redeemSealedInvite(ctx context.Context, _ claim.DeviceID, request []byte) ([]byte, error) {
	decoder := codec.NewDecoder(request)
	device := claim.DeviceID(decoder.ReadRef())
	sharedKey, err := deriveSharedKey(t.options.Key, device)
	if err != nil {
		return nil, err
	}
	payload, err := openBox(sharedKey, decoder.ReadFixed(decoder.Len()))
	if err != nil {
		return nil, err
	}
	if query, isQuery := bytes.CutPrefix(payload, []byte(queryPrefix)); isQuery && t.options.AnswerQuery != nil {
		if err := t.checkNotPaused(); err != nil {
			return nil, err
		}
		response, err := t.options.AnswerQuery(ctx, device, query)
		return sealBox(sharedKey, response), err
	}
	response, err := t.options.Authenticator.RedeemInvite(ctx, device, payload)
	if err != nil {
		return nil, err
	}
	return sealBox(sharedKey, append(codec.AppendBytes(nil, response), t.book.EncodeRecords(t.book.ListMembers()...)...)), nil
}
