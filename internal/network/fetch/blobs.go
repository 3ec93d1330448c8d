package fetch

import (
	"context"
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

var errUnrequestedBytes = errors.New("the remote sent content that is not part of the tree")

// blobStore is the only access of this package to stored blobs. It is safe for concurrent use.
type blobStore struct {
	store   *store.Store
	content *completeness.Tracker
	deltas  *deltaState
}

func newBlobStore(packs *store.Store, content *completeness.Tracker) *blobStore {
	return &blobStore{store: packs, content: content, deltas: newDeltaState()}
}

// selectStore returns the view of the store that holds the blobs of a project.
func (b *blobStore) selectStore(project claim.ProjectID) *store.Store {
	return b.store.ForProject(project)
}

func (b *blobStore) isComplete(key treeKey) bool {
	isComplete, err := b.content.IsComplete(key.project, key.root)
	return isComplete && err == nil
}

// listAbsent returns the roots whose own blob is not stored.
func (b *blobStore) listAbsent(project claim.ProjectID, roots []tree.Root) ([]tree.Root, error) {
	located, err := b.selectStore(project).LocateBlobs(tree.ListRefs(roots))
	absent := make([]tree.Root, 0, len(roots))
	for index, result := range located {
		if !result.IsPresent() {
			absent = append(absent, roots[index])
		}
	}
	return absent, err
}

func (b *blobStore) hasRootBlob(key treeKey) bool {
	absent, err := b.listAbsent(key.project, []tree.Root{key.root})
	return err == nil && len(absent) == 0
}

// readNode returns the children of a stored node. An absent node is errcode.NotFound.
func (b *blobStore) readNode(project claim.ProjectID, node tree.Root) ([]tree.Root, error) {
	data, err := b.selectStore(project).Read(node.Ref)
	if err != nil {
		return nil, err
	}
	return tree.DecodeNode(node, data)
}

// readChildren is readNode for several nodes, without repeated children.
func (b *blobStore) readChildren(project claim.ProjectID, nodes []tree.Root) ([]tree.Root, error) {
	var distinct []tree.Root
	isListed := map[tree.Root]bool{}
	for _, node := range nodes {
		children, err := b.readNode(project, node)
		if err != nil {
			return nil, err
		}
		for _, child := range children {
			if !isListed[child] {
				isListed[child], distinct = true, append(distinct, child)
			}
		}
	}
	return distinct, nil
}

// computeOffer returns what this peer holds of a tree. isHeld is false if it lacks the root blob.
// A part is offered if any of its chunks is stored, so two damaged copies can repair each other.
func (b *blobStore) computeOffer(key treeKey) (result offer, isHeld bool) {
	switch {
	case !b.hasRootBlob(key):
		return offer{}, false
	case b.isComplete(key):
		return offer{kind: offerComplete}, true
	case key.root.Depth > maxSegmentDepth:
		return offer{kind: offerParts}, true
	}
	level := []tree.Root{key.root}
	for range key.root.Depth {
		var err error
		if level, err = b.readChildren(key.project, level); err != nil {
			return offer{kind: offerParts}, true
		}
	}
	for partIndex, chunks := range splitIntoParts(level) {
		if absent, err := b.listAbsent(key.project, chunks); err == nil && len(absent) < len(chunks) {
			result.partIndexes = append(result.partIndexes, partIndex)
		}
	}
	return result, true
}

// hashBlobs returns the records of received by ref. The error is errUnrequestedBytes if a blob does not
// decompress, or, before any is decompressed, if they state more than maxSize plain bytes in all.
func (b *blobStore) hashBlobs(received []compression.Payload, maxSize int64) (map[blob.Ref]store.Record, error) {
	if sumPlainSizes(received) > maxSize {
		return nil, errUnrequestedBytes
	}
	blobs := make(map[blob.Ref]store.Record, len(received))
	for index, ref := range b.store.Codec().ComputeRefs(received...) {
		if ref.IsZero() {
			return nil, errUnrequestedBytes
		}
		blobs[ref] = store.Record{Kind: store.KindContent, Ref: ref, Data: received[index].Data, IsCompressed: received[index].IsCompressed}
	}
	return blobs, nil
}

// verifyBlobs returns the records of received. The error is errUnrequestedBytes unless the request lists each once.
func (b *blobStore) verifyBlobs(sent request, received []compression.Payload) ([]store.Record, error) {
	blobs, err := b.hashBlobs(received, int64(sent.maxSize))
	records := make([]store.Record, 0, len(blobs))
	for _, ref := range sent.refs {
		if record, ok := blobs[ref]; ok {
			records = append(records, record)
			delete(blobs, ref)
		}
	}
	if err != nil || len(records) < len(received) {
		return nil, errUnrequestedBytes
	}
	return records, nil
}

// checkSpace returns errcode.DiskFull unless request has room for byteCount bytes.
func (b *blobStore) checkSpace(request store.WriteRequest, byteCount int64) error {
	if b.store.HasSpace(byteCount) || (request.MayUseReserve && b.store.HasSpaceForEdit(request.Project, byteCount)) {
		return nil
	}
	return errcode.DiskFull.Errorf("no space above the reserve for %d bytes", byteCount)
}

// writeRecords returns once verified content is durable. It is not canceled, because the content is worth keeping.
func (b *blobStore) writeRecords(project claim.ProjectID, request store.WriteRequest) error {
	if len(request.Records) == 0 {
		return nil
	}
	return b.selectStore(project).Write(context.Background(), request)
}

// bodyBuilder reads blobs straight into a message, compressed if they are stored so.
type bodyBuilder struct {
	store   *store.Store
	message []byte
	// remainingSize is the number of plain bytes that may follow. It is negative once a blob did not fit.
	remainingSize int
	cursor        store.ReadCursor
}

func (b *blobStore) newBodyBuilder(project claim.ProjectID, message []byte, maxSize int) *bodyBuilder {
	return &bodyBuilder{store: b.selectStore(project), message: message, remainingSize: maxSize}
}

// appendBlobs is appendBlob for each of refs. The length of each run limits how far the next one reads ahead.
func (b *bodyBuilder) appendBlobs(refs []blob.Ref) {
	for count := len(refs); len(refs) > 0 && b.remainingSize > 0; refs = refs[count:] {
		count = b.store.ReadRun(refs[:min(2*count, len(refs))], func(payload compression.Payload) {
			if blobHeaderSize+len(payload.Data) > cap(b.message)-len(b.message) { // Growing by append would copy it many times.
				b.growMessage(max(0, min(b.remainingSize, 2*len(refs)*len(payload.Data))) + len(refs)*blobHeaderSize)
			}
			if b.remainingSize -= payload.PlainSize(); b.remainingSize >= 0 {
				b.message = append(appendBlobHeader(b.message, payload), payload.Data...)
			}
		})
		if count == 0 {
			b.appendBlob(refs[0])
			count = 1
		}
	}
}

// growMessage is slices.Grow with a pooled buffer, which the link releases.
func (b *bodyBuilder) growMessage(byteCount int) {
	if byteCount > cap(b.message)-len(b.message) {
		b.message = append(transport.AllocateMessage(len(b.message) + byteCount)[:0], b.message...)
	}
}

// appendBlob adds a stored blob and returns its payload. It adds nothing if the blob is absent or damaged,
// and from the first blob that exceeds the remaining size.
func (b *bodyBuilder) appendBlob(ref blob.Ref) (payload compression.Payload, isAdded bool) {
	if b.remainingSize <= 0 {
		return payload, false
	}
	extended, payload, err := b.store.AppendNextPayload(append(b.message, make([]byte, blobHeaderSize)...), ref, &b.cursor)
	if err != nil {
		return payload, false
	}
	if b.remainingSize -= payload.PlainSize(); b.remainingSize < 0 {
		return payload, false
	}
	appendBlobHeader(extended[:len(b.message)], payload)
	b.message = extended
	return payload, true
}
