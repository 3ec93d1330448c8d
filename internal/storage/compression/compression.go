// Package compression compresses single blobs, in the one format that packs and replies share: the plain size
// as 4 big-endian bytes, then zstd data. It has no checksum, because callers verify the ref of the plain bytes.
package compression

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	pool "github.com/libp2p/go-buffer-pool"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	headerSize = 4
	// minSize is the blob size below which the saving is not worth an encoder's setup.
	minSize = 512
	// minSavingDivisor keeps a blob plain unless compression saves 1/minSavingDivisor of it.
	minSavingDivisor = 64
	// maxFastLevelSize is the blob size up to which zstd's fastest level compresses almost as well as its
	// default, with a fifth of the memory.
	maxFastLevelSize = 64 << 10
	// windowSize covers a whole chunk at the default chunk size.
	windowSize = 4 << 20
)

// Payload is a blob as it is stored and sent.
type Payload struct {
	Data         []byte
	IsCompressed bool
}

// PlainSize returns the size of the blob, which a compressed payload only states. It is 0 if that
// statement is invalid, and never above blob.MaxSize for a compressed payload.
func (p Payload) PlainSize() int {
	if !p.IsCompressed {
		return len(p.Data)
	}
	if len(p.Data) <= headerSize {
		return 0
	}
	if size := binary.BigEndian.Uint32(p.Data); size <= blob.MaxSize && int(size) > len(p.Data) {
		return int(size)
	}
	return 0
}

// Codec holds encoders and decoders between calls, and drops those that are unused for a few seconds. The
// zero value is ready, and it is safe for concurrent use. The caches are not global, because each coder has a
// channel, which must not cross the bubbles of testing/synctest.
type Codec struct {
	fastEncoders, defaultEncoders coderCache[zstd.Encoder]
	decoders                      coderCache[zstd.Decoder]
	hasher                        blob.Hasher
	recentVersions                versionCache
}

// Compress returns the compressed payload of plain, or nil if plain should stay as it is. The caller may pass
// the result to Release.
func (c *Codec) Compress(plain []byte) []byte {
	if len(plain) < minSize || !isLikelyCompressible(plain) {
		return nil
	}
	compressed := c.appendFrame(binary.BigEndian.AppendUint32(pool.Get(len(plain))[:0], uint32(len(plain))), plain)
	if !hasEnoughSaving(len(compressed), len(plain)) {
		Release(compressed)
		return nil
	}
	return compressed
}

func hasEnoughSaving(payloadSize, plainSize int) bool {
	return payloadSize <= plainSize-plainSize/minSavingDivisor
}

// appendFrame appends plain as one zstd frame.
func (c *Codec) appendFrame(buffer, plain []byte) []byte {
	encoders, level := &c.defaultEncoders, zstd.SpeedDefault
	if len(plain) <= maxFastLevelSize {
		encoders, level = &c.fastEncoders, zstd.SpeedFastest
	}
	encoder := encoders.takeCoder()
	if encoder == nil {
		// Audio and camera frames have few matches, and shrink only by the entropy coding of their literals.
		encoder = requireValidOptions(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithAllLitEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(windowSize), zstd.WithLowerEncoderMem(true)))
	}
	defer encoders.putCoder(encoder)
	return encoder.EncodeAll(plain, buffer)
}

// Release recycles a result of Compress, which may be nil.
func Release(compressed []byte) { pool.Put(compressed) }

// AppendPlain appends the blob of payload to buffer. Its time and memory are proportional to payload.PlainSize,
// whatever the zstd data says. After an error, which is codec.ErrMalformed, it returns buffer with its original length.
func (c *Codec) AppendPlain(buffer []byte, payload Payload) ([]byte, error) {
	if !payload.IsCompressed {
		return append(buffer, payload.Data...), nil
	}
	size := payload.PlainSize()
	if size == 0 {
		return buffer, fmt.Errorf("%w: a compressed blob of %d bytes must state a greater size of at most %d", codec.ErrMalformed, len(payload.Data), blob.MaxSize)
	}
	decoder := c.decoders.takeCoder()
	if decoder == nil {
		decoder = requireValidOptions(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(blob.MaxSize)))
	}
	defer c.decoders.putCoder(decoder)
	extended := slices.Grow(buffer, size)[:len(buffer)+size]
	target := extended[len(buffer):]
	decoded, err := decoder.DecodeAll(payload.Data[headerSize:], target[:0:size])
	if err != nil {
		return buffer, fmt.Errorf("%w: compressed blob with the stated size %d: %w", codec.ErrMalformed, size, err)
	}
	if len(decoded) != size {
		return buffer, fmt.Errorf("%w: compressed blob has %d bytes and states %d", codec.ErrMalformed, len(decoded), size)
	}
	if &decoded[0] != &target[0] {
		copy(target, decoded) // The decoder has moved its output.
	}
	return extended, nil
}

// ComputePlainRefs is ComputeRefs for blobs that are not compressed.
func (c *Codec) ComputePlainRefs(blobs ...[]byte) []blob.Ref { return c.hasher.ComputeRefs(blobs...) }

// ComputeRefs returns the ref of each blob of payloads, or the zero ref for one that does not decompress. It
// holds one decompressed blob at a time.
func (c *Codec) ComputeRefs(payloads ...Payload) []blob.Ref {
	plainBlobs := make([][]byte, 0, len(payloads))
	for _, payload := range payloads {
		if !payload.IsCompressed {
			plainBlobs = append(plainBlobs, payload.Data)
		}
	}
	plainRefs := c.hasher.ComputeRefs(plainBlobs...)
	if len(plainBlobs) == len(payloads) {
		return plainRefs
	}
	refs := make([]blob.Ref, len(payloads))
	for index, payload := range payloads {
		if !payload.IsCompressed {
			refs[index], plainRefs = plainRefs[0], plainRefs[1:]
			continue
		}
		buffer := pool.Get(payload.PlainSize())
		if plain, err := c.AppendPlain(buffer[:0], payload); err == nil {
			refs[index] = c.hasher.ComputeRefs(plain)[0]
		}
		pool.Put(buffer)
	}
	return refs
}

// requireValidOptions panics on the error of a constructor whose options are constants.
func requireValidOptions[T any](coder T, err error) T {
	if err != nil {
		panic(err)
	}
	return coder
}
