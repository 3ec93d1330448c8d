package pool

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/workqueue"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// A value of tableClaimQueue starts with its kind.
const (
	itemClaim   = iota // the claim's ref follows
	itemErasure        // roots follow
	itemCancel
)

// maxPageSize bounds the bytes of the items that are read together, beyond the first.
const maxPageSize = 64 << 10

// Queue holds the changes of the served projects that the host has not processed. Each item is written in the index
// batch of its change, so a start rescans nothing. It implements retention.PoolQueue, and is safe for concurrent use.
type Queue struct {
	index *pebble.DB
	// claimsAdded and holdsAdded are notified after the commit of an item.
	claimsAdded, holdsAdded workqueue.Signal

	mutex sync.Mutex
	feeds map[claim.ProjectID]*feed
}

// feed is the queues of one project. The mutex of the Queue guards it.
type feed struct {
	project claim.ProjectID
	// isScanned is set if all claims but the queued ones have rows.
	isScanned     bool
	claims, holds lane
}

// lane is the range of sequences that may have items in one table.
type lane struct {
	table                       byte
	takenSequence, lastSequence uint64
}

// OpenQueue must precede the recovery of the store, which replays changes.
func OpenQueue(index *pebble.DB) (*Queue, error) {
	q := &Queue{index: index, claimsAdded: workqueue.NewSignal(), holdsAdded: workqueue.NewSignal(), feeds: map[claim.ProjectID]*feed{}}
	var err error
	scanErr := indexrow.Scan(index, []byte{tableFeeds}, func(_, value []byte) bool {
		decoder := codec.NewDecoder(value)
		f := newFeed(claim.ProjectID(decoder.ReadRef()))
		q.feeds[f.project], f.isScanned = f, decoder.ReadBool()
		for _, queued := range []*lane{&f.claims, &f.holds} {
			err = errors.Join(err, indexrow.Scan(index, f.project.AppendIndexPrefix(nil, queued.table), func(key, _ []byte) bool {
				queued.lastSequence = decodeSequence(key)
				return true
			}))
		}
		return err == nil
	})
	return q, errors.Join(err, scanErr)
}

func newFeed(project claim.ProjectID) *feed {
	return &feed{project: project, claims: lane{table: tableClaimQueue}, holds: lane{table: tableHoldQueue}}
}

func (f *feed) encodeItemKey(queued *lane, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(f.project.AppendIndexPrefix(nil, queued.table), sequence)
}

func decodeSequence(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

func (f *feed) writeRow(writer pebble.Writer, isScanned bool) error {
	return writer.Set(f.project.AppendIndexPrefix(nil, tableFeeds), codec.AppendBool(slices.Clone(f.project[:]), isScanned), pebble.NoSync)
}

func appendRoots(buffer []byte, roots []tree.Root) []byte {
	for _, root := range roots {
		buffer = tree.AppendRoot(buffer, root)
	}
	return buffer
}

func decodeRoots(data []byte) (roots []tree.Root) {
	for decoder := codec.NewDecoder(data); decoder.Len() > 0; {
		roots = append(roots, tree.ReadRoot(decoder))
	}
	return roots
}

// AddClaim implements retention.PoolQueue.
func (q *Queue) AddClaim(update completeness.Update, source *claim.Claim) error {
	return q.addItem(update, source.Project, tableClaimQueue, func() []byte { return append([]byte{itemClaim}, source.Ref[:]...) })
}

// AddHoldChanges implements retention.PoolQueue.
func (q *Queue) AddHoldChanges(update completeness.Update, project claim.ProjectID, roots []tree.Root) error {
	return q.addItem(update, project, tableHoldQueue, func() []byte { return appendRoots(nil, roots) })
}

// AddErasures implements retention.PoolQueue. The hold change retracts a reservation of an erased tree.
func (q *Queue) AddErasures(update completeness.Update, project claim.ProjectID, roots []tree.Root) error {
	err := q.addItem(update, project, tableClaimQueue, func() []byte { return appendRoots([]byte{itemErasure}, roots) })
	return errors.Join(err, q.AddHoldChanges(update, project, roots))
}

// AddCancel implements retention.PoolQueue.
func (q *Queue) AddCancel(update completeness.Update, project claim.ProjectID) error {
	return q.addItem(update, project, tableClaimQueue, func() []byte { return []byte{itemCancel} })
}

func (q *Queue) addItem(update completeness.Update, project claim.ProjectID, table byte, encode func() []byte) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	f := q.feeds[project]
	if f == nil {
		return nil
	}
	queued, added := &f.claims, q.claimsAdded
	if table == tableHoldQueue {
		queued, added = &f.holds, q.holdsAdded
	}
	queued.lastSequence++
	update.OnCommit(added.Notify)
	return update.Batch().Set(f.encodeItemKey(queued, queued.lastSequence), encode(), nil)
}

// setProjects starts the feeds of served, and deletes the others together with all rows of their projects. Its transaction
// follows every change that the new feeds have missed, so a scan after it sees them.
func (q *Queue) setProjects(tracker *completeness.Tracker, served []claim.ProjectID) error {
	isEnded, hasNew := map[claim.ProjectID]bool{}, false
	for _, f := range q.listFeeds() {
		isEnded[f.project] = true
	}
	for _, id := range served {
		hasNew = hasNew || !isEnded[id]
		delete(isEnded, id)
	}
	if !hasNew && len(isEnded) == 0 {
		return nil
	}
	return tracker.UpdatePolicy(func(update completeness.Update) (err error) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		feeds := maps.Clone(q.feeds)
		for id := range isEnded {
			for _, table := range []byte{tableFeeds, tableClaimQueue, tableHoldQueue} {
				err = errors.Join(err, indexrow.DeletePrefix(update.Batch(), id.AppendIndexPrefix(nil, table)))
			}
			err = errors.Join(err, deleteProjectRows(update.Batch(), id))
			delete(feeds, id)
		}
		for _, id := range served {
			if feeds[id] == nil {
				feeds[id] = newFeed(id)
				err = errors.Join(err, feeds[id].writeRow(update.Batch(), false))
			}
		}
		update.OnCommit(func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.feeds = feeds
			q.claimsAdded.Notify()
		})
		return err
	})
}

func (q *Queue) listFeeds() []*feed {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Values(q.feeds))
}

func (q *Queue) isScanned(project claim.ProjectID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.feeds[project] != nil && q.feeds[project].isScanned
}

func (q *Queue) setScanned(f *feed, isScanned bool) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.feeds[f.project] != f {
		return nil
	}
	f.isScanned = isScanned
	return f.writeRow(q.index, isScanned)
}

// scanItems visits the committed items of a lane, until visit returns false.
func (q *Queue) scanItems(f *feed, queued *lane, visit func(sequence uint64, value []byte) bool) error {
	q.mutex.Lock()
	bounds := *queued
	q.mutex.Unlock()
	if bounds.takenSequence >= bounds.lastSequence {
		return nil
	}
	items, err := q.index.NewIter(&pebble.IterOptions{
		LowerBound: f.encodeItemKey(&bounds, bounds.takenSequence+1), UpperBound: f.encodeItemKey(&bounds, bounds.lastSequence+1),
	})
	if err != nil {
		return err
	}
	for isValid := items.First(); isValid; {
		isValid = visit(decodeSequence(items.Key()), items.Value()) && items.Next()
	}
	return items.Close()
}

// consumePage passes the first items of a lane to process, and deletes them once that has succeeded. It reports whether
// there were any. Each lane has one consumer.
func (q *Queue) consumePage(f *feed, queued *lane, process func(items [][]byte) error) (hasItems bool, err error) {
	var sequences []uint64
	var items [][]byte
	pageSize := 0
	err = q.scanItems(f, queued, func(sequence uint64, value []byte) bool {
		sequences, items, pageSize = append(sequences, sequence), append(items, slices.Clone(value)), pageSize+len(value)
		return pageSize < maxPageSize
	})
	if err != nil || len(items) == 0 {
		return false, err
	}
	batch := q.index.NewBatch()
	defer batch.Close()
	err = process(items)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, sequence := range sequences {
		err = errors.Join(err, batch.Delete(f.encodeItemKey(queued, sequence), nil))
	}
	if err != nil || q.feeds[f.project] != f {
		return true, err
	}
	queued.takenSequence = sequences[len(sequences)-1]
	return true, batch.Commit(pebble.NoSync)
}

// newIngestTest returns a function that reports whether the claims of a project that are stored now have rows.
func (q *Queue) newIngestTest(project claim.ProjectID) (isIngested func() bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	f := q.feeds[project]
	if f == nil {
		return func() bool { return false }
	}
	lastSequence := f.claims.lastSequence
	return func() bool {
		isQueued := false
		err := q.scanItems(f, &f.claims, func(sequence uint64, _ []byte) bool {
			isQueued = sequence <= lastSequence
			return false
		})
		return err == nil && !isQueued && q.isScanned(project)
	}
}
