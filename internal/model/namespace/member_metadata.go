package namespace

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// adoptMemberMetadata gives the new bundle the tags and attributes below directory, because its members have none.
// A tag becomes one of the bundle, and the empty attribute "member:PATH#TAG". An attribute becomes "member:PATH:NAME".
func (p *plan) adoptMemberMetadata(bundle *Entry, directory *item) {
	adopted := Entry{Permanode: bundle.Permanode, Attributes: map[string]string{}}
	for member := range p.scanDescendants(directory) {
		entry, prefix := p.describeItem(member), "member:"+strings.TrimPrefix(member.path, directory.path+"/")
		for _, tag := range entry.Tags {
			adopted.Tags, adopted.Attributes[shortenAttributeName(prefix+"#"+tag)] = append(adopted.Tags, tag), ""
		}
		for name, value := range entry.Attributes {
			adopted.Attributes[shortenAttributeName(prefix+":"+name)] = value
		}
	}
	if len(adopted.Attributes) == 0 {
		return
	}
	slices.Sort(adopted.Tags)
	adopted.Tags = slices.DeleteFunc(slices.Compact(adopted.Tags), func(tag string) bool { return slices.Contains(bundle.Tags, tag) })
	for name := range bundle.Attributes {
		delete(adopted.Attributes, name)
	}
	p.addMetadata(&adopted)
	maps.Copy(adopted.Attributes, bundle.Attributes)
	bundle.Tags, bundle.Attributes = slices.Sorted(slices.Values(slices.Concat(bundle.Tags, adopted.Tags))), adopted.Attributes
}

func (p *plan) scanDescendants(directory *item) iter.Seq[*item] {
	return func(yield func(*item) bool) {
		for pending := []*item{directory}; len(pending) > 0; pending = pending[1:] {
			for group := range p.view.ScanChildren(pending[0].listParents(), fold.Listed, "") {
				for _, child := range p.scanGroup(pending[0], group, 0) {
					if child.isDirectory() {
						pending = append(pending, child)
					}
					if !yield(child) {
						return
					}
				}
			}
		}
	}
}

// shortenAttributeName replaces the start of a name that exceeds fold.MaxTagSize by a hash.
func shortenAttributeName(name string) string {
	if len(name) <= fold.MaxTagSize {
		return name
	}
	prefix := "member:" + blob.ComputeRef([]byte(name)).String()[:12] + "..."
	return prefix + strings.ToValidUTF8(name[len(name)-fold.MaxTagSize+len(prefix):], "")
}
