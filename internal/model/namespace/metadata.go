package namespace

import (
	"context"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/base/slashpath"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/fold"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// metadataLockName is locked inside a directory whose metadata changes. No entry can have this name,
// so the change waits for a move or delete of the directory, but not for changes to its children.
const metadataLockName = "\x00"

// UpdateMetadata changes the tags and attributes of the entry at path. The claim is zero for an empty update.
func (n *Namespace) UpdateMetadata(ctx context.Context, project claim.ProjectID, path string, update MetadataUpdate) (blob.Ref, error) {
	values, err := update.listValues()
	if err != nil {
		return blob.Ref{}, err
	}
	if path, err = n.admitRequest(ctx, project, path); err != nil {
		return blob.Ref{}, err
	}
	summary, err := n.runCommand(ctx, project, []string{slashpath.Join(path, metadataLockName)}, func(p *plan) error {
		target, err := p.requireExpected(path, update.Expected)
		if err != nil {
			return err
		}
		keys := slices.Sorted(maps.Keys(values))
		for _, isAddition := range []bool{true, false} {
			for _, key := range keys {
				if (values[key] != nil) == isAddition {
					p.assignMetadata(target, key, values[key])
				}
			}
		}
		return nil
	})
	return summary.Claim, err
}

// assignMetadata gives a value to every member of a file, but only to the lowest member of a directory,
// so that a merged directory stays cheap to change.
func (p *plan) assignMetadata(target *item, key claim.Key, value []byte) {
	isTag := strings.HasPrefix(string(key), string(claim.KeyPrefixTag))
	for index, member := range target.members {
		switch {
		case index == 0 || (value != nil && !target.isDirectory()):
			p.addOperations(p.newMetadataOperation(target, member.Permanode, key, value))
		case member.HasMetadata() && (value == nil || !isTag):
			p.clearRegisters(member.Permanode, key)
		default:
			continue
		}
		if !isTag {
			p.exceedHeads(p.view.ListGreatestHeads(member.Permanode, key, 1)...)
		}
	}
}

// newMetadataOperation is replaceHeads with the ancestry that fold.View.ListLostRemovals needs. The removal of a value
// of target supersedes the initial state, and the next value supersedes the removals that it has seen.
func (r *resolver) newMetadataOperation(target *item, permanode blob.Ref, key claim.Key, value []byte) claim.Operation {
	operation := r.replaceHeads(permanode, key, value)
	hasValue := func(member fold.Child) bool {
		return member.HasMetadata() && len(r.view.ListGreatestHeads(member.Permanode, key, 1)) > 0
	}
	switch {
	case value == nil && (len(operation.Supersedes) > 0 || slices.ContainsFunc(target.members, hasValue)):
		operation.Supersedes = append(operation.Supersedes, blob.Ref{})
	case value != nil && len(operation.Supersedes) == 0:
		history := r.view.ListOperations(permanode, key)
		superseded := fold.CollectSuperseded(history)
		for _, removal := range history {
			if !superseded.Contains(removal.Claim) && slices.Contains(removal.Supersedes, blob.Ref{}) {
				operation.Supersedes = append(operation.Supersedes, removal.Claim)
			}
		}
	}
	return operation
}

// addValue adds the assignment of a register. A nil value is a removal.
func (u *MetadataUpdate) addValue(key claim.Key, value []byte) {
	tag, isTag := strings.CutPrefix(string(key), string(claim.KeyPrefixTag))
	switch {
	case isTag && value != nil:
		u.AddTags = append(u.AddTags, tag)
	case isTag:
		u.RemoveTags = append(u.RemoveTags, tag)
	case value != nil:
		u.Attributes[string(key[len(claim.KeyPrefixAttribute):])] = new(string(value))
	default:
		u.Attributes[string(key[len(claim.KeyPrefixAttribute):])] = nil
	}
}

// listValues validates the update and returns each register's new value, which is nil for a removal.
func (u MetadataUpdate) listValues() (map[claim.Key][]byte, error) {
	values := map[claim.Key][]byte{}
	for index, tag := range slices.Concat(u.AddTags, u.RemoveTags) {
		key, err := buildMetadataKey(claim.KeyPrefixTag, "tag", tag)
		switch {
		case err != nil:
			return nil, err
		case index < len(u.AddTags):
			values[key] = []byte{}
		case values[key] != nil:
			return nil, errcode.Invalid.Errorf("tag %q is both added and removed", tag)
		default:
			values[key] = nil
		}
	}
	for name, value := range u.Attributes {
		key, err := buildMetadataKey(claim.KeyPrefixAttribute, "attribute name", name)
		if err != nil {
			return nil, err
		}
		if _, isRepeated := values[key]; isRepeated {
			return nil, errcode.Invalid.Errorf("attribute name %q is given twice, in different spellings", name)
		}
		if values[key], err = encodeAttribute(name, value); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// buildMetadataKey normalizes a tag or an attribute name to NFC without surrounding white space.
func buildMetadataKey(prefix claim.Key, parameter, name string) (claim.Key, error) {
	name = norm.NFC.String(strings.TrimSpace(name))
	if len(name) > fold.MaxTagSize {
		return "", errcode.TooLarge.Errorf("%s %.80q of %d bytes exceeds the limit of %d bytes", parameter, name, len(name), fold.MaxTagSize)
	}
	if name == "" || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return "", errcode.Invalid.Errorf("%s %q is empty, is not valid UTF-8 or contains a control character", parameter, name)
	}
	return prefix + claim.Key(name), nil
}

func encodeAttribute(name string, value *string) ([]byte, error) {
	switch {
	case value == nil:
		return nil, nil
	case len(*value) > fold.MaxAttributeSize:
		return nil, errcode.TooLarge.Errorf("attribute %q of %d bytes exceeds the limit of %d bytes", name, len(*value), fold.MaxAttributeSize)
	case !utf8.ValidString(*value):
		return nil, errcode.Invalid.Errorf("value %.80q of attribute %q is not valid UTF-8", *value, name)
	}
	return append([]byte{}, *value...), nil
}
