// Package delta describes bytes by their difference from similar bytes that the receiver has.
//
// A delta is the lengths of the common prefix and of the common suffix as varints, and then the rest of the
// target as a zstd frame whose raw dictionary is the rest of the base. It has no checksum: callers verify hashes.
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/klauspost/compress/zstd"

	"github.com/permanode-mesh/pmesh/internal/codec"
)

const (
	// MaxInputSize bounds the length of a base and of a target.
	MaxInputSize = 16 << 20
	// minDictionarySize is the shortest dictionary that zstd accepts.
	minDictionarySize = 8
	// maxDefaultLevelSize is the dictionary size above which zstd's default level misses most long matches.
	maxDefaultLevelSize = 4 << 20
	dictionaryID        = 1
)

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
		err = writeFrame(output, base, target)
	}
	return output.data, err
}

func writeFrame(output *boundedBuffer, dictionary, target []byte) error {
	options := []zstd.EOption{
		zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true),
		zstd.WithWindowSize(1 << bits.Len(uint(max(len(dictionary)+len(target), zstd.MinWindowSize)-1))),
	}
	if len(dictionary) > maxDefaultLevelSize {
		options = append(options, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	}
	if len(dictionary) >= minDictionarySize {
		options = append(options, zstd.WithEncoderDictRaw(dictionaryID, dictionary))
	}
	encoder, err := zstd.NewWriter(output, options...)
	if err != nil {
		return err
	}
	_, err = encoder.Write(target)
	return errors.Join(err, encoder.Close())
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
	options := []zstd.DOption{zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(2 * MaxInputSize)}
	if dictionary := base[prefixSize : len(base)-suffixSize]; len(dictionary) >= minDictionarySize {
		options = append(options, zstd.WithDecoderDictRaw(dictionaryID, dictionary))
	}
	decoder, err := zstd.NewReader(nil, options...)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	target := make([]byte, targetSize)
	middle := target[prefixSize : targetSize-suffixSize : targetSize-suffixSize]
	decoded, err := decoder.DecodeAll(frame, middle[:0])
	if err != nil {
		return nil, fmt.Errorf("%w: delta: %w", codec.ErrMalformed, err)
	}
	if len(decoded) != len(middle) {
		return nil, fmt.Errorf("%w: the frame of a delta has %d bytes, expected %d", codec.ErrMalformed, len(decoded), len(middle))
	}
	copy(target, base[:prefixSize])
	copy(middle, decoded) // The decoder may have moved its output.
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
// time than indexing base as a dictionary.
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
