package namespace

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// maxAttributeHeads bounds the concurrent values of one attribute register that an entry shows.
const maxAttributeHeads = 16

// AttributeValue is one assignment of an attribute.
type AttributeValue struct {
	Name string
	// Value is nil if the attribute was unset.
	Value     *string
	Claim     blob.Ref
	Author    claim.DeviceID
	WriteTime int64
	// IsConflict marks a current value that lost to a concurrent one.
	IsConflict bool
}

func describeAttribute(name string, head fold.Head, isConflict bool) AttributeValue {
	described := AttributeValue{Name: name, Claim: head.Claim, Author: head.Author, WriteTime: head.WriteTime, IsConflict: isConflict}
	if head.Value != nil {
		described.Value = new(string(head.Value))
	}
	return described
}

// mergeMetadata gives entry the union of the members' tags, and the greatest head of each attribute.
func (r *resolver) mergeMetadata(entry *Entry, members []fold.Child) {
	var attributeHeads map[string][]fold.Head
	for index := range members {
		var isComplete bool
		if entry.Tags, isComplete = members[index].AppendTags(entry.Tags); isComplete {
			continue
		}
		for key, primary := range r.view.ScanMetadata(members[index].Permanode) {
			name, isAttribute := strings.CutPrefix(string(key), string(claim.KeyPrefixAttribute))
			if !isAttribute {
				entry.Tags = append(entry.Tags, string(key[len(claim.KeyPrefixTag):]))
				continue
			}
			if attributeHeads == nil {
				attributeHeads, entry.Attributes = map[string][]fold.Head{}, map[string]string{}
			}
			if primary.HasOtherHeads {
				attributeHeads[name] = append(attributeHeads[name], r.view.ListGreatestHeads(members[index].Permanode, key, maxAttributeHeads)...)
			} else {
				attributeHeads[name] = append(attributeHeads[name], primary.Head)
			}
		}
	}
	if len(members) > 1 {
		entry.Tags = sortDistinct(entry.Tags)
	}
	for name, heads := range attributeHeads {
		entry.addAttribute(name, sortHeads(heads))
	}
}

func (e *Entry) addAttribute(name string, heads []fold.Head) {
	if len(heads) == 0 {
		return
	}
	e.Attributes[name] = string(heads[0].Value)
	for index, head := range heads[:min(len(heads), maxAttributeHeads)] {
		if index > 0 && !slices.ContainsFunc(heads[:index], func(greater fold.Head) bool { return bytes.Equal(greater.Value, head.Value) }) {
			if e.AttributeConflicts == nil {
				e.AttributeConflicts = map[string][]AttributeValue{}
			}
			e.AttributeConflicts[name] = append(e.AttributeConflicts[name], describeAttribute(name, head, true))
		}
	}
}

// sortDistinct removes duplicates first, because the members of a merged directory share most tags.
func sortDistinct(values []string) []string {
	distinct := map[string]struct{}{}
	for _, value := range values {
		distinct[value] = struct{}{}
	}
	return slices.Sorted(maps.Keys(distinct))
}

// ListAttributeHistory returns every assignment of an attribute of the entry that is listed at path, newest
// first. It is empty for a deleted entry.
func (n *Namespace) ListAttributeHistory(ctx context.Context, project claim.ProjectID, path string) (values []AttributeValue, err error) {
	err = n.runQuery(ctx, project, path, func(r *resolver, path string) error {
		current := r.findItem(path)
		if current == nil {
			return nil
		}
		conflicts, timestamps := r.describeItem(current).AttributeConflicts, map[blob.Ref]int64{}
		for _, member := range current.members {
			for _, key := range r.view.ListMetadataKeys(member.Permanode) {
				name, isAttribute := strings.CutPrefix(string(key), string(claim.KeyPrefixAttribute))
				if !isAttribute {
					continue
				}
				for head := range r.view.ScanHistory(member.Permanode, key) {
					isConflict := slices.ContainsFunc(conflicts[name], func(loser AttributeValue) bool { return loser.Claim == head.Claim })
					values, timestamps[head.Claim] = append(values, describeAttribute(name, head, isConflict)), head.Timestamp
				}
			}
		}
		// The members of an entry share each assignment. The first of them has its value.
		slices.SortStableFunc(values, func(a, b AttributeValue) int {
			return cmp.Or(cmp.Compare(timestamps[b.Claim], timestamps[a.Claim]), b.Claim.Compare(a.Claim), strings.Compare(a.Name, b.Name))
		})
		values = slices.CompactFunc(values, func(a, b AttributeValue) bool { return a.Claim == b.Claim && a.Name == b.Name })
		return nil
	})
	return values, err
}
