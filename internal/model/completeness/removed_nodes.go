package completeness

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/indexrow"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// tableRemovedNodes maps the root of a removed node to its children. Its keys have no project prefix.
//
// RemoveUnreferenced writes a row in the batch that removes the node, and deletes it once all descendants are examined.
// So the blobs that an interrupted removal leaves stay reachable from their version's root. A row only repeats
// what the node's bytes said; it neither keeps a blob nor permits its removal.
const tableRemovedNodes = 0x18

func encodeRemovedNodeKey(node tree.Root) []byte {
	return tree.AppendRoot([]byte{tableRemovedNodes}, node)
}

func writeRemovedNode(batch *pebble.Batch, node tree.Root, children []tree.Root) error {
	var value []byte
	for _, child := range children {
		value = tree.AppendRoot(value, child)
	}
	return batch.Set(encodeRemovedNodeKey(node), value, nil)
}

func (t *Tracker) deleteRemovedNodes(nodes []tree.Root) (err error) {
	batch := t.index.NewBatch()
	defer batch.Close()
	for _, node := range nodes {
		err = errors.Join(err, batch.Delete(encodeRemovedNodeKey(node), nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

// ReadKnownChildren reads a node from the view blobs. It also returns the children of an absent node whose removal was interrupted.
func (t *Tracker) ReadKnownChildren(blobs *store.Store, node tree.Root) ([]tree.Root, error) {
	children, err := t.trees.WithStore(blobs).ReadChildren(node)
	if children != nil || err != nil {
		return children, err
	}
	value, _, err := indexrow.Read(t.index, encodeRemovedNodeKey(node))
	decoder := codec.NewDecoder(value)
	for decoder.Len() > 0 {
		if children = append(children, tree.ReadRoot(decoder)); decoder.Err() != nil {
			return nil, decoder.Err()
		}
	}
	return children, err
}
