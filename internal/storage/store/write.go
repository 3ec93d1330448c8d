package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/atomicfile"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/platform"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxRequestBytes keeps every pack offset within the 32 bits of recordHeader.durableLength.
const maxRequestBytes = 1 << 30

// The approximate bytes that a record adds to an index batch, which then need not grow by copying.
const (
	claimRowBytes   = 416
	contentRowBytes = 320
)

// Write returns once the records are durable and indexed, and does not retain their data. Blobs that
// are already stored, or are being stored, are deduplicated. ctx cancels only a request that is still queued.
func (s *Store) Write(ctx context.Context, request WriteRequest) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	result := make(chan error, 1)
	write, err := s.prepareWrite(request, func(err error) { result <- err })
	if err != nil {
		return err
	}
	// On an idle pack class the caller commits its own request, which saves two goroutine wake-ups.
	queue := write.selectQueue()
	if queue.enqueue(write) && queue.commitOnce() {
		go queue.commitAll()
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		if queue.cancel(write) {
			write.done(ctx.Err())
		}
		return <-result
	}
}

// Submit is Write without waiting. The store retains the records until it calls done, which must not
// block. Valid requests without decisions or IsEdit that have the same PackClass, disk and flow complete in the order of submission.
func (s *Store) Submit(request WriteRequest, done func(error)) {
	write, err := s.prepareWrite(request, done)
	if err != nil {
		done(err)
		return
	}
	if queue := write.selectQueue(); queue.enqueue(write) {
		go queue.commitAll()
	}
}

// prepareWrite validates request. Close waits until the done function of the result has been called.
func (s *Store) prepareWrite(request WriteRequest, done func(error)) (*pendingWrite, error) {
	if !s.isRecovered.Load() {
		return nil, errors.New("store is written before Recover has succeeded")
	}
	if err := s.CheckWritable(); err != nil {
		return nil, err
	}
	if request.PackClass >= packClassCount {
		return nil, errcode.Invalid.Errorf("lane %d is unknown", request.PackClass)
	}
	if s.view.kind == viewAllScopes {
		return nil, errcode.Invalid.Errorf("a view of all scopes cannot be written")
	}
	write := &pendingWrite{WriteRequest: request, view: s.view}
	write.done = func(err error) {
		if !s.finishOnDisk(write, err) {
			done(err)
			s.writes.end()
		}
	}
	for _, record := range request.Records {
		if len(record.Data) > blob.MaxSize {
			return nil, errcode.TooLarge.Errorf("blob of %d bytes exceeds the maximum of %d", len(record.Data), blob.MaxSize)
		}
		if record.Kind > KindDecision || (record.Kind != KindContent && request.PackClass != PackClassSmall) {
			return nil, errcode.Invalid.Errorf("record kind %d is not allowed in the %s lane", record.Kind, request.PackClass)
		}
		if record.Kind == KindDecision && !record.Scope.IsOpen() {
			return nil, errcode.Invalid.Errorf("a decision cannot have scope %x", record.Scope)
		}
		if !record.Scope.IsOpen() && s.view != (view{}) && s.view != (view{scope: record.Scope}) {
			return nil, errcode.Invalid.Errorf("record %s has scope %x, which is not that of the view", record.Ref, record.Scope)
		}
		if record.IsCompressed && (record.Kind != KindContent || record.Payload().PlainSize() == 0) {
			return nil, errcode.Invalid.Errorf("compressed record %s must be content and state a valid size", record.Ref)
		}
		write.byteCount += getEncodedSize(record)
	}
	if write.byteCount > maxRequestBytes {
		return nil, errcode.TooLarge.Errorf("write request of %d bytes exceeds the maximum of %d", write.byteCount, maxRequestBytes)
	}
	if err := s.writes.begin(); err != nil {
		return nil, err
	}
	if request.packToClose != (packName{}) {
		write.disk = s.getDisk(request.packToClose)
	} else {
		s.routeWrite(write)
	}
	return write, nil
}

func getEncodedSize(record Record) int64 {
	return record.Scope.getHeaderSize() + int64(len(record.Data))
}

// commitGroup deduplicates, compresses, appends, fsyncs and indexes the records of writes, and sets their results.
func (s *Store) commitGroup(target *lane, writes []*pendingWrite) groupTimes {
	err := s.assignScopes(writes)
	group := newGroup(writes)
	s.activeGroups.register(target, group)
	defer s.activeGroups.register(target, nil)
	if err == nil {
		err = s.index.waitForBacklog(lightBacklogFactor) // The queue has held back all but light groups.
	}
	if err == nil {
		err = s.selectEntries(group, target.disk)
	}
	if err == nil && len(group.entries) > 0 {
		release := s.compressEntries(group.entries)
		err = s.appendGroup(target, group)
		s.recordAppend(target.disk, err)
		release()
	}
	if platform.IsReadOnlyDisk(err) && target.disk == s.home {
		s.index.setFailure(fmt.Errorf("the disk has become read-only: %w", err))
	} else if errors.Is(err, atomicfile.ErrDirectoryReplaced) {
		s.requestReopening(err)
	}
	for _, write := range writes {
		if writer := target.writer; writer != nil && writer.pack == write.packToClose {
			write.err = s.closeWriter(target)
		}
		if write.err == nil {
			write.err = classifyError(err)
		}
	}
	return group.times
}

// recordAppend notes the outcome of an append to a pack.
func (s *Store) recordAppend(target *packDisk, err error) {
	switch hasFailed := err != nil && !platform.IsDiskFull(err); {
	case target != s.home && hasFailed:
		target.writeErr.Store(&err)
	case target != s.home:
		target.directory.getFreeBytes()
	case hasFailed:
		s.driveFaults.recordWriteFailure()
	}
}

func (s *Store) appendGroup(target *lane, group *group) error {
	if slices.ContainsFunc(group.entries, func(e entry) bool { return e.Kind == KindDecision }) ||
		slices.ContainsFunc(group.writes, func(write *pendingWrite) bool { return write.UsesBallast }) {
		s.space.ballast.release(sumEncodedSizes(group.entries) + metadataBytes)
		if !target.canAppend() {
			s.space.ballast.releaseForFiles()
		}
	} else if target.disk == s.home && s.compactionMutex.TryLock() { // A running compaction may need the released space.
		s.space.ballast.restore()
		s.compactionMutex.Unlock()
	}
	writer, err := s.getWriter(target)
	if err != nil {
		return fmt.Errorf("create pack: %w", err)
	}
	if target.disk.canShareBlocks && target.packClass == PackClassBulk {
		group.entries = writer.insertFillers(group.entries)
	}
	if err = s.appendAndIndex(writer, group); err != nil {
		target.writer = nil
	}
	return err
}

// appendAndIndex closes the pack and the file of writer after a failure.
func (s *Store) appendAndIndex(writer *packWriter, group *group) (err error) {
	previousLength, startTime := writer.durableLength, time.Now()
	if err = writer.checkLinked(); err == nil { // An append would hide a truncation.
		err = writer.extendPadding(sumEncodedSizes(group.entries), s.space)
	}
	if err == nil {
		err = writer.appendDurably(group.entries)
	}
	if err == nil {
		err = writer.checkLinked()
	}
	if err == nil {
		group.times.disk = time.Since(startTime)
		err = s.indexEntries(group.entries, position{writer.pack.id, writer.durableLength}, func() bool {
			return group.needsSecondLookup.Load() || s.RemovalEpoch() != group.removalEpoch
		})
		group.times.index = time.Since(startTime) - group.times.disk
	}
	if err != nil {
		// After a failed fsync the page cache can hold bytes that will never reach the disk, so no replay
		// may trust them. If the manifest cannot be saved now, getWriter saves it before the next write.
		s.manifest.setEntry(writer.pack, manifestEntry{intactLength: previousLength, isClosed: true, closedLength: previousLength})
		s.logger.Error("closed a pack after a failed write", "pack", writer.pack, "error", errors.Join(err, writer.file.Close(), s.manifest.save()))
		return fmt.Errorf("write pack %s: %w", writer.pack, err)
	}
	return nil
}

func (l *lane) canAppend() bool { return l.writer != nil && !l.writer.isFull(l.disk.space.packSize) }

// getWriter returns the writer of a lane, with a new pack if the last one is full or closed.
func (s *Store) getWriter(target *lane) (*packWriter, error) {
	if target.canAppend() {
		return target.writer, nil
	}
	s.sealOpenPack(target)
	if err := s.closeWriter(target); err != nil {
		return nil, err
	}
	pack := generatePackName(packID{sequence: s.directory.lastSequence.Add(1)}, target.packClass)
	writer, err := s.createPackOn(target.disk, pack)
	if err != nil {
		return nil, err
	}
	if target.disk != s.home {
		s.manifest.reserveSequence(pack) // The disk may be offline at the next start.
	}
	s.manifest.setEntry(pack, manifestEntry{intactLength: writer.durableLength})
	if err := s.space.ballast.retryAfterRelease(s.manifest.save); err != nil {
		// The pack stays, because the manifest on disk may list it.
		return nil, errors.Join(err, writer.file.Close())
	}
	target.writer = writer
	return writer, nil
}

// closeOpenPack returns once no lane appends to pack.
func (s *Store) closeOpenPack(ctx context.Context, pack packName) error {
	err := s.Write(ctx, WriteRequest{PackClass: pack.packClass, packToClose: pack})
	if err == nil && pack.packClass == PackClassBulk {
		err = s.Write(ctx, WriteRequest{PackClass: pack.packClass, IsEdit: true, packToClose: pack})
	}
	return err
}

// createPackOn creates and registers a pack.
func (s *Store) createPackOn(target *packDisk, pack packName) (*packWriter, error) {
	writer, err := createPack(target.directory, pack)
	if err == nil {
		s.disks.assignPack(pack, target.added)
		s.locations.registerPack(pack)
	}
	return writer, err
}

// closeWriter ends the appends to the current pack of a lane, if there is one.
func (s *Store) closeWriter(target *lane) error {
	writer := target.writer
	if writer == nil {
		return nil
	}
	target.writer = nil
	s.manifest.setEntry(writer.pack, manifestEntry{intactLength: writer.durableLength})
	return writer.file.Close()
}

// indexEntries commits one batch with the locations of durable entries, the rows that the Indexer
// derives from them and the pack cursor. needsLookup reports whether entry.previous may be out of date.
func (s *Store) indexEntries(entries []entry, cursor position, needsLookup func() bool) (err error) {
	var records []Record
	var replayCost int64
	s.locations.registerScopes(entries)
	for i := range entries {
		replayCost += recordReplayCost + int64(entries[i].location.getPlainSize())
		if entries[i].isForIndexer() {
			records = append(records, entries[i].Record)
			replayCost += indexerReplayCost
		}
	}
	err = s.commitIndexed(records, entries, func(update *locationUpdate) error {
		row := update.editRow(cursor.pack)
		if row.cursor = cursor.offset; len(entries) > 0 {
			if last := entries[len(entries)-1]; last.location.offset > row.lastRecord.offset {
				row.lastRecord = identifyRecord(last.Ref, last.location.offset)
			}
		}
		return addEntries(update, entries, needsLookup())
	})
	if err == nil {
		s.index.addReplayCost(replayCost)
	}
	return err
}

// commitIndexed commits one batch with the rows that the Indexer derives from records and the changes of
// apply, which makes the content among entries present.
func (s *Store) commitIndexed(records []Record, entries []entry, apply func(*locationUpdate) error) (err error) {
	if len(records) == 0 || s.indexer == nil {
		return s.locations.commitUpdate(nil, apply)
	}
	contentSizes := map[blobKey]int64{}
	for i := range entries {
		if entries[i].Kind == KindContent && entries[i].isBlob() {
			contentSizes[entries[i].getKey()] = int64(entries[i].location.getPlainSize())
		}
	}
	batch := s.index.db.NewBatchWithSize(len(records)*claimRowBytes+len(contentSizes)*contentRowBytes, pebble.WithMaxRetainedSizeBytes(memTableSize/2))
	defer batch.Close()
	s.indexerMutex.Lock()
	defer s.indexerMutex.Unlock()
	s.committingSizes = contentSizes
	defer func() { s.committingSizes = nil }()
	finish, err := s.indexer(batch, records)
	if finish != nil {
		defer func() { finish(err) }()
	}
	if err != nil {
		return err
	}
	if err = s.locations.commitUpdate(batch, apply); err != nil && !errors.Is(err, errNotQuarantined) {
		// The Indexer may have applied the records to state in memory, which only a reopening discards.
		s.index.setFailure(fmt.Errorf("commit indexed records: %w", err))
	}
	return err
}

// addEntries adds entries, whose blobs have distinct keys, to update.
func addEntries(update *locationUpdate, entries []entry, needsLookup bool) error {
	if needsLookup {
		if err := findPreviousLocations(update.table, entries); err != nil {
			return err
		}
	}
	// Pebble inserts ascending keys faster.
	sorted := make([]*entry, len(entries))
	for i := range entries {
		sorted[i] = &entries[i]
	}
	slices.SortFunc(sorted, func(left, right *entry) int { return left.getKey().compare(right.getKey()) })
	update.changes = slices.Grow(update.changes, len(entries))
	for _, entry := range sorted {
		switch {
		case entry.Kind == kindTable:
			update.editRow(entry.location.pack).tableOffset = entry.location.offset
		case !entry.isBlob():
			update.editRow(entry.location.pack).decisionBytes += recordHeaderSize + entry.location.getCountedSize()
		case entry.Kind == KindClaim || entry.previous.kind != KindClaim:
			update.setLocation(entry.Ref, entry.previous, entry.location)
		}
	}
	return nil
}

func findPreviousLocations(table *locationTable, entries []entry) error {
	keys := make([]blobKey, len(entries))
	for i := range entries {
		keys[i] = entries[i].getKey()
	}
	found, err := table.findLocations(keys)
	for i := range entries {
		entries[i].previous = found[i]
	}
	return err
}

// IsCommitting reports whether the batch of the running Indexer, the only valid caller, makes the
// content ref of the given size present.
func (s *Store) IsCommitting(ref blob.Ref, size int64) bool {
	return slices.ContainsFunc(s.ListScopes(), func(scope Scope) bool {
		committingSize, ok := s.committingSizes[blobKey{scope, ref}]
		return ok && committingSize == size
	})
}
