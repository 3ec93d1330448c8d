package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A refused device gets this long to read the reason. Closing resets the TCP connection, which discards
// unread data. A dialer shows the reason to its user, whereas a listener only logs it and delays the dial.
const (
	refusedDialerTimeout   = p2phost.HandshakeTimeout
	refusedListenerTimeout = time.Second
)

// CodeRevoked is the class of an Authenticator's refusal of a revoked device.
const CodeRevoked errcode.Code = "revoked"

// RevokedError is part of a dial error if the remote device refused this one with CodeRevoked.
type RevokedError struct{ error }

// handshake is one side's state while a link opens:
//
//	dialer:   hello
//	listener: hello, decision
//	dialer:   decision
//
// A proof is verified even if its sender is believed revoked, since it may hold the recovery statement
// that reinstates it. A proof consists of catalog claims, so a refused dialer gets no hello.
type handshake struct {
	transport *Transport
	stream    network.Stream
	socket    *p2phost.Socket
	device    claim.DeviceID

	isOutbound  bool
	path        apitype.Path
	remoteHello hello
	accepted    acceptance
	sendTime    time.Time
	roundTrip   time.Duration
	clockOffset time.Duration
}

func (t *Transport) newHandshake(stream network.Stream, isOutbound bool) *handshake {
	socket := p2phost.GetSocket(stream.Conn())
	return &handshake{
		transport: t, stream: stream, socket: socket, device: getRemoteDevice(stream.Conn()),
		isOutbound: isOutbound, path: t.location.classifyPath(socket.RemoteAddress().Addr()),
	}
}

func (t *Transport) initiateHandshake(ctx context.Context, conn network.Conn, sequence uint64) (*Link, error) {
	stream, err := p2phost.OpenStream(ctx, conn, linkProtocol)
	if err != nil {
		return nil, err
	}
	h := t.newHandshake(stream, true)
	stop := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	err = h.runDialer(sequence)
	if !stop() {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		_ = stream.Reset()
		return nil, err
	}
	return t.startLink(h), nil
}

func (h *handshake) runDialer(sequence uint64) error {
	if err := h.queryMesh(); err != nil {
		return err
	}
	if err := h.sendPackets(h.encodeHello(sequence)); err != nil {
		return err
	}
	if err := h.readHello(h.readStep); err != nil {
		return err
	}
	remoteRefusal := h.readDecision()
	refusal := h.verifyRemote()
	switch {
	case remoteRefusal != nil:
		return remoteRefusal
	case refusal != nil:
		h.sendRefusal(refusal, refusedListenerTimeout)
		return errcode.Unauthorized.Errorf("%w", refusal)
	case h.accepted.sequence == 0:
		return errRemoteIsDialing
	}
	return h.sendPackets(h.encodeAcceptance(sequence))
}

// acceptLink runs the listener's side of a handshake.
func (t *Transport) acceptLink(stream network.Stream) {
	h := t.newHandshake(stream, false)
	_ = stream.SetDeadline(time.Now().Add(p2phost.HandshakeTimeout))
	err := h.runListener()
	if err == nil {
		return
	}
	_ = stream.Close()
	if !errors.Is(err, errRemoteIsDialing) { // The dialer of a duplicate closes it, once it has read the decision.
		t.options.Logger.Debug("inbound handshake failed", "device", h.device, "error", err)
		p2phost.Abort(stream.Conn())
	}
}

func (h *handshake) runListener() error {
	t := h.transport
	if err := h.readHello(h.readFirstStep); err != nil {
		h.sendRefusal(err, refusedDialerTimeout)
		return err
	}
	if err := cmp.Or(h.verifyRemote(), t.checkInboundCount(h.device)); err != nil {
		h.sendRefusal(err, refusedDialerTimeout)
		return err
	}
	ownHello := h.encodeHello(0)
	sequence := t.links.beginInbound(h.device, h.remoteHello)
	if sequence == 0 {
		return cmp.Or(h.sendPackets(ownHello, h.encodeAcceptance(0)), errRemoteIsDialing)
	}
	defer t.links.updateNeighbor(h.device, func(entry *neighbor) { entry.acceptCount-- })
	if err := h.sendPackets(ownHello, h.encodeAcceptance(sequence)); err != nil {
		return err
	}
	if err := h.readDecision(); err != nil {
		return err
	}
	_ = h.stream.SetDeadline(time.Time{})
	t.startLink(h)
	return nil
}

func (h *handshake) encodeHello(sequence uint64) []byte {
	t := h.transport
	return encodeResult(hello{
		meshID: t.options.MeshID, instance: t.instance, sequence: sequence, observedAddress: h.socket.RemoteAddress(),
		addressRecord: t.book.EncodeRecords(t.self), proof: t.options.Authenticator.GetProof(), features: t.options.Features,
	}.encode(), nil)
}

func (h *handshake) encodeAcceptance(sequence uint64) []byte {
	return encodeResult(acceptance{sequence: sequence, clock: h.transport.options.Now()}.encode(), nil)
}

func (h *handshake) sendPackets(packets ...[]byte) error {
	var data []byte
	for _, packet := range packets {
		data = appendPacket(data, packet)
	}
	h.sendTime = time.Now()
	_, err := h.stream.Write(data)
	return err
}

// sendRefusal sends reason, and waits for at most timeout until the remote side closes the stream.
func (h *handshake) sendRefusal(reason error, timeout time.Duration) {
	if h.sendPackets(encodeResult(nil, reason)) == nil {
		_ = h.stream.SetDeadline(time.Now().Add(timeout))
		_, _ = io.Copy(io.Discard, h.stream)
	}
}

// readStep reads a hello or a decision, in whose place the remote side may have sent a refusal.
func (h *handshake) readStep() ([]byte, error) {
	packet, err := readPacket(h.stream, maxHelloSize)
	if err != nil {
		return nil, err
	}
	value, err := decodeResult(packet)
	if errors.Is(err, CodeRevoked) {
		return nil, errcode.Unauthorized.Errorf("refused by the remote device: %w", RevokedError{err})
	}
	if err != nil {
		return nil, fmt.Errorf("refused by the remote device: %w", err)
	}
	return value, nil
}

func (h *handshake) readHello(read func() ([]byte, error)) error {
	data, err := read()
	if err != nil {
		return err
	}
	if h.remoteHello, err = decodeHello(data); err != nil {
		return err
	}
	return cmp.Or(h.transport.checkMesh(h.remoteHello.meshID), h.transport.checkNotPaused())
}

func (t *Transport) checkMesh(meshID blob.Ref) error {
	if meshID != t.options.MeshID {
		return errcode.Unauthorized.Errorf("the devices belong to different meshes: device %s is not in mesh %s", t.self, meshID)
	}
	return nil
}

func (h *handshake) readDecision() error {
	data, err := h.readStep()
	if err != nil {
		return err
	}
	// The elapsed time includes the verification of a proof, so the socket's own figure is better.
	h.roundTrip = cmp.Or(h.socket.RoundTrip(), time.Since(h.sendTime))
	h.accepted, err = decodeAcceptance(data)
	h.clockOffset = h.transport.estimateClockOffset(h.accepted.clock, h.roundTrip)
	return err
}

func (h *handshake) verifyRemote() error {
	if h.device == h.transport.self {
		return errcode.Invalid.Errorf("both ends have the key of device %s", h.device)
	}
	return h.transport.options.Authenticator.VerifyProof(h.device, h.remoteHello.proof)
}
