package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// streamPartSize is the unit in which a range of incomplete content is awaited and sent.
	streamPartSize = 1 << 20
	// The read-ahead is twice what the reader has read sequentially, up to maxReadAheadSize. Inside the requested
	// range it is at least minReadAheadSize.
	minReadAheadSize = 8 << 20
	maxReadAheadSize = 64 << 20
	// readAheadTimeout is how long after its request a read-ahead may still fetch tree nodes and keep its priority.
	readAheadTimeout = time.Second
	// maxSequenceCount bounds the remembered ends of ranges.
	maxSequenceCount = 256
)

// streamPosition is an offset in a tree.
type streamPosition struct {
	ref    blob.Ref
	offset int64
}

// sequenceTable recognizes a range request that starts where an earlier one ended.
type sequenceTable struct {
	mutex sync.Mutex
	// lengths has, for the end of each recent range, the bytes that were read in sequence up to it.
	lengths *simplelru.LRU[streamPosition, int64]
}

// addRange returns the number of bytes that were read in sequence just before request.
func (t *sequenceTable) addRange(request fetch.RangeRequest) (precedingBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lengths == nil {
		t.lengths, _ = simplelru.NewLRU[streamPosition, int64](maxSequenceCount, nil) // It fails only for a size below 1.
	}
	start := streamPosition{request.Root.Ref, request.Offset}
	precedingBytes, _ = t.lengths.Peek(start)
	t.lengths.Remove(start)
	// A program that only probes a clip reads its header, and often a little more.
	if isHeader := request.Offset == 0 && request.Length <= fetch.MaxSeekSize; !isHeader {
		t.lengths.Add(streamPosition{request.Root.Ref, request.Offset + request.Length}, precedingBytes+request.Length)
	}
	return precedingBytes
}

func isSeek(request fetch.RangeRequest, precedingBytes int64) bool {
	return precedingBytes == 0 && request.Length <= fetch.MaxSeekSize
}

// streamFileRange sends length bytes of an incomplete file from offset, and fetches no others unless the
// reader is sequential.
func (s *Server) streamFileRange(call *call, project claim.ProjectID, file *namespace.File, offset, length int64, idleTimeout time.Duration) error {
	entry := file.Entry
	request := fetch.RangeRequest{
		Project: project, Root: entry.Content.Root, Author: entry.Author,
		Offset: offset, Length: length, IdleTimeout: idleTimeout, SkipsRest: true,
	}
	err := s.streamRange(call, file, request, s.sequences.addRange(request))
	if errors.Is(err, errcode.Incomplete) {
		return s.peer.Retention().NewIncompleteError(project, entry.Claim, entry.Content.Root, "the range of "+entry.Path)
	}
	return err
}

// streamRange sends each part of a range as soon as it is stored, while later parts are being fetched. If the
// reader has read precedingBytes just before the range, the read-ahead goes beyond its end.
func (s *Server) streamRange(call *call, reader io.Reader, request fetch.RangeRequest, precedingBytes int64) error {
	// The downloads that have started continue after the cancel, at a lower priority.
	ctx, cancel := context.WithCancel(context.WithoutCancel(call.ctx))
	defer s.prefetches.Go(func() {
		defer cancel()
		if precedingBytes > 0 {
			select {
			case <-time.After(readAheadTimeout):
			case <-s.stopping:
			}
		}
	})
	request.IsSeek = isSeek(request, precedingBytes)
	ahead, end := request, request.Offset+request.Length
	ahead.Length = 0
	for part := request; part.Offset < end; part.Offset += part.Length {
		part.Length = min(streamPartSize, end-part.Offset)
		windowEnd := part.Offset + part.Length + min(2*(precedingBytes+part.Offset-request.Offset), maxReadAheadSize)
		if precedingBytes == 0 {
			windowEnd = min(windowEnd, end)
		}
		windowEnd = min(max(windowEnd, min(part.Offset+minReadAheadSize, end)), request.Root.Size)
		if aheadEnd := ahead.Offset + ahead.Length; windowEnd > aheadEnd {
			ahead.Offset, ahead.Length = aheadEnd, windowEnd-aheadEnd
			next := ahead
			s.prefetches.Go(func() { _ = s.peer.Replication().FetchRange(ctx, next) }) // The part that lacks content reports the error.
		}
		if err := s.fetchRange(ctx, part); err != nil {
			return err
		}
		if _, err := io.CopyN(call, reader, part.Length); err != nil {
			return err
		}
		if err := http.NewResponseController(call.writer).Flush(); err != nil {
			return err
		}
	}
	return nil
}
