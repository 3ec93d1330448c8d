package reconcile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// DefaultFanOut is the fan-out that the zero Options select.
const DefaultFanOut = 16

const (
	// maxOpeningKeys is the size up to which the opening message lists the whole set.
	maxOpeningKeys = 8
	// maxContinuationCount bounds the messages that neither answer an offer nor finish a frame. A
	// correct remote reports maxLocalOnlyCount keys with each, so this allows a difference of 2^30 keys.
	maxContinuationCount = 1 << 30 / maxLocalOnlyCount
	// maxNarrowingOffers bounds the offers with which a filtered exchange splits ranges that it could
	// list. The local set does not bound those, so a remote could otherwise request them forever.
	maxNarrowingOffers = 1 << 18
)

// Options configures one side of an exchange. The two sides need not agree.
type Options struct {
	// FanOut is the number of subranges into which this side splits a range: a power of two from 2 to
	// 256, or 0 for DefaultFanOut. A value of 4 sends fewer bytes in more round trips, and suits only
	// a link with very little bandwidth; see journal/reconciler-fan-out.md.
	FanOut int
	// IsRangeNeeded, if set on the initiator, limits the exchange to the ranges for which it returns
	// true. The bounds have the size of a key; upper is exclusive, and nil at the end of the key space.
	// Both sides may still report keys near the needed ones. AcceptExchange ignores it.
	IsRangeNeeded func(lower, upper []byte) bool
}

func (o Options) getSplitWidth() int {
	return bits.TrailingZeros(uint(cmp.Or(o.FanOut, DefaultFanOut)))
}

func (o Options) validate() error {
	if o.FanOut != 0 && (o.FanOut < 2 || o.FanOut > 1<<maxSplitWidth || o.FanOut != 1<<o.getSplitWidth()) {
		return errcode.Invalid.Errorf("FanOut is %d, expected a power of two from 2 to %d", o.FanOut, 1<<maxSplitWidth)
	}
	return nil
}

// Result is the outcome of one step. The caller owns its slices.
type Result struct {
	// LocalOnly has up to 4,096 keys that this side has and the remote lacks. No key is reported twice
	// in an exchange. The caller sends these items before Reply.
	LocalOnly [][]byte
	// Reply is the next message for the remote, or nil. It must be sent even if IsDone is set.
	Reply []byte
	// IsDone is set once both sides have reported all of their keys.
	IsDone bool
}

// Exchange is one side of one reconciliation. It holds no resource between steps, so it can be dropped
// at any time. It is not safe for concurrent use.
//
// The sides alternate messages. Each fingerprint in a message is an offer. The receiver answers the
// offers that differ from its own keys, with a list of key fingerprints or a split into subranges, and
// those fingerprints are offers in turn. Invariants:
//
//   - Each message with answers pushes a frame on a stack that both sides mirror, and only the top frame
//     is processed. The traversal is therefore depth-first with one bounded message for each level,
//     however large the difference is. The exchange is done when the stack is empty.
//   - An offer is answered at most once, and only with smaller ranges, so the local set bounds the work
//     that a remote can cause.
//   - Each step reads the newest state of the set. A key that only one side has throughout the exchange
//     is reported once; a key that both have throughout is never reported.
type Exchange struct {
	set     *Set
	options Options
	salt    salt
	frames  []frame
	// err is the result of all further steps.
	err                 error
	continuationCount   int
	narrowingOfferCount int
}

// frame is the unprocessed part of one message: tasks if it was received, or offers if it was sent.
type frame struct {
	isReceived bool
	tasks      []task
	offers     []prefix
	// firstOpenIndex is the index of the first offer that the remote may still answer.
	firstOpenIndex int
}

// StartExchange returns the initiator's side of an exchange and its opening message.
func StartExchange(set *Set, options Options) (*Exchange, []byte, error) {
	if err := options.validate(); err != nil {
		return nil, nil, err
	}
	exchange := &Exchange{set: set, options: options}
	rand.Read(exchange.salt[:])
	view, err := set.openView()
	if err != nil {
		return nil, nil, err
	}
	encoder := answerEncoder{
		salt:    &exchange.salt,
		message: slices.Concat([]byte{formatVersion, byte(set.keySize)}, exchange.salt[:], view.root.hash[:]),
	}
	if view.root.count <= maxOpeningKeys && !exchange.isFiltered() {
		var keys keyList
		keys, err = view.loadKeys(prefix{})
		encoder.appendList(0, keys)
	} else {
		encoder.offers = []prefix{{}}
	}
	if err := errors.Join(err, view.Close()); err != nil {
		return nil, nil, err
	}
	exchange.frames = []frame{{offers: encoder.offers}}
	return exchange, encoder.message, nil
}

// AcceptExchange returns the responder's side of an exchange, whose first Step takes the opening message.
func AcceptExchange(set *Set, options Options) *Exchange {
	return &Exchange{set: set, options: Options{FanOut: options.FanOut}, err: options.validate()}
}

// Step processes the remote's next message, which it does not retain. A message that violates the
// protocol gives an errcode.Invalid error. Any error ends the exchange.
func (e *Exchange) Step(incoming []byte) (Result, error) {
	if e.err != nil {
		return Result{}, e.err
	}
	result, err := e.processMessage(incoming)
	if err != nil {
		e.frames, e.err = nil, err
		return Result{}, err
	}
	if len(e.frames) == 0 {
		result.IsDone = true
		e.err = errcode.Invalid.Errorf("reconciliation message after the end of the exchange")
	}
	return result, nil
}

func (e *Exchange) processMessage(incoming []byte) (Result, error) {
	decoder := codec.NewDecoder(incoming)
	if len(incoming) > MaxMessageSize {
		decoder.Fail(fmt.Sprintf("length of %d bytes exceeds the maximum %d", len(incoming), MaxMessageSize))
	}
	if len(e.frames) == 0 {
		return e.processOpening(decoder)
	}
	e.decodeReply(decoder)
	if err := finishDecoding(decoder); err != nil || len(e.frames) == 0 {
		return Result{}, err
	}
	if !e.getTopFrame().isReceived {
		return Result{Reply: []byte{statusWaiting}}, nil
	}
	return e.processTopFrame()
}

func finishDecoding(decoder *codec.Decoder) error {
	if err := decoder.Finish(); err != nil {
		return errcode.Invalid.Errorf("reconciliation message: %w", err)
	}
	return nil
}

func (e *Exchange) processOpening(decoder *codec.Decoder) (Result, error) {
	if version := decoder.ReadUint8(); version != formatVersion {
		decoder.Fail(fmt.Sprintf("format version is %d, expected %d", version, formatVersion))
	}
	if keySize := int(decoder.ReadUint8()); keySize != e.set.keySize {
		decoder.Fail(fmt.Sprintf("key size is %d, expected %d", keySize, e.set.keySize))
	}
	copy(e.salt[:], decoder.ReadFixed(len(e.salt)))
	rootHash := decoder.ReadRef()
	tasks := decodeAnswers(decoder, e.set.keySize, &frame{offers: []prefix{{}}})
	if err := finishDecoding(decoder); err != nil {
		return Result{}, err
	}
	summary, err := e.set.Summarize()
	if err != nil || summary.Fingerprint == rootHash {
		return Result{Reply: []byte{statusFinished}}, err
	}
	if len(tasks) == 0 {
		tasks = []task{&compareTask{fingerprint: e.salt.computeFingerprint(rootHash[:])}}
	}
	e.frames = []frame{{isReceived: true, tasks: tasks}}
	return e.processTopFrame()
}

// decodeReply applies a message other than the opening one to the stack.
func (e *Exchange) decodeReply(decoder *codec.Decoder) {
	status, top := decoder.ReadBounded(statusWaiting), e.getTopFrame()
	if top.isReceived != (status == statusWaiting) {
		decoder.Fail(fmt.Sprintf("status %d does not match the state of the exchange", status))
	}
	if top.isReceived {
		return
	}
	hasAnswers := decoder.Len() > 0
	tasks := decodeAnswers(decoder, e.set.keySize, top)
	if status == statusFinished {
		e.popFrame()
	} else if !hasAnswers {
		e.continuationCount++
	}
	if e.continuationCount > maxContinuationCount {
		decoder.Fail(fmt.Sprintf("more than %d messages without an answer", maxContinuationCount))
	}
	if hasAnswers {
		e.frames = append(e.frames, frame{isReceived: true, tasks: tasks})
	}
}

func (e *Exchange) processTopFrame() (Result, error) {
	view, err := e.set.openView()
	if err != nil {
		return Result{}, err
	}
	step := stepState{exchange: e, view: view, encoder: answerEncoder{salt: &e.salt, message: []byte{statusPartial}}}
	top := e.getTopFrame()
	if top.tasks, err = step.runTasks(top.tasks); len(top.tasks) == 0 {
		step.encoder.message[0] = statusFinished
		e.popFrame()
	}
	if step.encoder.hasAnswers() {
		e.frames = append(e.frames, frame{offers: step.encoder.offers})
	}
	return Result{LocalOnly: step.localOnly, Reply: step.encoder.message}, errors.Join(err, view.Close())
}

func (e *Exchange) getTopFrame() *frame { return &e.frames[len(e.frames)-1] }

func (e *Exchange) popFrame() { e.frames = slices.Delete(e.frames, len(e.frames)-1, len(e.frames)) }

func (e *Exchange) isFiltered() bool { return e.options.IsRangeNeeded != nil }

func (e *Exchange) isRangeNeeded(scope prefix) bool {
	return !e.isFiltered() || e.isIntervalNeeded(scope.toInterval(e.set.keySize))
}

func (e *Exchange) isIntervalNeeded(bounds interval) bool {
	return !e.isFiltered() || e.options.IsRangeNeeded(bounds.lower, bounds.upper)
}
