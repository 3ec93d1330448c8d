// Package delta describes bytes by their difference from similar bytes that the receiver has.
//
// A delta is the lengths of the common prefix and of the common suffix as varints, and then a zstd frame with the
// script for the rest of the target. A script is its instructions as length-prefixed bytes, and then literal bytes.
// An instruction is three varints: the number of literal bytes to take, the number of bytes to copy from the rest of the
// base, and their zigzag-encoded distance from the end of the previous copy. The remaining literal bytes come last.
// A delta has no checksum: callers verify hashes.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
)

// MaxInputSize bounds the length of a base and of a target.
const MaxInputSize = 16 << 20

// ErrTooLarge means that the inputs or their delta exceed a limit.
var ErrTooLarge = errors.New("the delta exceeds its size limit")

// Encode returns a delta of at most maxSize bytes, or ErrTooLarge. It gives up quickly on unrelated inputs.
func Encode(base, target []byte, maxSize int) ([]byte, error) {
	if max(len(base), len(target)) > MaxInputSize {
		return nil, ErrTooLarge
	}
	prefixSize := countCommonPrefix(base, target)
	suffixSize := countCommonSuffix(base[prefixSize:], target[prefixSize:])
	base, target = base[prefixSize:len(base)-suffixSize], target[prefixSize:len(target)-suffixSize]
	if len(target) > maxSize && !hasCommonSample(base, target) {
		return nil, ErrTooLarge
	}
	output := &boundedBuffer{maxSize: maxSize}
	_, err := output.Write(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(prefixSize)), uint64(suffixSize)))
	if err == nil && len(target) > 0 {
		err = writeFrame(output, encodeScript(base, target))
	}
	return output.data, err
}

func encodeScript(base, target []byte) []byte {
	var instructions, literals []byte
	var previous match
	for _, next := range findMatches(base, target) {
		instructions = binary.AppendUvarint(binary.AppendUvarint(instructions, uint64(next.targetOffset-previous.getTargetEnd())), uint64(next.size))
		instructions = binary.AppendVarint(instructions, int64(next.baseOffset-previous.baseOffset-previous.size))
		literals, previous = append(literals, target[previous.getTargetEnd():next.targetOffset]...), next
	}
	return slices.Concat(codec.AppendBytes(nil, instructions), literals, target[previous.getTargetEnd():])
}

func writeFrame(output *boundedBuffer, script []byte) error {
	windowSize := 1 << bits.Len(uint(min(max(len(script), zstd.MinWindowSize), MaxInputSize)-1))
	encoder, err := zstd.NewWriter(output, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
		zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(windowSize))
	if err != nil {
		return err
	}
	_, err = encoder.Write(script)
	return errors.Join(err, encoder.Close())
}

// runScript fills target exactly.
func runScript(base, script, target []byte) error {
	parts := codec.NewDecoder(script)
	instructions := codec.NewDecoder(parts.ReadBytes())
	for offset := int64(0); instructions.Len() > 0; {
		target = target[copy(target, parts.ReadFixed(int(instructions.ReadBounded(int64(len(target)))))):]
		size, zigzag := instructions.ReadBounded(int64(len(target))), instructions.ReadBounded(2*MaxInputSize)
		if offset += zigzag>>1 ^ -(zigzag & 1); offset < 0 || offset+size > int64(len(base)) {
			return fmt.Errorf("%w: a delta copies %d bytes at offset %d of %d", codec.ErrMalformed, size, offset, len(base))
		}
		target, offset = target[copy(target, base[offset:offset+size]):], offset+size
	}
	copy(target, parts.ReadFixed(len(target)))
	return errors.Join(instructions.Finish(), parts.Finish())
}

// Decode returns the target of encoded, which must have targetSize bytes. Its time and memory are
// proportional to the lengths of its arguments and to targetSize.
func Decode(base, encoded []byte, targetSize int) ([]byte, error) {
	if targetSize < 0 || max(len(base), targetSize) > MaxInputSize {
		return nil, ErrTooLarge
	}
	header, maxCommonSize := codec.NewDecoder(encoded), int64(min(len(base), targetSize))
	prefixSize := header.ReadBounded(maxCommonSize)
	suffixSize := int(header.ReadBounded(maxCommonSize - prefixSize))
	frame := header.ReadFixed(header.Len())
	if err := header.Finish(); err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(2*MaxInputSize))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	target := make([]byte, targetSize)
	if middle := target[prefixSize : targetSize-suffixSize]; len(middle)+len(frame) > 0 {
		// An instruction is shorter than the bytes that it copies.
		script, err := decoder.DecodeAll(frame, make([]byte, 0, len(middle)+binary.MaxVarintLen32))
		if err != nil {
			return nil, fmt.Errorf("%w: delta: %w", codec.ErrMalformed, err)
		}
		if err := runScript(base[prefixSize:len(base)-suffixSize], script, middle); err != nil {
			return nil, err
		}
	}
	copy(target, base[:prefixSize])
	copy(target[targetSize-suffixSize:], base[len(base)-suffixSize:])
	return target, nil
}

// comparisonSize is the length of the blocks that bytes.Equal skips.
const comparisonSize = 1024

func countCommonPrefix(left, right []byte) (count int) {
	limit := min(len(left), len(right))
	for count+comparisonSize <= limit && bytes.Equal(left[count:][:comparisonSize], right[count:][:comparisonSize]) {
		count += comparisonSize
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}

func countCommonSuffix(left, right []byte) (count int) {
	limit := min(len(left), len(right))
	getBlock := func(data []byte) []byte { return data[len(data)-count-comparisonSize:][:comparisonSize] }
	for count+comparisonSize <= limit && bytes.Equal(getBlock(left), getBlock(right)) {
		count += comparisonSize
	}
	for count < limit && left[len(left)-1-count] == right[len(right)-1-count] {
		count++
	}
	return count
}

// hasCommonSample reports whether base contains any of a few short samples of target. That takes far less
// time than searching for all matches.
func hasCommonSample(base, target []byte) bool {
	const sampleCount, sampleSize = 8, 16
	for index := range sampleCount {
		sample := target[len(target)*(2*index+1)/(2*sampleCount):]
		if bytes.Contains(base, sample[:min(len(sample), sampleSize)]) {
			return true
		}
	}
	return false
}

// boundedBuffer stops the encoder at the first block that does not fit.
type boundedBuffer struct {
	data    []byte
	maxSize int
}

func (b *boundedBuffer) Write(data []byte) (int, error) {
	if len(b.data)+len(data) > b.maxSize {
		return 0, ErrTooLarge
	}
	b.data = append(b.data, data...)
	return len(data), nil
}
