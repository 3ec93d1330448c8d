//go:build !amd64

package blob

func hasParallelLanes() bool { return false }

// ComputeRefs returns the ref of each of blobs.
func ComputeRefs(blobs [][]byte) []Ref { return computeRefsSerially(blobs) }

func hashPair(_, _ *partialHash) {}
