package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/network/transport/p2phost"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestStalledConnectionsAreBoundedAndBlockNoMember(t *testing.T) {
	const connCount, maxOpenCount = 2500, 512
	for name, prefix := range map[string]string{"idle": "", "stalled in TLS": "\x13/multistream/1.0.0\n\x0b/tls/1.0.0\n"} {
		t.Run(name, func(t *testing.T) {
			peer := startPeer(t, 0)
			existingLink := startPeer(t, 1).connectTo(t, peer)
			var closedCount atomic.Int64
			for range connCount {
				// Only the limit closes a connection before this deadline.
				deadline := time.Now().Add(p2phost.HandshakeTimeout)
				conn, err := net.Dial("tcp", peer.host.ListenAddress().String())
				testutil.RequireNoError(t, err)
				t.Cleanup(func() { _ = conn.Close() })
				_ = conn.SetDeadline(deadline)
				_, _ = io.WriteString(conn, prefix) // The peer may have closed it.
				go func() {
					defer conn.Close()
					if _, err := io.Copy(io.Discard, conn); !errors.Is(err, os.ErrDeadlineExceeded) {
						closedCount.Add(1)
					}
				}()
			}
			requireDelivery(t, existingLink, peer)
			requireDelivery(t, startPeer(t, 2).connectTo(t, peer), peer)
			waitUntil(t, "the excess connections to close", func() bool { return closedCount.Load() >= connCount-maxOpenCount })
		})
	}
}

// createForgedRecords returns records without addresses or valid signatures, of devices for which isForged is true.
func createForgedRecords(firstIndex, count int) (list []byte) {
	for index := range count {
		list = codec.AppendBytes(list, slices.Concat([]byte{1}, fmt.Appendf(nil, "forged%026d", firstIndex+index), []byte{1, 0, 0}, make([]byte, 64)))
	}
	return list
}

func isForged(device claim.DeviceID) bool { return string(device[:6]) == "forged" }

func TestForgedRecordsDisplaceNoDeviceAndAreNotPassedOn(t *testing.T) {
	const recordCount = 16384
	peer, faulty, neighbor, revoked, newcomer := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2), startPeer(t, 3), startPeer(t, 4)
	peer.learnAddress(t, revoked)
	peer.revoked.Store(revoked.self, true)
	peer.UpdateMembership()
	neighbor.connectTo(t, peer).SetGossip(true)
	link := faulty.connectTo(t, peer)
	for round := range 3 {
		link.sendFrame(frameAddressRecords, createForgedRecords(round*recordCount, recordCount))
	}
	link.sendFrame(frameAddressRecords, newcomer.book.EncodeRecords(newcomer.self))
	requireDelivery(t, link, peer)
	neighbor.waitForAddress(t, newcomer)
	peer.waitForAddress(t, revoked)
	testutil.RequireIdentical(t, "known devices", 4, len(peer.ListKnownDevices()))
	testutil.RequireIdentical(t, "passed on records", 0, len(neighbor.book.EncodeRecords(revoked.self, claim.DeviceID(createForgedRecords(3*recordCount-1, 1)[2:]))))
}

func TestRecordThatPrecedesItsAdmissionIsPassedOnAfterIt(t *testing.T) {
	for _, forgedCount := range []int{0, addressbook.MaxNonMemberCount} {
		issuer, peer, neighbor, newcomer := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2), startPeer(t, 3)
		peer.revoked.Store(newcomer.self, true)
		issuer.learnAddress(t, newcomer)
		neighbor.connectTo(t, peer).SetGossip(true)
		issuer.connectTo(t, peer).SetGossip(true)
		peer.waitForAddress(t, newcomer)
		testutil.RequireNoError(t, peer.gossip.mergeRecords(nil, createForgedRecords(0, forgedCount)))
		peer.revoked.Delete(newcomer.self)
		peer.UpdateMembership()
		neighbor.waitForAddress(t, newcomer)
	}
}
