package fetch

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/compression"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

var errUnrequestedBytes = errors.New("the remote sent content that is not part of the tree")

// walkSmallTree calls readBlob once for each distinct blob of root that is reachable, parents
// first. readBlob returns a verified payload, or false for an absent blob.
func (f *Fetcher) walkSmallTree(root tree.Root, readBlob func(tree.Root) (compression.Payload, bool)) error {
	isVisited := map[tree.Root]bool{}
	for pending := []tree.Root{root}; len(pending) > 0; pending = pending[1:] {
		payload, isPresent := readBlob(pending[0])
		if !isPresent || pending[0].Depth == 0 {
			continue
		}
		data, err := f.options.Store.Codec().AppendPlain(nil, payload)
		if err != nil {
			return err
		}
		children, err := tree.DecodeNode(pending[0], data)
		if err != nil {
			return err
		}
		for _, child := range children {
			if !isVisited[child] {
				isVisited[child], pending = true, append(pending, child)
			}
		}
		if len(isVisited) >= maxReplyBlobCount {
			return errcode.Invalid.Errorf("tree %s of %d bytes has %d or more blobs", root.Ref, root.Size, maxReplyBlobCount)
		}
	}
	return nil
}

// AppendSmallTree appends the stored blobs of a small tree in the format of a reply's body, and
// reports whether those are all of its blobs.
func (f *Fetcher) AppendSmallTree(message []byte, root tree.Root) (extended []byte, isWhole bool) {
	builder := replyBuilder{fetcher: f, message: message, remainingSize: maxSmallReplySize - maxReplyBlobCount*blobHeaderSize}
	isWhole = true
	// The receiver finds a malformed tree out for itself, from the blobs up to the error.
	err := f.walkSmallTree(root, func(subtree tree.Root) (compression.Payload, bool) {
		payload, isAdded := builder.appendBlob(subtree.Ref)
		isWhole = isWhole && isAdded
		return payload, isAdded
	})
	return builder.message, isWhole && err == nil
}

// SmallTree is the verified result of another peer's AppendSmallTree.
type SmallTree struct {
	Records []store.Record
	// IsWhole is set if Records has every blob of the tree, and IsComplete if the store has the rest.
	IsWhole, IsComplete bool
}

// VerifySmallTree checks that every blob of body belongs to the tree root.
func (f *Fetcher) VerifySmallTree(root tree.Root, body []byte) (SmallTree, error) {
	received, err := readReplyBlobs(body)
	if err != nil || len(body) > maxSmallReplySize || !fitsOneReply(root) {
		return SmallTree{}, errUnrequestedBytes
	}
	blobs, err := f.hashBlobs(received, maxSmallReplySize)
	if err != nil {
		return SmallTree{}, err
	}
	result := SmallTree{IsWhole: true, IsComplete: true}
	err = f.walkSmallTree(root, func(subtree tree.Root) (compression.Payload, bool) {
		if record, ok := blobs[subtree.Ref]; ok {
			result.Records = append(result.Records, record)
			return record.Payload(), true
		}
		data, err := f.options.Store.Read(subtree.Ref)
		result.IsWhole, result.IsComplete = false, result.IsComplete && err == nil
		return compression.Payload{Data: data}, err == nil
	})
	if err == nil && len(result.Records) != len(received) {
		err = errUnrequestedBytes
	}
	return result, err
}

// hashBlobs returns the records of received by ref. The error is errUnrequestedBytes if a blob does not
// decompress, or, before any is decompressed, if they state more than maxSize plain bytes in all.
func (f *Fetcher) hashBlobs(received []compression.Payload, maxSize int64) (map[blob.Ref]store.Record, error) {
	if sumPlainSizes(received) > maxSize {
		return nil, errUnrequestedBytes
	}
	blobs := make(map[blob.Ref]store.Record, len(received))
	for index, ref := range f.options.Store.Codec().ComputeRefs(&f.hasher, received...) {
		if ref.IsZero() {
			return nil, errUnrequestedBytes
		}
		blobs[ref] = store.Record{Kind: store.KindContent, Ref: ref, Data: received[index].Data, IsCompressed: received[index].IsCompressed}
	}
	return blobs, nil
}
