package transport

import (
	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// linkFlags are the uses that one side has for a link. Each side sends its own.
type linkFlags uint8

const (
	flagNeeded linkFlags = 1 << iota
	flagGossip
	// flagRelay is set by a device that can be reached through the other one.
	flagRelay
)

// SetNeeded says whether this side needs the link. A link that neither side has needed for about
// 10 s is closed, unless it carries a call or a relay circuit.
func (l *Link) SetNeeded(isNeeded bool) { l.setFlag(flagNeeded, isNeeded) }

// SetGossip makes the link carry address records, in both directions if either side sets it.
func (l *Link) SetGossip(isEnabled bool) { l.setFlag(flagGossip, isEnabled) }

func (l *Link) setFlag(flag linkFlags, isSet bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if (l.localFlags&flag != 0) == isSet {
		return
	}
	l.localFlags ^= flag
	frames := []frame{{kind: frameFlags, payload: []byte{byte(l.localFlags)}}}
	if flag == flagGossip && isSet && l.remoteFlags&flagGossip == 0 {
		l.hasStartedExchange = true
		frames = append(frames, frame{kind: frameAddressExchange, payload: l.transport.book.StartExchange()})
	}
	l.control.enqueueFrames(frames...)
}

// hasFlag reports whether either side has set any of flags.
func (l *Link) hasFlag(flags linkFlags) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return (l.localFlags|l.remoteFlags)&flags != 0
}

func (l *Link) handleFlags(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.remoteFlags = linkFlags(decoder.ReadUint8())
	return decoder.Finish()
}
