package completeness

import (
	"context"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// NodeSet maps the ref prefixes of tree nodes, as parent rows have them, to their depths.
type NodeSet map[[parentPrefixSize]byte]uint8

// AddNode ignores a chunk.
func (s NodeSet) AddNode(node tree.Root) {
	if node.Depth > 0 {
		s[[parentPrefixSize]byte(node.Ref[:])] = node.Depth
	}
}

// ScanRecordedChildren visits, in pages, the blobs that have a parent row of one of parents in any project, and returns
// the nodes among them. Those rows outlast the loss of the parent, but no index rebuild. It reads all content sets.
func (t *Tracker) ScanRecordedChildren(ctx context.Context, parents NodeSet, visit func([]blob.Ref) error) (NodeSet, error) {
	nodes := NodeSet{}
	projects, err := t.ListProjects()
	for ; len(projects) > 0 && len(parents) > 0 && err == nil; projects = projects[1:] {
		set := t.sets.GetContentSet(projects[0])
		err = scanSetPages(ctx, set, func(keys [][]byte) error {
			var children []blob.Ref
			err := set.VisitRows(keys, func(index int, row []byte) bool {
				if source := decodeReferrer(row); source.kind == referrerParent && parents[source.parentPrefix] > 0 {
					children = append(children, blob.Ref(keys[index]))
					nodes.AddNode(tree.Root{Ref: blob.Ref(keys[index]), Depth: parents[source.parentPrefix] - 1})
				}
				return true
			})
			if err != nil {
				return err
			}
			return visit(children)
		})
	}
	return nodes, err
}
