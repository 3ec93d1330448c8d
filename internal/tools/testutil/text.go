package testutil

import (
	"fmt"
	"math/rand/v2"
)

// GenerateText returns size bytes of CSV rows that depend only on seed, and that compress to less than half.
func GenerateText(seed uint64, size int) []byte {
	random := rand.New(rand.NewPCG(seed, 0))
	text := make([]byte, 0, size+64)
	for len(text) < size {
		text = fmt.Appendf(text, "scene-%d,take-%d,camera-%c,approved\n", random.IntN(1000), random.IntN(20), 'A'+rune(random.IntN(4)))
	}
	return text[:size]
}
