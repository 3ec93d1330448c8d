package p2phost

import (
	"slices"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
)

const maxQueuedBatchCount = 4

// writeQueue writes batches of TLS records in order, and lets the encryption of a batch overlap the
// system call for the previous one. It has a goroutine only while batches is not empty.
type writeQueue struct {
	write func([]byte) (int, error)

	mutex   sync.Mutex
	changed sync.Cond
	batches [][]byte // The first one is being written.
	err     error    // The first error of a queued write. Nothing is written after it.
}

// writeBatch takes ownership of the pooled batch. It returns before the write if isAsync is set or
// earlier batches are queued, and a later call then returns any error. Calls must not be concurrent.
func (q *writeQueue) writeBatch(batch []byte, isAsync bool) error {
	isQueued, err := q.enqueueBatch(batch, isAsync)
	if isQueued {
		return nil
	}
	if err == nil {
		_, err = q.write(batch)
	}
	pool.Put(batch)
	return err
}

func (q *writeQueue) enqueueBatch(batch []byte, isAsync bool) (isQueued bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.batches) == maxQueuedBatchCount {
		q.changed.Wait()
	}
	if q.err != nil || (len(q.batches) == 0 && !isAsync) {
		return false, q.err
	}
	if q.batches = append(q.batches, batch); len(q.batches) == 1 {
		go q.drainBatches(batch) // waitUntilEmpty waits for it.
	}
	return true, nil
}

func (q *writeQueue) drainBatches(first []byte) {
	var err error
	for batch := first; batch != nil; batch = q.finishBatch(err) {
		if err == nil {
			_, err = q.write(batch)
		}
		pool.Put(batch)
	}
}

// finishBatch removes the first batch, whose result is err, and returns the next one or nil.
func (q *writeQueue) finishBatch(err error) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches, q.err = slices.Delete(q.batches, 0, 1), err
	q.changed.Broadcast()
	if len(q.batches) == 0 {
		return nil
	}
	return q.batches[0]
}

// waitUntilEmpty returns the first error of a queued write once no batch is queued.
func (q *writeQueue) waitUntilEmpty() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.batches) > 0 {
		q.changed.Wait()
	}
	return q.err
}
