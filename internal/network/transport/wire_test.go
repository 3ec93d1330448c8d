package transport

import (
	"bytes"
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
	"unicode"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func readAllFrames(source io.Reader) (all []frame, err error) {
	for reader := (&frameReader{source: source}); err == nil; {
		var frames []frame
		frames, err = reader.readFrames(nil)
		all = append(all, frames...)
	}
	return all, err
}

func FuzzFrameReader(f *testing.F) {
	for _, size := range []int{0, 3, idleBufferSize, burstBufferSize} {
		payload := make([]byte, size)
		f.Add(bytes.Repeat(append(frame{kind: frameFlags, payload: payload}.appendHeader(nil), payload...), 2))
	}
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, _, _ := parseFrames(nil, data)
		actual, _ := readAllFrames(iotest.OneByteReader(bytes.NewReader(data)))
		if !slices.EqualFunc(expected, actual, func(a, b frame) bool { return a.kind == b.kind && bytes.Equal(a.payload, b.payload) }) {
			t.Fatalf("expected %d frames, actual %d or other contents", len(expected), len(actual))
		}
	})
}

func FuzzHandshakePackets(f *testing.F) {
	f.Add(appendPacket(nil, encodeResult(hello{observedAddress: netip.MustParseAddrPort("192.0.2.1:7"), proof: []byte("proof")}.encode(), nil)))
	f.Add(appendPacket(nil, encodeResult(acceptance{sequence: 1, clock: time.UnixMicro(1)}.encode(), nil)))
	f.Add(appendPacket(nil, encodeResult(nil, errcode.Unauthorized.Errorf("line\nbreak"))))
	f.Fuzz(func(t *testing.T, data []byte) {
		value, err := readResult(bytes.NewReader(data), maxHelloSize)
		if err != nil {
			testutil.RequireIdentical(t, "control characters in the error", false, strings.ContainsFunc(err.Error(), unicode.IsControl))
		}
		if decoded, err := decodeHello(value); err == nil {
			// Unknown fields are dropped, so the fixed part is what must keep its bytes.
			repeated, err := decodeHello(decoded.encode())
			testutil.RequireNoError(t, err)
			testutil.RequireIdentical(t, "hello", string(decoded.encode()), string(repeated.encode()))
			decoded.features = nil
			testutil.RequireIdentical(t, "fixed part of the hello", true, bytes.HasPrefix(value, decoded.encode()))
		}
		if decoded, err := decodeAcceptance(value); err == nil {
			testutil.RequireIdentical(t, "acceptance", string(value), string(decoded.encode()))
		}
		addresses, _ := decodePunchAddresses(value)
		testutil.RequireIdentical(t, "address count within the limit", true, len(addresses) <= maxPunchAddressCount)
	})
}

func FuzzControlFrames(f *testing.F) {
	a, b := startPeer(f, 0, useManualSweeps), startPeer(f, 1, useManualSweeps)
	link := a.connectTo(f, b)
	f.Add(uint8(frameAck), []byte{0})
	f.Add(uint8(frameBlockAck), []byte{1, 1, 9, 0, 1})
	f.Add(uint8(framePing), append(appendClock(nil, time.Now()), 5))
	f.Add(uint8(frameClone), b.self[:])
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		_ = link.handleFrame(frame{kind: frameKind(kind), payload: payload})
		testutil.RequireIdentical(t, "counters are not negative", true, link.QueuedBytes(ClassControl) >= 0 && link.RoundTrip() >= 0)
	})
}
