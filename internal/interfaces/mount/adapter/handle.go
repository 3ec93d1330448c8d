package adapter

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/drive"
)

// maxRecentWriteCount bounds the files that may be written while one open is on its way.
const maxRecentWriteCount = 4096

// Handle is an open file of the drive. Its operations ignore interrupts.
type Handle struct {
	drive.OpenResult
	connection *Drive
	id         uint64
	// remotePath is the path at the open, for the log.
	remotePath string
	// published, if not nil, reads the file with read-ahead until isWritten is set.
	published *Reader
	isWritten atomic.Bool
	// withdrawal is nil until the first ReportClose.
	withdrawal atomic.Pointer[time.Timer]
}

// ConvertAttributes returns the fields that an entry of the API shares with attributes.
func ConvertAttributes(attributes drive.Attributes) apitype.Entry {
	return apitype.Entry{Type: attributes.Type, Size: attributes.Size, ModTime: time.Unix(0, attributes.ModTime), Executable: attributes.IsExecutable}
}

// Open opens or creates a file, which stays open across restarts of the peer. It chooses open.HandleID.
func (d *Drive) Open(ctx context.Context, open drive.OpenRequest, isReader bool) (*Handle, syscall.Errno) {
	if open.Creates || open.Truncates {
		defer d.changeCount.Add(1)
	}
	writeCount := d.readers.getWriteCount()
	id, result, errno := d.openHandle(ctx, open)
	if errno != 0 {
		return nil, errno
	}
	if open.Truncates {
		d.readers.markWritten(result.FileID)
	}
	h := &Handle{OpenResult: result, connection: d, id: id, remotePath: open.Path}
	if result.Content.Ref == "" || !isReader || open.Path == "" {
		return h, 0
	}
	entry, content := ConvertAttributes(result.Attributes), result.Content
	entry.Claim, entry.Ref, entry.Depth, entry.Complete = content.Claim, content.Ref, content.Depth, content.IsComplete
	if errno := d.peer.PrepareOpen(ctx, open.Path, entry); errno != 0 {
		h.Release()
		return nil, errno
	}
	// The peer has to see the reads of a writer, which load the version.
	if !open.IsWriter {
		d.peer.PrefetchSequence(open.Path, entry)
		h.published = d.peer.NewReader(open.Path, entry)
		d.readers.addHandle(h, writeCount)
	}
	return h, 0
}

// ReadAt fills buffer, except at the end of the file.
func (h *Handle) ReadAt(buffer []byte, offset int64) (length int, errno syscall.Errno) {
	if h.published != nil && !h.isWritten.Load() {
		return h.published.ReadAt(buffer, offset)
	}
	for isEnd := false; length < len(buffer) && !isEnd && errno == 0; {
		read := drive.ReadRequest{HandleID: h.id, Offset: offset + int64(length), Length: int64(min(len(buffer)-length, drive.MaxIOSize))}
		var data []byte
		data, errno = request[drive.ReadRequest, []byte]{method: "Read", argument: read, subject: h.remotePath}.send(h.connection)
		length, isEnd = length+copy(buffer[length:], data), int64(len(data)) < read.Length
	}
	return length, errno
}

// WriteAt writes all of data.
func (h *Handle) WriteAt(data []byte, offset int64) (errno syscall.Errno) {
	d := h.connection
	defer d.changeCount.Add(1)
	defer d.readers.markWritten(h.FileID)
	for start := 0; start < len(data) && errno == 0; start += drive.MaxIOSize {
		write := drive.WriteRequest{HandleID: h.id, Offset: offset + int64(start), Data: data[start:min(start+drive.MaxIOSize, len(data))]}
		_, errno = request[drive.WriteRequest, struct{}]{method: "Write", argument: write, subject: h.remotePath}.send(d)
	}
	return errno
}

// Sync makes the bytes of the file durable.
func (h *Handle) Sync() syscall.Errno {
	_, errno := request[uint64, struct{}]{method: "Sync", argument: h.id, subject: h.remotePath}.send(h.connection)
	return errno
}

// ReportClose returns once the file would be published even if the mount ended before Release.
func (h *Handle) ReportClose() syscall.Errno {
	sendReport := func(isWithdrawn bool) syscall.Errno {
		report := drive.CloseReport{HandleID: h.id, IsWithdrawn: isWithdrawn}
		_, errno := request[drive.CloseReport, struct{}]{method: "ReportClose", argument: report, subject: h.remotePath}.send(h.connection)
		return errno
	}
	h.replaceWithdrawal(nil)
	// The mount times this, because a peer that was paused cannot tell whether the mount has outlasted the delay.
	defer func() { h.replaceWithdrawal(time.AfterFunc(drive.ReleaseDelay, func() { _ = sendReport(true) })) }()
	return sendReport(false)
}

func (h *Handle) replaceWithdrawal(timer *time.Timer) {
	if previous := h.withdrawal.Swap(timer); previous != nil {
		previous.Stop()
	}
}

// Release returns once the peer knows that the file is closed, however long it is down, or the mount ends.
func (h *Handle) Release() {
	if h.replaceWithdrawal(nil); h.published != nil {
		h.connection.readers.removeHandle(h)
		h.published.Close()
	}
	h.connection.releaseHandle(h.id, h.remotePath)
}

// readerTable tells the handles that read a published version when their file has other bytes.
type readerTable struct {
	mutex      sync.Mutex
	handles    map[uint64]map[*Handle]struct{}
	writeCount uint64
	// recentWrites has, by FileID, the value of writeCount after the last write.
	recentWrites *simplelru.LRU[uint64, uint64]
}

func newReaderTable() *readerTable {
	recentWrites, _ := simplelru.NewLRU[uint64, uint64](maxRecentWriteCount, nil) // It fails only for a size below 1.
	return &readerTable{handles: map[uint64]map[*Handle]struct{}{}, recentWrites: recentWrites}
}

func (t *readerTable) getWriteCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.writeCount
}

// markWritten precedes the answer to a change of the bytes of a file.
func (t *readerTable) markWritten(fileID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writeCount++
	t.recentWrites.Add(fileID, t.writeCount)
	for h := range t.handles[fileID] {
		h.isWritten.Store(true)
	}
}

// addHandle takes a handle whose open was sent at writeCount.
func (t *readerTable) addHandle(h *Handle, writeCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handles[h.FileID] == nil {
		t.handles[h.FileID] = map[*Handle]struct{}{}
	}
	t.handles[h.FileID][h] = struct{}{}
	lastWrite, isRecent := t.recentWrites.Peek(h.FileID)
	h.isWritten.Store(lastWrite > writeCount || (!isRecent && t.writeCount-writeCount >= maxRecentWriteCount))
}

func (t *readerTable) removeHandle(h *Handle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.handles[h.FileID], h); len(t.handles[h.FileID]) == 0 {
		delete(t.handles, h.FileID)
	}
}
