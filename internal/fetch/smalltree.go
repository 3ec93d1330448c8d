package fetch

import (
	"errors"

	"github.com/permanode-mesh/pmesh/internal/blob"
	"github.com/permanode-mesh/pmesh/internal/errcode"
	"github.com/permanode-mesh/pmesh/internal/store"
	"github.com/permanode-mesh/pmesh/internal/tree"
)

var errUnrequestedBytes = errors.New("the remote sent content that is not part of the tree")

// walkSmallTree calls readBlob once for each distinct blob of root that is reachable, parents
// first. readBlob returns nil for an absent blob.
func walkSmallTree(root tree.Root, readBlob func(tree.Root) []byte) error {
	isVisited := map[tree.Root]bool{}
	for pending := []tree.Root{root}; len(pending) > 0; pending = pending[1:] {
		data := readBlob(pending[0])
		if data == nil || pending[0].Depth == 0 {
			continue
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
	err := walkSmallTree(root, func(subtree tree.Root) []byte {
		data := builder.appendBlob(subtree.Ref)
		isWhole = isWhole && data != nil
		return data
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
	blobs, result := f.hashBlobs(received), SmallTree{IsWhole: true, IsComplete: true}
	err = walkSmallTree(root, func(subtree tree.Root) []byte {
		if data, ok := blobs[subtree.Ref]; ok {
			result.Records = append(result.Records, store.Record{Kind: store.KindContent, Ref: subtree.Ref, Data: data})
			return data
		}
		data, err := f.options.Store.Read(subtree.Ref)
		result.IsWhole, result.IsComplete = false, result.IsComplete && err == nil
		return data
	})
	if err == nil && len(result.Records) != len(received) {
		err = errUnrequestedBytes
	}
	return result, err
}

func (f *Fetcher) hashBlobs(received [][]byte) map[blob.Ref][]byte {
	blobs := make(map[blob.Ref][]byte, len(received))
	for index, ref := range f.hasher.ComputeRefs(received...) {
		blobs[ref] = received[index]
	}
	return blobs
}
