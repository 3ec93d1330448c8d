package adapter

import (
	"context"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/client"
)

const (
	// BlockSize is the unit of transfers from the peer.
	BlockSize = 512 << 10
	// maxTransferBlockCount makes a transfer much longer than the chunks at its ends, which the peer reads twice.
	maxTransferBlockCount = 32
	// frameBlockCount is what a seek in a clip transfers. The peer fetches up to that size with its highest priority.
	frameBlockCount = 4
	// maxCachedBlockCount bounds the blocks of all open files together.
	maxCachedBlockCount = 512
	// maxTransferCount is the number of read-ahead transfers of one open file. Two are one sequential stream.
	maxTransferCount = 4
)

// errAbandoned means that the transfer ended before it reached a block, which has to be requested again.
var errAbandoned = errors.New("the transfer ended before the block")

type blockKey struct {
	reader *Reader
	index  int64
}

// block is BlockSize bytes of a file, or fewer at its end.
type block struct {
	key blockKey
	// done is closed after data or err is set.
	done chan struct{}
	err  error
	// mutex guards data and deliveredBytes once done is closed.
	mutex sync.Mutex
	// data is nil again once the kernel has read deliveredBytes equal to its length.
	data           []byte
	deliveredBytes int
	// readAhead is the transfer that the first read of this block starts. Reader.mutex guards it.
	readAhead blockRange
}

type blockRange struct{ index, count int64 }

// Reader is an open file. A transfer is one request for consecutive blocks. A read after a seek
// transfers one block. Once reads are sequential, entering a transfer starts the next one, of twice
// the length. A block is dropped when the kernel has read all of it into the page cache.
type Reader struct {
	peer       *Peer
	remotePath string
	entry      apitype.Entry
	ctx        context.Context
	cancel     context.CancelFunc

	mutex sync.Mutex
	// sequentialIndex is the index after the block of the last cache miss.
	sequentialIndex int64
	// readAheadCancels end the latest read-ahead transfers, oldest first.
	readAheadCancels []context.CancelFunc
}

// NewReader returns a reader of the version entry. remotePath names its project, and is for the log.
func (p *Peer) NewReader(remotePath string, entry apitype.Entry) *Reader {
	ctx, cancel := context.WithCancel(p.tasks.Context())
	return &Reader{peer: p, remotePath: remotePath, entry: entry, ctx: ctx, cancel: cancel, sequentialIndex: -1}
}

// OpenRange requests the bytes of the version entry from start to end.
func (p *Peer) OpenRange(ctx context.Context, api *client.Client, remotePath string, entry apitype.Entry, start, end int64) (io.ReadCloser, error) {
	options := client.ContentOptions{Offset: start, Length: end - start, IdleTimeout: p.options.Timeout, Stream: p.options.IsStreaming}
	return api.OpenContent(ctx, apitype.GetProjectName(remotePath), entry, options)
}

// PrepareOpen waits until the version entry is complete, unless Options.IsStreaming is set.
func (p *Peer) PrepareOpen(request context.Context, remotePath string, entry apitype.Entry) syscall.Errno {
	if entry.Complete || p.options.IsStreaming {
		return 0
	}
	return p.RunRequest(request, remotePath, func(ctx context.Context, api *client.Client) error {
		return api.FetchContent(ctx, apitype.GetProjectName(remotePath), entry, p.options.Timeout)
	})
}

// ReadAt returns every requested byte below the file's size or an error:
// the kernel would take a short result for the end of the file, and fill the page with zeros. It
// ignores interrupts, because EINTR would raise SIGBUS in a program that has mapped the file.
func (r *Reader) ReadAt(buffer []byte, offset int64) (int, syscall.Errno) {
	buffer = buffer[:max(0, min(int64(len(buffer)), r.entry.Size-offset))]
	for remaining := buffer; len(remaining) > 0; {
		source, err := r.waitForBlock(offset / BlockSize)
		if err != nil {
			return 0, r.peer.reportFailure(r.remotePath, err)
		}
		length := r.copyFromBlock(remaining, source, offset%BlockSize)
		remaining, offset = remaining[length:], offset+int64(length)
	}
	return len(buffer), 0
}

// copyFromBlock returns 0 if a concurrent read has dropped source, which has to be requested again.
func (r *Reader) copyFromBlock(destination []byte, source *block, offset int64) (length int) {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if source.data == nil {
		return 0
	}
	length = copy(destination, source.data[offset:])
	if source.deliveredBytes += length; source.deliveredBytes >= len(source.data) {
		r.peer.blocks.Remove(source.key)
		if len(source.data) == BlockSize {
			r.peer.buffers.Put((*[BlockSize]byte)(source.data))
		}
		source.data = nil
	}
	return length
}

func (p *Peer) allocateBuffer(size int64) []byte {
	if size == BlockSize {
		if buffer, isPooled := p.buffers.Get().(*[BlockSize]byte); isPooled {
			return buffer[:]
		}
	}
	return make([]byte, size)
}

// Close ends the transfers, and drops the blocks.
func (r *Reader) Close() {
	r.cancel()
	for _, key := range r.peer.blocks.Keys() {
		if key.reader == r {
			r.peer.blocks.Remove(key)
		}
	}
}

func (r *Reader) waitForBlock(index int64) (*block, error) {
	for r.ctx.Err() == nil {
		requested := r.requestBlock(index)
		select {
		case <-requested.done:
			if !errors.Is(requested.err, errAbandoned) {
				return requested, requested.err
			}
		case <-r.ctx.Done():
		}
	}
	return nil, r.ctx.Err()
}

func (r *Reader) requestBlock(index int64) *block {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requested, isCached := r.peer.blocks.Get(blockKey{r, index})
	if !isCached {
		requested = r.startTransferLocked(index)
	}
	r.startReadAheadLocked(requested.readAhead)
	requested.readAhead = blockRange{}
	return requested
}

// startTransferLocked follows a miss of the block index. In a clip that is elsewhere each miss costs round trips, so
// it transfers a whole frame, and with the header also the end, where most containers have their index.
func (r *Reader) startTransferLocked(index int64) *block {
	isRemoteClip, count := !r.entry.Complete && isClipName(r.remotePath), int64(1)
	if isRemoteClip {
		count = frameBlockCount
	}
	blocks := r.addBlocksLocked(blockRange{index, count})
	r.peer.tasks.Go(func() { r.transferBlocks(r.ctx, blocks) })
	if isFirst := r.sequentialIndex < 0; isRemoteClip && isFirst && index == 0 {
		r.startReadAheadLocked(blockRange{index: (r.entry.Size - 1) / BlockSize, count: 1})
	}
	endIndex := index + int64(len(blocks))
	if index == r.sequentialIndex {
		blocks[len(blocks)-1].readAhead = blockRange{index: endIndex, count: 2 * count}
	}
	r.sequentialIndex = endIndex
	return blocks[0]
}

func isClipName(name string) bool {
	return slices.Contains([]string{".mov", ".mp4", ".m4v", ".mxf", ".mkv", ".avi", ".braw", ".r3d", ".crm"}, strings.ToLower(path.Ext(name)))
}

// addBlocksLocked adds the blocks of a range, up to the end of the file or the first cached one.
func (r *Reader) addBlocksLocked(selected blockRange) (blocks []*block) {
	endIndex := min(selected.index+selected.count, (r.entry.Size+BlockSize-1)/BlockSize)
	for index := selected.index; index < endIndex && !r.peer.blocks.Contains(blockKey{r, index}); index++ {
		added := &block{key: blockKey{r, index}, done: make(chan struct{})}
		r.peer.blocks.Add(added.key, added)
		blocks = append(blocks, added)
	}
	return blocks
}

func (r *Reader) startReadAheadLocked(selected blockRange) {
	blocks := r.addBlocksLocked(selected)
	if len(blocks) == 0 {
		return
	}
	blocks[0].readAhead = blockRange{index: selected.index + int64(len(blocks)), count: min(2*selected.count, maxTransferBlockCount)}
	if len(r.readAheadCancels) == maxTransferCount {
		r.readAheadCancels[0]()
		r.readAheadCancels = slices.Delete(r.readAheadCancels, 0, 1)
	}
	ctx, cancel := context.WithCancel(r.ctx)
	r.readAheadCancels = append(r.readAheadCancels, cancel)
	r.peer.tasks.Go(func() { r.transferBlocks(ctx, blocks) })
}

// transferBlocks completes consecutive blocks. After a lost connection it resumes at the current
// block. An error is reported only for the block at which it occurred, and is not cached.
func (r *Reader) transferBlocks(ctx context.Context, blocks []*block) {
	ctx, stopWatching := r.peer.watchPeer(ctx)
	defer stopWatching()
	var stream io.ReadCloser
	var err error
	end := min((blocks[len(blocks)-1].key.index+1)*BlockSize, r.entry.Size)
	for _, current := range blocks {
		current.err = errAbandoned
		if start := current.key.index * BlockSize; err == nil {
			current.data = r.peer.allocateBuffer(min(BlockSize, end-start))
			if stream, err = r.fillBuffer(ctx, stream, current.data, start, end); ctx.Err() == nil {
				current.err = err
			} else if cause := context.Cause(ctx); errors.Is(cause, errPeerStalled) {
				current.err = cause
			}
		}
		if current.err != nil {
			r.peer.blocks.Remove(current.key)
		}
		close(current.done)
	}
	if stream != nil {
		stream.Close()
	}
}

// fillBuffer reads buffer from stream, which is at the offset start. If stream is nil or fails, it
// requests the range from start to end. It returns the stream to continue with, or nil after an error.
func (r *Reader) fillBuffer(ctx context.Context, stream io.ReadCloser, buffer []byte, start, end int64) (io.ReadCloser, error) {
	err := r.peer.CallPeer(ctx, func(api *client.Client) (err error) {
		if stream == nil {
			if stream, err = r.peer.OpenRange(ctx, api, r.remotePath, r.entry, start, end); err != nil {
				return err
			}
		}
		if _, err = io.ReadFull(stream, buffer); err != nil {
			stream.Close()
			stream = nil
		}
		return err
	})
	return stream, err
}
