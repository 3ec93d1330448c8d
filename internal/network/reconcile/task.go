package reconcile

import (
	"bytes"
	"errors"
	"runtime"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/pipeline"
)

const (
	// maxLocalOnlyCount is the maximum number of keys that one step reports.
	maxLocalOnlyCount = 4096
	// maxListedKeys is the size up to which a range below the root is listed instead of split.
	maxListedKeys = 32
	// A step evaluates up to maxParallelTasks tasks ahead, on one goroutine for every tasksPerWorker.
	maxParallelTasks = 512
	tasksPerWorker   = 16
)

// task is the local work that one part of a received answer requires.
type task interface {
	// evaluate does the work, or the part of it that reports keyLimit keys, which is positive. In an
	// unfiltered exchange it changes only the caches of source, so its outcome may be discarded.
	evaluate(exchange *Exchange, source *view, keyLimit int) (outcome, error)
}

// outcome is what a task adds to a step.
type outcome struct {
	localOnly [][]byte
	// encodeAnswers is nil if there is no answer.
	encodeAnswers func(*answerEncoder)
	// remainder is the rest of the work, or nil.
	remainder task
}

// stepState is the input and output of the tasks of one step.
type stepState struct {
	exchange  *Exchange
	view      *view
	encoder   answerEncoder
	localOnly [][]byte
}

// runTasks runs tasks in order until the message or the report is full, and returns the unfinished ones.
func (s *stepState) runTasks(tasks []task) ([]task, error) {
	for len(tasks) > 0 && s.hasCapacity() {
		outcomes, err := s.evaluateAhead(tasks[:min(len(tasks), maxParallelTasks)])
		if err != nil {
			return tasks, err
		}
		for _, next := range outcomes {
			if !s.hasCapacity() || len(s.localOnly)+len(next.localOnly) > maxLocalOnlyCount {
				return tasks, nil
			}
			if tasks[0], err = s.applyOutcome(next); tasks[0] != nil || err != nil {
				return tasks, err
			}
			tasks = tasks[1:]
		}
	}
	return tasks, nil
}

func (s *stepState) hasCapacity() bool {
	return len(s.localOnly) < maxLocalOnlyCount && len(s.encoder.message) <= MaxMessageSize-maxTaskOutput
}

// evaluateAhead returns the outcome of each task. Unless parallel evaluation pays, all of the task is its remainder.
func (s *stepState) evaluateAhead(tasks []task) ([]outcome, error) {
	outcomes := make([]outcome, len(tasks))
	for index := range tasks {
		outcomes[index].remainder = tasks[index]
	}
	workerCount := min(len(tasks)/tasksPerWorker, runtime.GOMAXPROCS(0)-1)
	if workerCount <= 1 || s.exchange.isFiltered() {
		return outcomes, nil
	}
	return outcomes, pipeline.ProcessInParallel(outcomes, workerCount, func(part []outcome) (err error) {
		source := s.view.shareSnapshots()
		for index := 0; index < len(part) && err == nil; index++ {
			part[index], err = part[index].remainder.evaluate(s.exchange, source, maxLocalOnlyCount/maxParallelTasks)
		}
		return errors.Join(err, source.cursor.Close())
	})
}

// applyOutcome adds next and as much of its remainder as fits to the step, and returns the rest.
func (s *stepState) applyOutcome(next outcome) (remainder task, err error) {
	for ; err == nil; next, err = next.remainder.evaluate(s.exchange, s.view, maxLocalOnlyCount-len(s.localOnly)) {
		if s.localOnly = append(s.localOnly, next.localOnly...); next.encodeAnswers != nil {
			next.encodeAnswers(&s.encoder)
		}
		if next.remainder == nil || !s.hasCapacity() {
			return next.remainder, nil
		}
	}
	return nil, err
}

// reportTask is a listed key that the remote lacks.
type reportTask struct{ key []byte }

func (t reportTask) evaluate(*Exchange, *view, int) (outcome, error) {
	return outcome{localOnly: [][]byte{t.key}}, nil
}

// scanTask compares the local keys of an interval with all of the remote's keys there.
type scanTask struct {
	remaining       interval
	remoteKeys      []remoteKey
	firstOfferIndex int
}

type remoteKey struct {
	fingerprint uint64
	isShared    bool
}

func (t *scanTask) evaluate(exchange *Exchange, source *view, keyLimit int) (result outcome, err error) {
	if len(t.remoteKeys) == 0 && !exchange.isIntervalNeeded(t.remaining) {
		return result, nil
	}
	progress := &scanTask{remaining: t.remaining, remoteKeys: slices.Clone(t.remoteKeys), firstOfferIndex: t.firstOfferIndex}
	result.encodeAnswers = progress.encodeAnswers
	err = source.cursor.scanKeys(t.remaining, func(key []byte) bool {
		if len(result.localOnly) == keyLimit {
			progress.remaining.lower, result.remainder, result.encodeAnswers = bytes.Clone(key), progress, nil
		} else if !progress.matchKey(&exchange.salt, key) {
			result.localOnly = append(result.localOnly, bytes.Clone(key))
		}
		return result.remainder == nil
	})
	return result, err
}

// encodeAnswers names the remote's keys that a finished scan has not found.
func (t *scanTask) encodeAnswers(encoder *answerEncoder) {
	for index, key := range t.remoteKeys {
		if !key.isShared {
			encoder.startAnswer(t.firstOfferIndex+index, answerEmpty)
		}
	}
}

// matchKey reports whether the remote listed key, and marks it as shared if so.
func (t *scanTask) matchKey(salt *salt, key []byte) bool {
	if len(t.remoteKeys) == 0 {
		return false
	}
	index := slices.Index(t.remoteKeys, remoteKey{fingerprint: salt.computeFingerprint(key)})
	if index >= 0 {
		t.remoteKeys[index].isShared = true
	}
	return index >= 0
}

// compareTask compares the remote's fingerprint of a range with the local one, and answers if they differ.
type compareTask struct {
	scope       prefix
	fingerprint uint64
	offerIndex  int
}

func (t *compareTask) evaluate(exchange *Exchange, source *view, _ int) (outcome, error) {
	if !exchange.isRangeNeeded(t.scope) {
		return outcome{}, nil
	}
	local, err := source.summarizeRange(t.scope)
	if err != nil || exchange.salt.computeFingerprint(local.hash[:]) == t.fingerprint {
		return outcome{}, err
	}
	return t.answerMismatch(exchange, source, local)
}

func (t *compareTask) answerMismatch(exchange *Exchange, source *view, local subtree) (outcome, error) {
	isSingleKey := t.scope.length == 8*exchange.set.keySize
	isSmall := local.count <= maxListedKeys || (t.scope.length == 0 && !local.isNode())
	switch {
	case exchange.isFiltered() && !isSingleKey && (!isSmall || exchange.narrowingOfferCount < maxNarrowingOffers):
		// A list would make the remote report all of its other keys in the range, needed or not.
		answer, err := t.buildSplit(exchange, source, answerFilteredSplit, t.scope)
		if isSmall {
			exchange.narrowingOfferCount += len(answer.parts)
		}
		return t.answerWithSplit(answer), err
	case local.count == 0 || isSingleKey:
		return outcome{encodeAnswers: func(encoder *answerEncoder) { encoder.startAnswer(t.offerIndex, answerEmpty) }}, nil
	case isSmall:
		keys, err := source.loadKeys(t.scope)
		keys.data = bytes.Clone(keys.data)
		return outcome{encodeAnswers: func(encoder *answerEncoder) { encoder.appendList(t.offerIndex, keys) }}, err
	}
	base, err := source.narrowRange(t.scope, local)
	if err != nil {
		return outcome{}, err
	}
	answer, err := t.buildSplit(exchange, source, answerSplit, base)
	return t.answerWithSplit(answer), err
}

func (t *compareTask) answerWithSplit(answer split) outcome {
	return outcome{encodeAnswers: func(encoder *answerEncoder) { encoder.appendSplit(t.offerIndex, answer) }}
}

func (t *compareTask) buildSplit(exchange *Exchange, source *view, kind answerKind, base prefix) (split, error) {
	width := min(exchange.options.getSplitWidth(), 8*exchange.set.keySize-base.length)
	answer := split{kind: kind, scope: t.scope, base: base, width: width, parts: make([]splitPart, 0, 1<<width)}
	for digit := range 1 << width {
		scope := base.extend(digit, width)
		if !exchange.isRangeNeeded(scope) {
			continue
		}
		part, err := source.summarizeRange(scope)
		if err != nil {
			return answer, err
		}
		if part.count > 0 || kind == answerFilteredSplit {
			answer.parts = append(answer.parts, splitPart{digit: digit, hash: part.hash})
		}
	}
	return answer, nil
}
