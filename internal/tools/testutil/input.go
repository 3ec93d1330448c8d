package testutil

import (
	"math/rand/v2"
	"os"
)

// IsFullSize reports whether PMESH_TEST_FULL_SIZE is 1, which selects the slow variants of tests.
func IsFullSize() bool { return os.Getenv("PMESH_TEST_FULL_SIZE") == "1" }

// SelectSize returns fullSize if IsFullSize, and otherwise quickSize.
func SelectSize(quickSize, fullSize int) int {
	if IsFullSize() {
		return fullSize
	}
	return quickSize
}

// GenerateBytes returns size pseudorandom bytes that depend only on seed.
func GenerateBytes(seed, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}
