package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const (
	testTimeout       = 30 * time.Second
	fastSweepInterval = 50 * time.Millisecond
	validProof        = "valid proof"
	validInvite       = "valid invite"
)

type receivedMessage struct {
	link  *Link
	class Class
	data  []byte
}

// testPeer is a transport on loopback with its own Authenticator and Handler.
type testPeer struct {
	*Transport
	proof    string
	revoked  sync.Map // Keys are of type claim.DeviceID.
	messages chan receivedMessage
	// sweepMutex orders the sweeps that a test runs on several goroutines.
	sweepMutex sync.Mutex

	verifyCount, openCount, closeCount atomic.Int64
}

func createKey(index int) ed25519.PrivateKey {
	seed := blob.ComputeRef(fmt.Append(nil, "device ", index))
	return ed25519.NewKeyFromSeed(seed[:])
}

func useFastSweeps(options *Options) { options.sweepInterval = fastSweepInterval }

func startPeer(t testing.TB, keyIndex int, modifiers ...func(*Options)) *testPeer {
	t.Helper()
	peer := newPeer(t, keyIndex, modifiers...)
	testutil.RequireNoError(t, peer.Start(peer))
	return peer
}

func newPeer(t testing.TB, keyIndex int, modifiers ...func(*Options)) *testPeer {
	t.Helper()
	peer := &testPeer{proof: validProof, messages: make(chan receivedMessage, 64)}
	options := Options{Key: createKey(keyIndex), ListenAddress: "127.0.0.1:0", Directory: t.TempDir(), Authenticator: peer}
	for _, modify := range modifiers {
		modify(&options)
	}
	var err error
	peer.Transport, err = New(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() {
		testutil.RequireNoError(t, peer.Close())
		testutil.RequireIdentical(t, "closed sessions", peer.openCount.Load(), peer.closeCount.Load())
	})
	return peer
}

func (p *testPeer) GetProof() []byte { return []byte(p.proof) }

func (p *testPeer) VerifyProof(remote claim.DeviceID, proof []byte) error {
	p.verifyCount.Add(1)
	if string(proof) != validProof {
		return errcode.Unauthorized.Errorf("bad proof")
	}
	if !p.IsMember(remote) {
		return CodeRevoked.Errorf("revoked")
	}
	return nil
}

func (p *testPeer) IsMember(device claim.DeviceID) bool {
	_, isRevoked := p.revoked.Load(device)
	return !isRevoked && !isForged(device)
}

func (p *testPeer) RedeemInvite(_ context.Context, remote claim.DeviceID, request []byte) ([]byte, error) {
	if string(request) != validInvite {
		return nil, errcode.Unauthorized.Errorf("invite has expired")
	}
	return append(p.self[:], remote[:]...), nil
}

type testSession struct {
	peer *testPeer
	link *Link
}

func (p *testPeer) OpenSession(link *Link) Session {
	p.openCount.Add(1)
	return testSession{p, link}
}

func (s testSession) HandleMessages(class Class, messages [][]byte) error {
	for _, data := range messages {
		select {
		case s.peer.messages <- receivedMessage{s.link, class, data}:
		case <-s.link.Done():
		}
	}
	return nil
}

func (s testSession) Close() { s.peer.closeCount.Add(1) }

// learnAddress gives p the address record of other, as gossip would.
func (p *testPeer) learnAddress(t testing.TB, other *testPeer) {
	t.Helper()
	testutil.RequireNoError(t, p.gossip.mergeRecords(nil, other.book.EncodeRecords(other.self)))
}

// connectTo returns a needed link, once other has it too.
func (p *testPeer) connectTo(t testing.TB, other *testPeer) *Link {
	t.Helper()
	p.learnAddress(t, other)
	link, err := p.Connect(t.Context(), other.self)
	testutil.RequireNoError(t, err)
	link.SetNeeded(true)
	other.waitForLink(t, p)
	return link
}

func (p *testPeer) waitForLink(t testing.TB, other *testPeer) (link *Link) {
	t.Helper()
	waitUntil(t, "a link", func() bool {
		link = p.links.findLink(other.self, func(link *Link) bool { return link.remoteInstance == other.instance })
		return link != nil
	})
	return link
}

func (p *testPeer) receiveMessage(t testing.TB) receivedMessage {
	t.Helper()
	select {
	case message := <-p.messages:
		return message
	case <-time.After(testTimeout):
		t.Fatal("timed out waiting for a message")
		return receivedMessage{}
	}
}

// requireDelivery sends a message of each class on link and checks that receiver gets it.
func requireDelivery(t testing.TB, link *Link, receiver *testPeer) {
	t.Helper()
	for class := range Class(classCount) {
		link.Send(class, []byte("message"))
		message := receiver.receiveMessage(t)
		testutil.RequireIdentical(t, "class", class, message.class)
		testutil.RequireIdentical(t, "message", "message", string(message.data))
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %s", description)
		}
	}
}

func waitUntilClosed(t testing.TB, link *Link) {
	t.Helper()
	waitUntil(t, "the link to close", func() bool { return !link.isOpen() })
}
