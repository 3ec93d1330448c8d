// Package wiretest lets a test speak the wire protocol, as an admitted member, to a real peer of its own
// on loopback. The test decides every message, so the member can break each rule of the protocol.
package wiretest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer"
	"github.com/permanode-mesh/pmesh/internal/peer/peertest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// Handler answers a message of the peer under test. decoder is positioned after the type.
type Handler func(link *transport.Link, decoder *codec.Decoder)

// Member is the scripted device of a mesh of three. It links only to Target.
type Member struct {
	// Target is the peer under test, and Neighbor a correct peer. Both keep Project.
	Target, Neighbor *peertest.Node
	Project          claim.ProjectID
	Key              ed25519.PrivateKey

	t         testing.TB
	transport *transport.Transport
	targetID  claim.DeviceID
	proof     []byte
	// probeCount is the number of files that RequireReplication has written.
	probeCount int

	mutex          sync.Mutex
	handlers       map[byte]Handler
	receivedCounts map[byte]int
}

// NewMember starts the mesh. The member refuses exchanges and ignores all other messages.
func NewMember(t testing.TB) *Member {
	t.Helper()
	return NewInvitedMember(t, peer.InviteOptions{})
}

// NewInvitedMember is NewMember for a device that has joined with an invite of the given options.
func NewInvitedMember(t testing.TB, invite peer.InviteOptions) *Member {
	t.Helper()
	mesh := peertest.NewMesh(t, 2)
	target, neighbor := mesh.Nodes[0], mesh.Nodes[1]
	replaced := mesh.AddNode(target, invite)
	m := &Member{
		Target: target, Neighbor: neighbor, Project: mesh.CreateProject("film", target, neighbor),
		t: t, targetID: target.DeviceID(), proof: replaced.Catalog().GetProof(),
		handlers: map[byte]Handler{TypeExchangeStart: refuseExchange}, receivedCounts: map[byte]int{},
	}
	replaced.Stop()
	var err error
	m.Key, err = peer.ReadKey(filepath.Join(replaced.Options.Directory, "device.key"))
	testutil.RequireNoError(t, err)
	m.transport, err = transport.New(transport.Options{
		Key: m.Key, MeshID: target.Catalog().MeshID(), ListenAddress: peertest.NewConfig().Listen,
		Directory: replaced.Options.Directory, Authenticator: endpoint{m}, Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, m.transport.Close()) })
	testutil.RequireNoError(t, m.transport.Start(endpoint{m}))
	return m
}

// refuseExchange inverts the lowest bit of the id, which is set only on the side of the initiator.
func refuseExchange(link *transport.Link, decoder *codec.Decoder) {
	link.Send(transport.ClassControl, EncodeWithID(TypeExchangeRefuse, decoder.ReadUvarint()^1))
}

// SetHandler replaces the answer to messageType. A nil handler is silent.
func (m *Member) SetHandler(messageType byte, handler Handler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.handlers[messageType] = handler
}

// Connect returns an open link to the target, on which it has selected the project.
func (m *Member) Connect(t testing.TB) (link *transport.Link) {
	t.Helper()
	testutil.WaitUntil(t, func() (err error) {
		link, err = m.transport.Connect(t.Context(), m.targetID)
		return err
	})
	link.SetNeeded(true)
	link.Send(transport.ClassControl, EncodeWithProject(TypeSelect, m.Project, 1))
	return link
}

// CallTarget sends request to a service of the target.
func (m *Member) CallTarget(t testing.TB, service string, request []byte) ([]byte, error) {
	return m.transport.Call(t.Context(), m.targetID, service, request)
}

// WaitForMessages waits until expectedCount messages of messageType have arrived since the start.
func (m *Member) WaitForMessages(messageType byte, expectedCount int) {
	m.t.Helper()
	testutil.WaitUntil(m.t, func() error {
		if actual := m.CountMessages(messageType); actual < expectedCount {
			return fmt.Errorf("expected %d messages of type %#x, actual %d", expectedCount, messageType, actual)
		}
		return nil
	})
}

// CountMessages returns how many messages of messageType have arrived since the start.
func (m *Member) CountMessages(messageType byte) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.receivedCounts[messageType]
}

// SignFile returns the member's claim of a new file in the project's root directory.
func (m *Member) SignFile(name string, root tree.Root) *claim.Claim {
	m.t.Helper()
	signed, err := claim.Sign(BuildFileBody(m.Project, name, root), m.Key)
	testutil.RequireNoError(m.t, err)
	return signed
}

// BuildFileBody returns the body of a claim that adds a file to the root directory, without any check.
func BuildFileBody(project claim.ProjectID, name string, root tree.Root) claim.Body {
	nonce := claim.NewNonce()
	permanode := claim.ComputePermanodeRef(nonce)
	return claim.Body{Project: project, Timestamp: time.Now().UnixNano(), Nonce: nonce, Permanodes: []claim.Nonce{nonce}, Operations: []claim.Operation{
		{Permanode: permanode, Key: claim.KeyLocation, Value: claim.Location{Name: name}.Encode()},
		{Permanode: permanode, Key: claim.KeyContent, Value: claim.Content{Root: root}.Encode()},
	}}
}

// RequireReplication passes an inline, a small and a large file each way between the two real peers.
func (m *Member) RequireReplication() {
	m.t.Helper()
	for _, size := range []int{100, 20 << 10, 300 << 10} {
		for author, reader := range map[*peertest.Node]*peertest.Node{m.Target: m.Neighbor, m.Neighbor: m.Target} {
			m.probeCount++
			path, data := fmt.Sprint("probes/", m.probeCount), testutil.GenerateBytes(1<<20+m.probeCount, size)
			author.PutFile(m.Project, path, data)
			reader.WaitForFile(m.Project, path, data)
		}
	}
}

// endpoint implements transport.Authenticator and transport.Handler.
type endpoint struct{ member *Member }

func (e endpoint) GetProof() []byte                    { return e.member.proof }
func (e endpoint) IsMember(device claim.DeviceID) bool { return device == e.member.targetID }

func (e endpoint) VerifyProof(remote claim.DeviceID, _ []byte) error {
	if !e.IsMember(remote) {
		return errors.New("the scripted member links only to the peer under test")
	}
	return nil
}

func (endpoint) RedeemInvite(context.Context, claim.DeviceID, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (e endpoint) OpenSession(link *transport.Link) transport.Session { return session{e.member, link} }

type session struct {
	member *Member
	link   *transport.Link
}

func (s session) HandleMessages(_ transport.Class, messages [][]byte) error {
	for _, message := range messages {
		s.member.mutex.Lock()
		s.member.receivedCounts[message[0]]++
		handler := s.member.handlers[message[0]]
		s.member.mutex.Unlock()
		if handler != nil {
			handler(s.link, codec.NewDecoder(message[1:]))
		}
	}
	return nil
}

func (session) Close() {}
