package reconcile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	maxBatchSize   = 128 << 10
	maxWorkerCount = 16
	// minParallelChanges is the fewest changes below a node for which its children get goroutines.
	minParallelChanges = 256
	// parallelRebuildLevels is the number of trie levels at which a rebuild starts goroutines.
	parallelRebuildLevels = 2
	// keysPerUpdate is about how many keys a rebuild hashes in the time that one update takes.
	keysPerUpdate = 64
	// minRebuildChanges keeps frequent refreshes of small sets from writing range tombstones.
	minRebuildChanges = minRangeDeletion
)

// refreshLocked makes the stored trie and s.root describe exactly the keys in snapshot.
//
// Invariant: every subtree reachable from the stored root is correct unless the log has an entry in
// its range. A refresh commits children before their parents and deletes log entries last, so every
// prefix of its batches keeps the invariant. A reachable node may be missing after a crash, and is then
// rebuilt from its keys.
func (s *Set) refreshLocked(ctx context.Context, snapshot *pebble.Snapshot) error {
	changes, err := s.log.readChanges(snapshot)
	if err != nil {
		return fmt.Errorf("read set change log: %w", err)
	}
	root := []subtree{s.root}
	if !s.isRootLoaded {
		if _, err := s.readSubtrees(snapshot, []byte(rootRowKey), root); err != nil {
			return fmt.Errorf("read set root: %w", err)
		}
	}
	if len(changes.present) > 0 {
		worker := newRefresher(ctx, s, snapshot, make(chan struct{}, min(runtime.GOMAXPROCS(0), maxWorkerCount)-1))
		root[0], err = worker.applyChanges(root[0], changes)
		if err := worker.finish(err); err != nil {
			s.isRootLoaded = false
			return fmt.Errorf("refresh set fingerprints: %w", err)
		}
	}
	s.log.markApplied(changes)
	s.root, s.isRootLoaded = root[0], true
	return nil
}

// batchWriter commits a long sequence of writes in order, in batches of bounded size.
type batchWriter struct {
	db    *pebble.DB
	batch *pebble.Batch
}

func (w *batchWriter) commitBatch() error {
	err := errors.Join(w.batch.Commit(pebble.NoSync), w.batch.Close())
	w.batch = w.db.NewBatch()
	return err
}

func (w *batchWriter) commitIfFull() error {
	if w.batch.Len() < maxBatchSize {
		return nil
	}
	return w.commitBatch()
}

// refresher is the state of one goroutine of a refresh.
type refresher struct {
	ctx      context.Context
	set      *Set
	snapshot *pebble.Snapshot
	// semaphore has one element for each additional goroutine of the refresh.
	semaphore chan struct{}
	cursor    memberCursor
	writer    batchWriter
	// lookahead holds the keys that cursor has passed and that are not yet in a leaf.
	lookahead keyList
	encoded   []byte
}

func newRefresher(ctx context.Context, set *Set, snapshot *pebble.Snapshot, semaphore chan struct{}) *refresher {
	return &refresher{
		ctx: ctx, set: set, snapshot: snapshot, semaphore: semaphore,
		cursor:    memberCursor{set: set, reader: snapshot},
		writer:    batchWriter{db: set.db, batch: set.db.NewBatch()},
		lookahead: keyList{keySize: set.keySize},
	}
}

// finish commits the remaining writes if err is nil, and releases the refresher.
func (r *refresher) finish(err error) error {
	if err == nil {
		err = r.writer.batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, r.writer.batch.Close(), r.cursor.Close())
}

func (r *refresher) applyChanges(previous subtree, changes *changeList) (root subtree, err error) {
	if changes.isAllChanged || int64(len(changes.keys)) >= max(minRebuildChanges, previous.count/keysPerUpdate) {
		root, err = r.rebuildRange(prefix{})
	} else {
		root, err = r.updateRange(prefix{}, previous, changes.keys)
	}
	if err != nil {
		return root, err
	}
	if err := r.writeSubtrees([]byte(rootRowKey), []subtree{root}); err != nil {
		return root, err
	}
	return root, r.set.log.deleteEntries(&r.writer, changes)
}

// updateRange returns the subtree of scope, given the subtree from before the changes in scope.
func (r *refresher) updateRange(scope prefix, previous subtree, changes []changedKey) (subtree, error) {
	switch {
	case len(changes) == 0:
		return previous, nil
	case !previous.isNode():
		return r.buildRange(scope)
	case scope.length >= 8*r.set.log.prefixSize:
		return r.rebuildRange(scope)
	}
	var children node
	isStored := previous.path.length <= scope.length
	if !isStored {
		children[previous.path.getDigit(scope.length, digitBits)] = previous
	} else if isFound, err := r.set.readSubtrees(r.snapshot, encodeNodeKey(scope), children[:]); err != nil {
		return subtree{}, err
	} else if !isFound {
		return r.rebuildRange(scope)
	}
	groups := groupByDigit(changes, scope.length/digitBits)
	err := r.visitDigits(len(changes) >= minParallelChanges, func(worker *refresher, digit int) (err error) {
		children[digit], err = worker.updateRange(scope.extend(digit, digitBits), children[digit], groups[digit])
		return err
	})
	if err != nil {
		return subtree{}, err
	}
	result, err := r.joinChildren(scope, &children)
	if err == nil && isStored && (!result.isNode() || result.path != scope) {
		err = r.writer.batch.Delete(r.set.nodes.encodeKey(encodeNodeKey(scope)), nil)
	}
	return result, err
}

// groupByDigit splits ascending changes, whose earlier digits are equal, by the digit at digitIndex.
func groupByDigit(changes []changedKey, digitIndex int) (groups [radix][]changedKey) {
	shift := digitBits * (1 - digitIndex%2)
	for digit := range groups {
		end := sort.Search(len(changes), func(index int) bool { return int(changes[index][digitIndex/2]>>shift)%radix > digit })
		groups[digit], changes = changes[:end], changes[end:]
	}
	return groups
}

// visitDigits calls visit for each digit. If isParallel, it uses other goroutines while the semaphore
// has capacity; their writes are committed when it returns.
func (r *refresher) visitDigits(isParallel bool, visit func(worker *refresher, digit int) error) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	var semaphore chan struct{}
	if isParallel {
		semaphore = r.semaphore
	}
	var group sync.WaitGroup
	var failures [radix]error
	for digit := range radix {
		select {
		case semaphore <- struct{}{}:
			group.Go(func() {
				worker := newRefresher(r.ctx, r.set, r.snapshot, semaphore)
				failures[digit] = worker.finish(visit(worker, digit))
				<-semaphore
			})
		default:
			failures[digit] = visit(r, digit)
		}
	}
	var closeErr error
	if isParallel {
		closeErr = r.cursor.Close() // It would pin memtables during the wait.
	}
	group.Wait()
	return cmp.Or(cmp.Or(failures[:]...), closeErr)
}

// joinChildren returns the subtree of scope, and stores the node if scope is a node's path.
func (r *refresher) joinChildren(scope prefix, children *node) (subtree, error) {
	result, isHashed := mergeSubtrees(scope, children[:])
	if !isHashed {
		return r.buildRange(scope)
	}
	if result.isNode() && result.path == scope {
		return result, r.writeSubtrees(encodeNodeKey(scope), children[:])
	}
	return result, nil
}

func (r *refresher) writeSubtrees(key []byte, subtrees []subtree) error {
	r.encoded = appendSubtrees(r.encoded[:0], subtrees)
	if err := r.set.nodes.setRow(r.writer.batch, key, r.encoded); err != nil {
		return err
	}
	return r.writer.commitIfFull()
}

// rebuildRange deletes the stored nodes in scope and builds its subtree from the keys.
func (r *refresher) rebuildRange(scope prefix) (subtree, error) {
	if err := r.deleteNodes(scope); err != nil {
		return subtree{}, err
	}
	// The deletion must be committed before other goroutines write nodes in scope.
	if err := r.writer.commitBatch(); err != nil {
		return subtree{}, err
	}
	return r.buildInParallel(scope, parallelRebuildLevels)
}

// deleteNodes uses a range tombstone only for many nodes; see minRangeDeletion.
func (r *refresher) deleteNodes(scope prefix) error {
	key := encodeNodeKey(scope)
	lower, upper := r.set.nodes.encodeBounds(interval{lower: key, upper: append(key, radix)})
	iterator, err := r.set.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	isValid := iterator.First()
	for count := 0; isValid && count < minRangeDeletion && err == nil; count++ {
		err, isValid = r.writer.batch.Delete(iterator.Key(), nil), iterator.NextPrefix()
	}
	if isValid && err == nil {
		err = r.writer.batch.DeleteRange(iterator.Key(), upper, nil)
	}
	return errors.Join(err, iterator.Close())
}

// buildInParallel is buildRange with goroutines for the children in the first levelCount levels.
func (r *refresher) buildInParallel(scope prefix, levelCount int) (subtree, error) {
	if err := r.startRange(scope); err != nil {
		return subtree{}, err
	}
	if levelCount == 0 || r.lookahead.countKeys() <= leafCapacity {
		return r.consumeRange(scope)
	}
	if !r.cursor.iterator.Last() {
		return subtree{}, r.cursor.iterator.Error()
	}
	path := findCommonPrefix(r.lookahead.getKey(0), r.cursor.getKey()).alignDown(digitBits)
	var children node
	err := r.visitDigits(true, func(worker *refresher, digit int) (err error) {
		children[digit], err = worker.buildInParallel(path.extend(digit, digitBits), levelCount-1)
		return err
	})
	if err != nil {
		return subtree{}, err
	}
	return r.joinChildren(path, &children)
}

// buildRange computes the subtree of scope and stores its nodes, in one pass over its keys.
func (r *refresher) buildRange(scope prefix) (subtree, error) { return r.buildInParallel(scope, 0) }

// startRange fills lookahead with the first keys of scope.
func (r *refresher) startRange(scope prefix) error {
	r.lookahead.data = r.lookahead.data[:0]
	if err := r.cursor.seekInterval(scope.toInterval(r.set.keySize)); err != nil {
		return err
	}
	return r.cursor.fillList(&r.lookahead, leafCapacity+1)
}

// consumeRange builds the subtree of scope from lookahead and cursor, which have no key before scope.
func (r *refresher) consumeRange(scope prefix) (result subtree, err error) {
	if keys := r.lookahead.selectRange(scope); keys.countKeys() <= leafCapacity {
		result = summarizeLeaf(keys)
		r.lookahead.data = append(r.lookahead.data[:0], r.lookahead.data[len(keys.data):]...)
		return result, r.cursor.fillList(&r.lookahead, leafCapacity+1)
	}
	var children node
	for digit := range children {
		if children[digit], err = r.consumeRange(scope.extend(digit, digitBits)); err != nil {
			return result, err
		}
	}
	return r.joinChildren(scope, &children)
}
