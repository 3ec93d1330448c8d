package delta_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/permanode-mesh/pmesh/internal/network/delta"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func generateText(size int) []byte {
	random, text := rand.New(rand.NewPCG(1, 2)), []byte{}
	for len(text) < size {
		text = fmt.Appendf(text, "<Clip ID=\"%x\" Start=\"%d\" IsTimeVarying=\"false\"/>\n", random.Uint64(), random.IntN(1e6))
	}
	return text[:size]
}

func changeBytes(base []byte, changeCount int) []byte {
	random, target := rand.New(rand.NewPCG(3, 4)), slices.Clone(base)
	for range changeCount {
		target = slices.Insert(target, random.IntN(len(target)), []byte("0123456789")...)
	}
	return target
}

func TestDeltaIsProportionalToTheChange(t *testing.T) {
	for _, size := range []int{100 << 10, 2 << 20, 8 << 20} {
		for changeCount, maxSize := range map[int]int{0: 8, 1: 40, 3: 4096, 100: 8192} {
			base := generateText(size)
			expected := changeBytes(base, changeCount)
			encoded, err := delta.Encode(base, expected, maxSize)
			if err != nil {
				t.Fatalf("%d changes in %d bytes, maxSize %d: %v", changeCount, size, maxSize, err)
			}
			if actual, err := delta.Decode(base, encoded, len(expected)); err != nil || !bytes.Equal(expected, actual) {
				t.Fatalf("%d changes in %d bytes: the decoded bytes differ, error %v", changeCount, size, err)
			}
		}
	}
}

func TestManyChangesCostLittleInAnyFormat(t *testing.T) {
	var table []byte
	for random := rand.New(rand.NewPCG(1, 2)); len(table) < 1<<20; {
		table = fmt.Appendf(table, "%d,%d,good\n", len(table), random.IntN(9000))
	}
	for name, base := range map[string][]byte{"XML": generateText(1 << 20), "CSV": table, "random": testutil.GenerateBytes(1, 1<<20), "zeros": make([]byte, 1<<20)} {
		changed := changeBytes(base, 500)
		expected := slices.Concat(changed[700_000:], changed[:600_000])
		encoded, err := delta.Encode(base, expected, 500*20)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual, err := delta.Decode(base, encoded, len(expected)); err != nil || !bytes.Equal(expected, actual) {
			t.Fatalf("%s: the decoded bytes differ, error %v", name, err)
		}
	}
}

func FuzzDecodeScript(f *testing.F) {
	encoder, err := zstd.NewWriter(nil)
	testutil.RequireNoError(f, err)
	base := generateText(3000)
	f.Add([]byte("\x06\x01\x40\x08\x00\x20\x03abc"), uint16(99))
	f.Fuzz(func(t *testing.T, script []byte, targetSize uint16) {
		if actual, err := delta.Decode(base, encoder.EncodeAll(script, []byte{0, 0}), int(targetSize)); err == nil && len(actual) != int(targetSize) {
			t.Fatalf("expected %d bytes, actual %d", targetSize, len(actual))
		}
	})
}

func TestEncodingStopsAtItsLimits(t *testing.T) {
	base := testutil.GenerateBytes(1, 1<<20)
	for name, target := range map[string][]byte{
		"unrelated": testutil.GenerateBytes(2, 1<<20),
		"half new":  slices.Concat(testutil.GenerateBytes(2, 512<<10), base[:512<<10]),
		"too long":  make([]byte, delta.MaxInputSize+1),
	} {
		if _, err := delta.Encode(base, target, 256<<10); !errors.Is(err, delta.ErrTooLarge) {
			t.Errorf("%s: expected %v, actual %v", name, delta.ErrTooLarge, err)
		}
	}
}

func TestExpandingFrameIsRefusedInBoundedMemory(t *testing.T) {
	var frame bytes.Buffer
	encoder, err := zstd.NewWriter(&frame, zstd.WithEncoderLevel(zstd.SpeedFastest))
	testutil.RequireNoError(t, err)
	for range 512 {
		_, err = encoder.Write(make([]byte, 1<<20))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, encoder.Close())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = delta.Decode(nil, append([]byte{0, 0}, frame.Bytes()...), 1<<20)
	if runtime.ReadMemStats(&after); err == nil || after.TotalAlloc-before.TotalAlloc > 8<<20 {
		t.Fatalf("expected an error within 8 MiB, actual %v after %d bytes", err, after.TotalAlloc-before.TotalAlloc)
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte("aaaa"), []byte("aaaaaa"))
	f.Add([]byte{}, []byte("new"))
	f.Add(generateText(3000), changeBytes(generateText(3000), 3))
	f.Fuzz(func(t *testing.T, base, expected []byte) {
		encoded, err := delta.Encode(base, expected, 2*len(expected)+64)
		testutil.RequireNoError(t, err)
		if actual, err := delta.Decode(base, encoded, len(expected)); err != nil || !bytes.Equal(expected, actual) {
			t.Fatalf("expected %x, actual %x with error %v", expected, actual, err)
		}
	})
}

func FuzzDecode(f *testing.F) {
	base := generateText(3000)
	encoded, err := delta.Encode(base, changeBytes(base, 3), 1000)
	testutil.RequireNoError(f, err)
	f.Add(encoded, uint16(3030))
	f.Fuzz(func(t *testing.T, encoded []byte, targetSize uint16) {
		if actual, err := delta.Decode(base, encoded, int(targetSize)); err == nil && len(actual) != int(targetSize) {
			t.Fatalf("expected %d bytes, actual %d", targetSize, len(actual))
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	base := generateText(2 << 20)
	for name, target := range map[string][]byte{"1": changeBytes(base, 1), "100": changeBytes(base, 100), "unrelated": testutil.GenerateBytes(1, 2<<20)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encoded, _ := delta.Encode(base, target, 256<<10)
				b.ReportMetric(float64(len(encoded)), "bytes")
			}
		})
	}
}
