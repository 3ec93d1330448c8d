package claim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
)

// ErrLaterVersion is wrapped by the error for a content value that only a later release can interpret.
var ErrLaterVersion = errors.New("written by a later release of pmesh")

// The protobuf fields that follow the fixed fields of a content value. A reader skips an unknown field
// with an even number, and cannot interpret a value that has an unknown field with an odd number.
const (
	fieldBundle       protowire.Number = 1
	fieldMerged       protowire.Number = 2
	fieldMergeBarrier protowire.Number = 4
	fieldLockLevel    protowire.Number = 6
	// fieldImageSource may be repeated.
	fieldImageSource protowire.Number = 8
)

// MarkMerged appends to an encoded Content the field that labels it as the result of a merge. The field is no
// part of Content, so it makes no two contents differ, and only an operation that copies the value keeps it.
func MarkMerged(value []byte) []byte {
	return protowire.AppendVarint(protowire.AppendTag(value, fieldMerged, protowire.VarintType), 1)
}

// IsMarkedMerged reports whether value is a result of MarkMerged.
func IsMarkedMerged(value []byte) bool {
	decoder := codec.NewDecoder(value)
	readFixedFields(decoder)
	return bytes.HasPrefix(decoder.ReadFixed(decoder.Len()), MarkMerged(nil))
}

// SetMergeBarrier returns an encoded Content with or without the field that restricts the merges of an edit to the
// versions that descend from it. Like that of MarkMerged, the field is no part of Content. An unsupported value is returned unchanged.
func SetMergeBarrier(value []byte, isBarrier bool) []byte {
	return replaceVarintField(value, fieldMergeBarrier, protowire.EncodeBool(isBarrier))
}

// HasMergeBarrier reports whether value has the field of SetMergeBarrier.
func HasMergeBarrier(value []byte) bool { return findVarintField(value, fieldMergeBarrier) != 0 }

// splitFields separates the fixed fields of an encoded Content from the later ones, of which an unsupported value has none.
func splitFields(value []byte) (fixed, later []byte, isSupported bool) {
	decoder := codec.NewDecoder(value)
	content := readFixedFields(decoder)
	later = decoder.ReadFixed(decoder.Len())
	if decoder.Err() != nil || content.decodeFields(later) != nil {
		return value, nil, false
	}
	return value[:len(value)-len(later)], later, true
}

// replaceVarintField returns a copy of value in which the field number is last, or absent if varint is 0.
func replaceVarintField(value []byte, number protowire.Number, varint uint64) []byte {
	fixed, later, isSupported := splitFields(value)
	result := bytes.Clone(fixed)
	for len(later) > 0 {
		other, _, length := protowire.ConsumeField(later)
		if other != number {
			result = append(result, later[:length]...)
		}
		later = later[length:]
	}
	if varint == 0 || !isSupported {
		return result
	}
	return protowire.AppendVarint(protowire.AppendTag(result, number, protowire.VarintType), varint)
}

// findVarintField returns 0 if value lacks the field number.
func findVarintField(value []byte, number protowire.Number) uint64 {
	for _, later, _ := splitFields(value); len(later) > 0; {
		other, wireType, length := protowire.ConsumeField(later)
		if other == number && wireType == protowire.VarintType {
			_, _, tagLength := protowire.ConsumeTag(later)
			varint, _ := protowire.ConsumeVarint(later[tagLength:])
			return varint
		}
		later = later[length:]
	}
	return 0
}

// Content is the value of a KeyContent, KeyMovedContent or KeyMerge register.
type Content struct {
	// Root is the tree of the file's bytes, of the symlink's target, or of all blobs of the bundle.
	Root         tree.Root
	IsSymlink    bool
	IsExecutable bool
	// IsUnsupported marks a value that this release cannot interpret. Root is then a placeholder that no
	// peer can have, so the version is listed but is never complete, read or counted as a copy.
	IsUnsupported bool
	// ModTime is in nanoseconds since the Unix epoch.
	ModTime int64
	// Bundle is zero for a file or a symlink.
	Bundle BundleInfo
}

// BundleInfo describes a version that is a directory of member files.
type BundleInfo struct {
	// Manifest is the tree of the member list. It is not empty.
	Manifest tree.Root
	// Size is the sum of the members' sizes in bytes.
	Size int64
}

// GetSize returns the size that users see: that of the file, or of the bundle's members together.
func (c Content) GetSize() int64 {
	if c.IsBundle() {
		return c.Bundle.Size
	}
	return c.Root.Size
}

// IsBundle reports whether the version is a bundle.
func (c Content) IsBundle() bool { return c.Bundle.Manifest.Size > 0 }

// Encode returns the register value.
func (c Content) Encode() []byte {
	value := tree.AppendRoot(make([]byte, 0, 56), c.Root)
	value = codec.AppendBool(codec.AppendBool(value, c.IsSymlink), c.IsExecutable)
	value = binary.BigEndian.AppendUint64(value, uint64(c.ModTime))
	if c.IsBundle() {
		field := binary.AppendUvarint(tree.AppendRoot(nil, c.Bundle.Manifest), uint64(c.Bundle.Size))
		value = protowire.AppendBytes(protowire.AppendTag(value, fieldBundle, protowire.BytesType), field)
	}
	return value
}

// DecodeContent decodes a register value. With an error it returns a Content that has IsUnsupported set.
func DecodeContent(value []byte) (Content, error) {
	decoder := codec.NewDecoder(value)
	content := readFixedFields(decoder)
	err := decoder.Err()
	if err == nil {
		err = content.decodeFields(decoder.ReadFixed(decoder.Len()))
	}
	if err != nil {
		// A chunk of one byte cannot hash to the ref of a longer input.
		placeholder := tree.Root{Ref: blob.ComputeRef(append([]byte("unsupported"), value...)), Size: 1}
		return Content{Root: placeholder, IsUnsupported: true, ModTime: content.ModTime}, err
	}
	return content, nil
}

func readFixedFields(decoder *codec.Decoder) Content {
	return Content{
		Root:         tree.ReadRoot(decoder),
		IsSymlink:    decoder.ReadBool(),
		IsExecutable: decoder.ReadBool(),
		ModTime:      int64(decoder.ReadUint64()),
	}
}

func (c *Content) decodeFields(fields []byte) error {
	for len(fields) > 0 {
		number, wireType, length := protowire.ConsumeField(fields)
		switch {
		case length < 0:
			return fmt.Errorf("%w: content field: %w", codec.ErrMalformed, protowire.ParseError(length))
		case number == fieldBundle && wireType == protowire.BytesType:
			field, _ := protowire.ConsumeBytes(fields[protowire.SizeTag(number):length])
			if err := c.decodeBundle(field); err != nil {
				return err
			}
		case number%2 == 1:
			return fmt.Errorf("content field %d: %w", number, ErrLaterVersion)
		}
		fields = fields[length:]
	}
	return nil
}

func (c *Content) decodeBundle(field []byte) error {
	decoder := codec.NewDecoder(field)
	if c.Bundle = (BundleInfo{Manifest: tree.ReadRoot(decoder), Size: decoder.ReadBounded(math.MaxInt64)}); !c.IsBundle() || c.IsSymlink {
		decoder.Fail("bundle is a symlink or has an empty manifest")
	}
	return decoder.Finish()
}

// IgnoresContent reports whether an operation of this claim with the given content value has no effect.
// That is so only in format version 1, for a value that is not exactly the fixed fields.
func (b *Body) IgnoresContent(value []byte) bool {
	if !b.IsVersion1 {
		return false
	}
	decoder := codec.NewDecoder(value)
	readFixedFields(decoder)
	return decoder.Finish() != nil
}

// MaxMergeInputCount is the maximum number of inputs of a merge record.
const MaxMergeInputCount = 1000

// IgnoresMerge reports whether an operation of this claim on KeyMerge has no effect. A merge record needs format
// version 2 and a Rank, and has from 1 to MaxMergeInputCount inputs in Repeats, in strictly ascending order.
func (b *Body) IgnoresMerge(operation *Operation) bool {
	inputs := operation.Repeats
	if b.IsVersion1 || operation.Value == nil {
		return b.IsVersion1
	}
	for index := 1; index < len(inputs); index++ {
		if inputs[index-1].Compare(inputs[index]) >= 0 {
			return true
		}
	}
	return operation.Rank == nil || len(inputs) == 0 || len(inputs) > MaxMergeInputCount
}

// Reference is a tree that a claim assigns to a permanode.
type Reference struct {
	Permanode blob.Ref
	Root      tree.Root
	// IsMove is set if the claim only records which content a move or an unchanged put saw, and creates no version.
	IsMove bool
}

// ListReferences returns the trees of the claim's content values, in operation order.
func (c *Claim) ListReferences() []Reference {
	var references []Reference
	for _, operation := range c.Operations {
		if operation.Value == nil || !operation.Key.HasContentValue() || c.IgnoresContent(operation.Value) || (operation.Key == KeyMerge && c.IgnoresMerge(&operation)) {
			continue
		}
		content, _ := DecodeContent(operation.Value) // An unsupported value references its placeholder.
		references = append(references, Reference{Permanode: operation.Permanode, Root: content.Root, IsMove: operation.Key == KeyMovedContent})
	}
	return references
}
