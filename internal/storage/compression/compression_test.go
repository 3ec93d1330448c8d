package compression

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func generateFootage(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// generateAudio returns 16-bit samples of a quiet tone with noise, which have no repeats.
func generateAudio(size int) (data []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for index := range size / 2 {
		data = binary.LittleEndian.AppendUint16(data, uint16(int16(2000*math.Sin(float64(index)/17)+300*random.NormFloat64())))
	}
	return data
}

// generateBomb returns a payload that states statedSize bytes and holds blockCount blocks of 128 KiB of zeros.
func generateBomb(statedSize uint32, blockCount int) []byte {
	frameHeader := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x38} // with a window of 128 KiB and no content size
	return slices.Concat(binary.BigEndian.AppendUint32(nil, statedSize), frameHeader, bytes.Repeat([]byte{2, 0, 0x10, 0}, blockCount-1), []byte{3, 0, 0x10, 0})
}

func TestCompressibleBlobsShrinkAndRoundTrip(t *testing.T) {
	var c Codec
	for name, plain := range map[string][]byte{
		"shortest text":   testutil.GenerateText(1, minSize),
		"document":        testutil.GenerateText(1, 12<<10),
		"chunk of text":   testutil.GenerateText(1, 3<<20),
		"largest blob":    make([]byte, blob.MaxSize),
		"audio":           generateAudio(1 << 20),
		"repeated rows":   bytes.Repeat(generateFootage(1, 23_040), 50),
		"a third of text": slices.Concat(generateFootage(1, 700_000), testutil.GenerateText(1, 500_000), generateFootage(2, 300_000)),
	} {
		payload := Payload{Data: c.Compress(plain), IsCompressed: true}
		if payload.Data == nil || len(payload.Data) > len(plain)*19/20 {
			t.Fatalf("%s: expected a saving of 5%% of %d bytes, actual size %d", name, len(plain), len(payload.Data))
		}
		actual, err := c.AppendPlain([]byte("prefix"), payload)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, true, bytes.Equal(append([]byte("prefix"), plain...), actual))
		testutil.RequireEqual(t, []blob.Ref{blob.ComputeRef(plain), blob.ComputeRef(payload.Data)}, c.ComputeRefs(payload, Payload{Data: payload.Data}))
	}
}

func TestFootageSkipsTheAttempt(t *testing.T) {
	for seed := range byte(20) {
		for _, size := range []int{minSize, 1000, 12 << 10, 2 << 20} {
			if isLikelyCompressible(generateFootage(seed, size)) {
				t.Fatalf("%d random bytes of seed %d count as compressible", size, seed)
			}
		}
	}
}

func TestBlobThatOnlyLooksCompressibleStaysPlain(t *testing.T) {
	data := generateFootage(1, 1<<20)
	clear(data[len(data)-100:])
	testutil.RequireEqual(t, true, isLikelyCompressible(data))
	testutil.RequireEqual(t, 0, len(new(Codec).Compress(data)))
}

func TestWrongSizeIsRefusedInBoundedMemory(t *testing.T) {
	var c Codec
	_, err := c.AppendPlain(nil, Payload{generateBomb(256<<10, 2), true})
	testutil.RequireNoError(t, err)
	for name, data := range map[string][]byte{
		"empty":                   nil,
		"no frame":                {0, 0, 1, 0},
		"one byte more":           generateBomb(256<<10-1, 2),
		"one byte less":           generateBomb(256<<10+1, 2),
		"12 GiB":                  generateBomb(512<<10, 100_000),
		"size above the limit":    generateBomb(math.MaxUint32, 1<<15),
		"size that saves nothing": generateBomb(10, 1),
		"second frame":            slices.Concat(generateBomb(256<<10, 2), generateBomb(0, 1000)[headerSize:]),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		actual, err := c.AppendPlain([]byte("prefix"), Payload{data, true})
		runtime.ReadMemStats(&after)
		testutil.RequireErrorIs(t, codec.ErrMalformed, err)
		if byteCount := after.TotalAlloc - before.TotalAlloc; string(actual) != "prefix" || byteCount > 4<<20 {
			t.Fatalf("%s: expected the unchanged buffer and at most 4 MiB allocated, actual lengths %d and %d", name, len(actual), byteCount)
		}
		testutil.RequireEqual(t, []blob.Ref{{}}, c.ComputeRefs(Payload{data, true}))
	}
}

func TestCodersAreDroppedOnceUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache coderCache[int]
		busy := new(int)
		cache.putCoder(new(int))
		cache.putCoder(busy)
		for range 5 {
			time.Sleep(idleTimeout / 2)
			testutil.RequireEqual(t, true, cache.takeCoder() == busy)
			cache.putCoder(busy)
		}
		actual := []*int{cache.takeCoder(), cache.takeCoder()}
		testutil.RequireEqual(t, true, actual[0] == busy && actual[1] == nil)
		cache.putCoder(busy)
		time.Sleep(3 * idleTimeout)
		testutil.RequireEqual(t, true, cache.takeCoder() == nil)
	})
}

func FuzzAppendPlain(f *testing.F) {
	var c Codec
	f.Add(c.Compress(testutil.GenerateText(1, 2000)))
	f.Add(generateBomb(256<<10, 2))
	f.Add(generateBomb(1000, 50))
	f.Fuzz(func(t *testing.T, data []byte) {
		payload := Payload{data, true}
		size := min(payload.PlainSize(), 1<<20)
		buffer := append(make([]byte, size), "guard"...)
		plain, err := c.AppendPlain(buffer[:0], payload)
		if (err == nil) != (len(plain) > 0) || (err == nil && len(plain) != payload.PlainSize()) {
			t.Fatalf("expected an error or the stated %d bytes, actual %d bytes and %v", payload.PlainSize(), len(plain), err)
		}
		if size == payload.PlainSize() && string(buffer[size:]) != "guard" {
			t.Fatal("the decoder wrote beyond the stated size")
		}
		if compressed := c.Compress(data); compressed != nil {
			if actual, err := c.AppendPlain(nil, Payload{compressed, true}); err != nil || !bytes.Equal(data, actual) {
				t.Fatalf("round trip of %d bytes: actual %d bytes and %v", len(data), len(actual), err)
			}
		}
	})
}

func BenchmarkCompress(b *testing.B) {
	for name, plain := range map[string][]byte{
		"footage": generateFootage(1, 2<<20), "text": testutil.GenerateText(1, 2<<20), "audio": generateAudio(2 << 20), "document": testutil.GenerateText(1, 12<<10),
	} {
		b.Run(name, func(b *testing.B) {
			var c Codec
			b.SetBytes(int64(len(plain)))
			for b.Loop() {
				Release(c.Compress(plain))
			}
		})
	}
}
