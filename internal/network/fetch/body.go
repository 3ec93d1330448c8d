package fetch

import (
	"errors"
	"slices"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/content"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// The body of a tree is what a push, a reply to a tree request or a claim carries: a delta, or the root blob with
// some or all of its descendants.
const (
	// bodyOverhead is the room for the nodes and the blob headers of a body, beyond its chunks.
	bodyOverhead = 4 * content.SmallFileSize
)

// appendVersion appends the shortest body of a tree for a peer that has base, which may be zero. It appends nothing
// if that would hold more than maxSize bytes of chunks.
func (b *blobStore) appendVersion(message []byte, key treeKey, base tree.Root, maxSize int64) []byte {
	if base.Size > 0 {
		if body := b.getDelta(key, base); body != nil {
			return append(message, body...)
		}
	}
	if key.root.Size <= min(maxSize, maxWholeTreeSize) || (key.root.Size <= maxSize && base.Size == 0) {
		message, _ = b.appendWholeTree(message, key)
		return message
	}
	if base.Size == 0 {
		return message
	}
	difference, err := b.compareTrees(key, base)
	addedSize := sumSizes(difference.added[chunkSection])
	if err != nil || addedSize > maxSize {
		return message
	}
	builder := b.newBodyBuilder(key.project, slices.Grow(message, int(addedSize)+1024), int(addedSize)+bodyOverhead/2)
	for _, added := range slices.Concat(difference.added[nodeSection], difference.added[chunkSection]) {
		if _, isAdded := builder.appendBlob(added.Ref); !isAdded {
			break
		}
	}
	return builder.message
}

// appendWholeTree appends the stored blobs of a tree, parents first, and reports whether those are all of its blobs.
// The receiver finds a malformed tree out for itself, from the blobs up to the error.
func (b *blobStore) appendWholeTree(message []byte, key treeKey) (extended []byte, isWhole bool) {
	size := int(key.root.Size)
	builder := b.newBodyBuilder(key.project, slices.Grow(message, size+128+512*int(key.root.Depth)), size+bodyOverhead/2)
	isWhole, err := b.walkBody(key.root, func(ref blob.Ref) (compression.Payload, bool) { return builder.appendBlob(ref) })
	return builder.message, isWhole && err == nil
}

// walkBody calls readBlob once for each of up to maxBodyBlobCount distinct blobs that are reachable from root, parents
// first. readBlob returns a verified payload, or false for an absent blob.
func (b *blobStore) walkBody(root tree.Root, readBlob func(blob.Ref) (compression.Payload, bool)) (isWhole bool, err error) {
	isWhole = true
	isVisited, readCount := map[blob.Ref]bool{root.Ref: true}, 0
	for pending := []tree.Root{root}; len(pending) > 0; pending = pending[1:] {
		if readCount == maxBodyBlobCount {
			return false, nil
		}
		payload, isPresent := readBlob(pending[0].Ref)
		if isWhole = isWhole && isPresent; isPresent {
			readCount++
		}
		if !isPresent || pending[0].Depth == 0 {
			continue
		}
		data, err := b.store.Codec().AppendPlain(nil, payload)
		if err != nil {
			return false, err
		}
		children, err := tree.DecodeNode(pending[0], data)
		if err != nil {
			return false, err
		}
		for _, child := range children {
			if !isVisited[child.Ref] {
				isVisited[child.Ref], pending = true, append(pending, child)
			}
		}
	}
	return isWhole, nil
}

// verifyBody returns the records of a body that is no delta, and whether they are all blobs of the tree. The error is
// errUnrequestedBytes if a blob does not belong to the tree, or if they exceed maxSize bytes and bodyOverhead.
func (b *blobStore) verifyBody(root tree.Root, body []byte, maxSize int64) (records []store.Record, isWhole bool, err error) {
	received, err := readBodyBlobs(body)
	if err != nil {
		return nil, false, errUnrequestedBytes
	}
	return b.verifyTreeBlobs(root, received, min(root.Size, maxSize)+bodyOverhead)
}

// verifyTreeBlobs is verifyBody for decoded blobs. For a malformed tree it returns those up to the malformed node,
// which are the evidence that ends the wait for it.
func (b *blobStore) verifyTreeBlobs(root tree.Root, received []compression.Payload, maxSize int64) (records []store.Record, isWhole bool, err error) {
	blobs, err := b.hashBlobs(received, maxSize)
	if err != nil {
		return nil, false, err
	}
	isWhole, err = b.walkBody(root, func(ref blob.Ref) (compression.Payload, bool) {
		record, isReceived := blobs[ref]
		if isReceived {
			records = append(records, record)
		}
		return record.Payload(), isReceived
	})
	if errors.Is(err, errcode.Invalid) {
		return records, false, nil
	} else if err != nil || len(records) < len(received) {
		return nil, false, errUnrequestedBytes
	}
	return records, isWhole, nil
}

// storeBody verifies and stores any body of a tree, and returns the number of its blobs. The error is errNoDelta if it
// is a delta that cannot be applied here, and errUnrequestedBytes if it is wrong.
func (b *blobStore) storeBody(key treeKey, body []byte, maxSize int64, request store.WriteRequest, isUrgent bool) (blobCount int, err error) {
	if IsDelta(body) {
		release := b.deltas.acquireDecoder(isUrgent)
		defer release()
		if request.Records, err = b.decodeTreeDelta(key, body); request.PackClass == store.PackClassSmall {
			release() // The records are short, so many such writes may share an fsync.
		}
	} else {
		request.Records, _, err = b.verifyBody(key.root, body, maxSize)
	}
	if err != nil {
		return 0, err
	}
	return len(request.Records), b.writeRecords(key.project, request)
}

// AppendSmallTree appends the body of a small tree, and reports whether it has all of its blobs.
func (f *Fetcher) AppendSmallTree(message []byte, project claim.ProjectID, root tree.Root) (extended []byte, isWhole bool) {
	return f.blobs.appendWholeTree(message, treeKey{project, root})
}

// VerifySmallTree returns the records of another peer's AppendSmallTree, or false unless they are the whole tree.
func (f *Fetcher) VerifySmallTree(root tree.Root, body []byte) (records []store.Record, isWhole bool) {
	records, isWhole, err := f.blobs.verifyBody(root, body, maxWholeTreeSize)
	return records, isWhole && err == nil
}
