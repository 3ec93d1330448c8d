package fold

import (
	"iter"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
)

const (
	// maxTagListSize bounds the bytes that a tagList adds to a node and to its child row.
	maxTagListSize = 2 << 10
	tagSeparator   = "\x00"
)

// tagList repeats the tags of a node in its child row, so that a page needs no seek for each tagged
// entry. It has them in ascending order, each followed by tagSeparator. A list that is not empty is all
// of the node's metadata. An attribute or an excess of tags empties it until the node has no metadata.
type tagList string

// addMetadata counts a tag or attribute register that has gained its first head.
func (n *node) addMetadata(key claim.Key) {
	tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag))
	if isTag && (n.tags != "" || n.metadataCount == 0) && len(n.tags)+len(tag) < maxTagListSize && !strings.Contains(tag, tagSeparator) {
		offset := n.tags.findOffset(tag)
		n.tags = n.tags[:offset] + tagList(tag) + tagSeparator + n.tags[offset:]
	} else {
		n.tags = ""
	}
	n.metadataCount++
}

// removeMetadata is the inverse of addMetadata.
func (n *node) removeMetadata(key claim.Key) {
	offset := n.tags.findOffset(strings.TrimPrefix(string(key), string(claim.KeyPrefixTag)))
	_, rest, _ := strings.Cut(string(n.tags[offset:]), tagSeparator)
	n.tags = n.tags[:offset] + tagList(rest)
	n.metadataCount--
}

// findOffset returns the offset of the first tag that is not less than tag.
func (l tagList) findOffset(tag string) (offset int) {
	for other := range l.scanTags() {
		if other >= tag {
			break
		}
		offset += len(other) + len(tagSeparator)
	}
	return offset
}

func (l tagList) scanTags() iter.Seq[string] {
	return func(yield func(string) bool) {
		for tag, rest, isFound := strings.Cut(string(l), tagSeparator); isFound && yield(tag); {
			tag, rest, isFound = strings.Cut(rest, tagSeparator)
		}
	}
}

// AppendTags appends the child's tags in ascending order. If isComplete is false it appends none, and
// only View.ScanMetadata has the child's tags and attributes.
func (c *Child) AppendTags(tags []string) (extended []string, isComplete bool) {
	tags = slices.Grow(tags, strings.Count(string(c.tags), tagSeparator))
	return slices.AppendSeq(tags, c.tags.scanTags()), c.tags != "" || !c.HasMetadata()
}
