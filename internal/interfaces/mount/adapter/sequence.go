package adapter

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

const (
	// maxFrameSize excludes clips, whose names are numbered too.
	maxFrameSize = 64 << 20
	// The read-ahead of a sequence starts at minFrameReadAhead frames and doubles with each consecutive open.
	minFrameReadAhead     = 4
	maxFrameReadAhead     = 96
	maxFrameReadAheadSize = 256 << 20
	// maxFrameStep allows for a player that drops frames, or opens a few in parallel.
	maxFrameStep = 4
	// maxFrameFetchCount is low because concurrent fetches share the link, which delays the next frame.
	maxFrameFetchCount = 6
	maxSequenceCount   = 64
)

var framePattern = regexp.MustCompile(`^(.*?)(\d{1,9})(\.[^./]+)$`)

type sequenceKey struct{ prefix, suffix string }

// sequence is the read-ahead state of the files whose names differ only in a number before the extension.
type sequence struct {
	mutex sync.Mutex
	// openedNumber is that of the last open. The frames from nextNumber to endNumber, exclusive, are to be fetched.
	openedNumber, nextNumber, endNumber int
	readAheadCount, workerCount         int
}

// PrefetchSequence fetches the following frames if the previous open in the sequence of remotePath was of a frame just before it.
func (p *Peer) PrefetchSequence(remotePath string, entry apitype.Entry) {
	match := framePattern.FindStringSubmatch(remotePath)
	if match == nil || entry.Size == 0 || entry.Size > maxFrameSize {
		return
	}
	number, _ := strconv.Atoi(match[2]) // framePattern admits only digits.
	key := sequenceKey{match[1], match[3]}
	state, isKnown := p.sequences.Get(key)
	if !isKnown {
		p.sequences.Add(key, &sequence{openedNumber: number})
		return
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	switch step := number - state.openedNumber; {
	case step > maxFrameStep || step < -maxFrameStep:
		state.openedNumber, state.nextNumber, state.endNumber, state.readAheadCount = number, 0, 0, 0
		return
	case step <= 0:
		return
	}
	state.openedNumber = number
	if entry.Complete && state.readAheadCount == 0 {
		return
	}
	state.readAheadCount = min(max(2*state.readAheadCount, minFrameReadAhead), maxFrameReadAhead, int(maxFrameReadAheadSize/entry.Size))
	state.nextNumber, state.endNumber = max(state.nextNumber, number+1), number+1+state.readAheadCount
	for ; state.workerCount < min(maxFrameFetchCount, state.endNumber-state.nextNumber); state.workerCount++ {
		p.tasks.Go(func() {
			for next, isPresent := state.takeNumber(); isPresent; next, isPresent = state.takeNumber() {
				// The open of the frame reports any error.
				_ = p.fetchFrame(p.tasks.Context(), fmt.Sprintf("%s%0*d%s", key.prefix, len(match[2]), next, key.suffix))
			}
		})
	}
}

// takeNumber ends the calling worker if isPresent is false.
func (q *sequence) takeNumber() (number int, isPresent bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.nextNumber >= q.endNumber {
		q.workerCount--
		return 0, false
	}
	q.nextNumber++
	return q.nextNumber - 1, true
}

func (p *Peer) fetchFrame(ctx context.Context, remotePath string) error {
	api, err := p.GetClient()
	if err != nil {
		return err
	}
	entry, err := api.GetEntry(ctx, remotePath, client.ListOptions{Limit: 1})
	if err != nil || entry.Complete || entry.Type != apitype.TypeFile || entry.Size > maxFrameSize {
		return err
	}
	return api.FetchContent(ctx, apitype.GetProjectName(remotePath), entry, p.options.Timeout)
}
