package reconcile

import (
	"errors"
	"slices"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// encodeOpening returns an opening message for a content set, with a hash that no set has.
func encodeOpening() []byte {
	hash := blob.Ref{1}
	return slices.Concat([]byte{formatVersion, blob.RefSize}, make([]byte, len(salt{})), hash[:])
}

func createContentSet(t testing.TB, keyCount int) *Set {
	shape := getContentShape()
	return shape.createSet(t, shape.generateKeys(newRandom(1), keyCount))
}

func requireInvalid(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, errcode.Invalid) {
		t.Fatalf("expected an invalid error, actual %v", err)
	}
}

func TestLastMessageIsRefused(t *testing.T) {
	set, opening := createContentSet(t, 5000), encodeOpening()
	cases := map[string][][]byte{
		"empty opening":        {{}},
		"unknown version":      {append([]byte{2}, opening[1:]...)},
		"other key size":       {append([]byte{formatVersion, 40}, opening[2:]...)},
		"truncated opening":    {opening[:len(opening)-1]},
		"oversized":            {opening, make([]byte, MaxMessageSize+1)},
		"empty reply":          {opening, {}},
		"unknown status":       {opening, {3}},
		"waiting out of turn":  {opening, {statusWaiting}},
		"answer out of turn":   {slices.Concat(opening, []byte{byte(answerEmpty)}), {statusFinished}},
		"unknown offer":        {opening, {statusFinished, 16 << answerKindBits}},
		"offer answered twice": {opening, {statusPartial, 0}, {statusPartial, 0}},
		"overlong list":        {opening, append([]byte{statusFinished, byte(answerList), 0x81, 1}, make([]byte, 129*fingerprintSize)...)},
		"split past the key":   {opening, append([]byte{statusFinished, byte(answerSplit), 0xe0, 0x0f}, make([]byte, 33)...)},
		"after the end":        {opening, {statusFinished}, opening},
		"endless continuation": append([][]byte{opening}, slices.Repeat([][]byte{{statusPartial}}, maxContinuationCount+1)...),
	}
	for name, messages := range cases {
		t.Run(name, func(t *testing.T) {
			exchange := AcceptExchange(set, Options{})
			var err error
			for _, message := range messages {
				testutil.RequireNoError(t, err)
				_, err = exchange.Step(message)
			}
			requireInvalid(t, err)
		})
	}
}

func TestInvalidFanOutIsRefused(t *testing.T) {
	set := createContentSet(t, 1)
	for _, fanOut := range []int{-2, 1, 12, 512} {
		_, _, err := StartExchange(set, Options{FanOut: fanOut})
		requireInvalid(t, err)
		_, err = AcceptExchange(set, Options{FanOut: fanOut}).Step(encodeOpening())
		requireInvalid(t, err)
	}
}

// encodeExpandingReply splits every open offer of exchange into two parts with false fingerprints.
func encodeExpandingReply(exchange *Exchange) []byte {
	top := exchange.getTopFrame()
	if top.isReceived {
		return []byte{statusWaiting}
	}
	encoder := answerEncoder{salt: &exchange.salt, message: []byte{statusFinished}}
	for index := top.firstOpenIndex; index < len(top.offers); index++ {
		if len(encoder.message) > MaxMessageSize-maxTaskOutput {
			encoder.message[0] = statusPartial
			break
		}
		if scope := top.offers[index]; scope.length < 8*blob.RefSize {
			parts := []splitPart{{0, blob.Ref{1}}, {1, blob.Ref{1}}}
			encoder.appendSplit(index, split{kind: answerSplit, scope: scope, base: scope, width: 1, parts: parts})
		}
	}
	return encoder.message
}

func TestEverExpandingRemoteEnds(t *testing.T) {
	set := createContentSet(t, 5000)
	for _, options := range []Options{{}, {IsRangeNeeded: func(_, _ []byte) bool { return true }}} {
		exchange, _, err := StartExchange(set, options)
		testutil.RequireNoError(t, err)
		var result Result
		for stepCount := 0; !result.IsDone; stepCount++ {
			result, err = exchange.Step(encodeExpandingReply(exchange))
			testutil.RequireNoError(t, err)
			if stepCount > 200 || len(exchange.frames) > 40 {
				t.Fatalf("exchange has %d frames after %d steps", len(exchange.frames), stepCount)
			}
		}
	}
}

// FuzzExchange feeds length-prefixed messages to a responder or to a filtered initiator.
func FuzzExchange(f *testing.F) {
	shape := listKeyShapes()[3]
	keys := shape.generateKeys(newRandom(1), 3000)
	local, remote := shape.createSet(f, keys[3:]), shape.createSet(f, keys[:2997])
	transcripts := [2][]byte{codec.AppendBytes(nil, encodeOpening())}
	for side, sets := range [][2]*Set{{remote, local}, {local, remote}} {
		exchangeRun{sets: sets, afterStep: func(sender int, result Result) {
			if sender == side {
				transcripts[side] = codec.AppendBytes(transcripts[side], result.Reply)
			}
		}}.runToEnd(f)
		f.Add(transcripts[side], side == 1)
	}
	f.Fuzz(func(t *testing.T, transcript []byte, isInitiator bool) {
		exchange := AcceptExchange(local, Options{})
		if isInitiator {
			var err error
			exchange, _, err = StartExchange(local, Options{IsRangeNeeded: func(lower, _ []byte) bool { return lower[0] < 0x80 }})
			testutil.RequireNoError(t, err)
		}
		isReported := map[string]bool{}
		for decoder := codec.NewDecoder(transcript); decoder.Len() > 0; {
			result, err := exchange.Step(decoder.ReadBytes())
			if err != nil {
				requireInvalid(t, err)
				return
			}
			for _, key := range result.LocalOnly {
				if isMember, err := local.Contains(key); err != nil || !isMember || isReported[string(key)] {
					t.Fatalf("reported key %x: is a member: %t, was reported before: %t, %v", key, isMember, isReported[string(key)], err)
				}
				isReported[string(key)] = true
			}
		}
	})
}
