package blob

import (
	"crypto/sha256"
	"math/rand/v2"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestPairContinuesHashesFromAnyBlock(t *testing.T) {
	if !hasParallelLanes() {
		t.Skip("the processor lacks the SHA extensions")
	}
	random := rand.New(rand.NewPCG(1, 0))
	for range 50 {
		var pair [laneCount]*partialHash
		for index := range pair {
			data := make([]byte, random.IntN(3*maxStepSize))
			_, _ = rand.NewChaCha8([32]byte{byte(len(data))}).Read(data)
			hashedSize := random.IntN(len(data)/sha256.BlockSize+1) * sha256.BlockSize
			pair[index] = &partialHash{digest: sha256.New().(resumableHash), data: data, unhashed: data[hashedSize:]}
			pair[index].digest.Write(data[:hashedSize])
		}
		hashPair(pair[0], pair[1])
		testutil.RequireEqual(t, true, min(len(pair[0].unhashed), len(pair[1].unhashed)) < sha256.BlockSize)
		for _, advanced := range pair {
			advanced.digest.Write(advanced.unhashed)
			testutil.RequireEqual(t, Ref(sha256.Sum256(advanced.data)), Ref(advanced.digest.Sum(nil)))
		}
	}
}
