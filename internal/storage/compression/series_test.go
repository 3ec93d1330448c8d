package compression

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func newVersion(data []byte) Version { return Version{Ref: blob.ComputeRef(data), Data: data} }

// editVersion replaces up to 100 bytes at a random offset, the start or the end by up to 100 others.
func editVersion(random *rand.Rand, base Version) Version {
	removedCount := random.IntN(100)
	lastOffset := len(base.Data) - removedCount
	offset := []int{0, lastOffset, random.IntN(lastOffset), random.IntN(lastOffset)}[random.IntN(4)]
	return newVersion(slices.Concat(base.Data[:offset], testutil.GenerateText(random.Uint64(), random.IntN(100)), base.Data[offset+removedCount:]))
}

func TestVersionsOfASeriesRoundTripAndStaySmall(t *testing.T) {
	for name, getNext := range map[string]func(random *rand.Rand, first, last Version) (version, base Version){
		"siblings": func(random *rand.Rand, first, _ Version) (Version, Version) { return editVersion(random, first), first },
		"chain":    func(random *rand.Rand, _, last Version) (Version, Version) { return editVersion(random, last), last },
		"appends": func(_ *rand.Rand, _, last Version) (Version, Version) {
			return newVersion(slices.Concat(last.Data, []byte("line\n"))), last
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var c Codec
			random, first := rand.New(rand.NewPCG(1, 2)), newVersion(testutil.GenerateText(1, 200_000))
			storedSize := len(c.Compress(first.Data))
			last, maxSize := first, storedSize*11/10
			for index := range 100 {
				version, base := getNext(random, first, last)
				payload := c.CompressVersion(version, base, storedSize)
				if last = version; index == 0 {
					testutil.RequireEqual(t, 0, len(payload))
					continue
				}
				actual, err := c.AppendPlain(nil, Payload{Data: payload, IsCompressed: true})
				if err != nil || !bytes.Equal(version.Data, actual) || len(payload) > maxSize {
					t.Fatalf("%s, version %d: expected its bytes in at most %d, actual %d with error %v", name, index, maxSize, len(payload), err)
				}
			}
			time.Sleep(3 * idleTimeout)
		})
	}
}

func TestVersionOutsideASeriesIsLeftToCompress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c Codec
		random, base := rand.New(rand.NewPCG(1, 2)), newVersion(testutil.GenerateText(1, 200_000))
		isCompressed := func(version, base Version) bool {
			return c.CompressVersion(version, base, len(c.Compress(base.Data))) != nil
		}
		testutil.RequireEqual(t, false, isCompressed(editVersion(random, base), base))
		testutil.RequireEqual(t, true, isCompressed(editVersion(random, base), base))
		testutil.RequireEqual(t, false, isCompressed(newVersion(testutil.GenerateText(2, 200_000)), base))
		time.Sleep(2 * idleTimeout)
		testutil.RequireEqual(t, false, isCompressed(editVersion(random, base), base))
		footage, distantRepeats := generateFootage(1, 200_000), bytes.Repeat(testutil.GenerateText(3, 50_000), 4)
		for _, data := range [][]byte{footage, footage, distantRepeats, distantRepeats, distantRepeats} {
			testutil.RequireEqual(t, false, isCompressed(editVersion(random, newVersion(data)), newVersion(data)))
		}
		time.Sleep(3 * idleTimeout)
	})
}

func BenchmarkCompressVersion(b *testing.B) {
	var c Codec
	random, base := rand.New(rand.NewPCG(1, 2)), newVersion(testutil.GenerateText(1, 300_000))
	versions := make([]Version, 32)
	for index := range versions {
		versions[index] = editVersion(random, base)
	}
	for name, compress := range map[string]func(Version) []byte{
		"whole":  func(version Version) []byte { return c.Compress(version.Data) },
		"series": func(version Version) []byte { return c.CompressVersion(version, base, len(base.Data)) },
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				compress(versions[index%len(versions)])
			}
		})
	}
}
