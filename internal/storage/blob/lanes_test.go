package blob_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

func generateBlobs(seed uint64, count, minSize, maxSize int) [][]byte {
	random, blobs := rand.New(rand.NewPCG(seed, 0)), make([][]byte, count)
	source := rand.NewChaCha8([32]byte{byte(seed)})
	for index := range blobs {
		offset := random.IntN(64)
		blobs[index] = make([]byte, offset+minSize+random.IntN(maxSize-minSize+1))[offset:]
		_, _ = source.Read(blobs[index])
	}
	return blobs
}

func requireSHA256Refs(t *testing.T, blobs [][]byte, actual []blob.Ref) {
	t.Helper()
	if len(actual) != len(blobs) {
		t.Fatalf("expected %d refs, actual %d", len(blobs), len(actual))
	}
	for index, data := range blobs {
		if expected := blob.Ref(sha256.Sum256(data)); actual[index] != expected {
			t.Fatalf("blob %d of %d, %d bytes: expected ref %s, actual %s", index, len(blobs), len(data), expected, actual[index])
		}
	}
}

func TestComputeRefsMatchesTheStandardLibrary(t *testing.T) {
	for count := range 20 {
		for _, sizes := range [][2]int{{0, 0}, {0, 1000}, {500, 580}, {512, 512}, {4096, 4096}, {3000, 6000}, {0, 200_000}} {
			blobs := generateBlobs(uint64(count), count, sizes[0], sizes[1])
			requireSHA256Refs(t, blobs, blob.ComputeRefs(blobs))
		}
	}
}

func TestHasherGivesEachCallerItsOwnRef(t *testing.T) {
	var hasher blob.Hasher
	for _, count := range []int{1, 2, 3, 16} {
		blobs, actual := generateBlobs(uint64(count), count, 200<<10, 3000<<10), make([]blob.Ref, count)
		var callers sync.WaitGroup
		for index := range blobs {
			callers.Go(func() { actual[index] = hasher.ComputeRefs(blobs[index])[0] })
		}
		callers.Wait()
		requireSHA256Refs(t, blobs, actual)
	}
}

func FuzzComputeRefs(f *testing.F) {
	f.Add(generateBlobs(1, 1, 5000, 5000)[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		var blobs [][]byte
		for len(data) > 0 {
			size := min(1+7*int(data[0]), len(data)) // Only blobs of at least minLaneSize bytes reach the assembly.
			blobs, data = append(blobs, data[1:size]), data[size:]
		}
		requireSHA256Refs(t, blobs, blob.ComputeRefs(blobs))
	})
}

func BenchmarkComputeRefs(b *testing.B) {
	for _, shape := range []struct{ count, meanSize int }{{1, 4096}, {32, 4096}, {1, 2 << 20}, {2, 2 << 20}} {
		b.Run(fmt.Sprintf("%dx%d", shape.count, shape.meanSize), func(b *testing.B) {
			blobs, byteCount := generateBlobs(1, shape.count, shape.meanSize*3/4, shape.meanSize*5/4), 0
			for _, data := range blobs {
				byteCount += len(data)
			}
			b.SetBytes(int64(byteCount))
			for b.Loop() {
				blob.ComputeRefs(blobs)
			}
		})
	}
}
