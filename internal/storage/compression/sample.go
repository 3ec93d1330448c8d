package compression

import (
	"bytes"
	"math"
)

const (
	// The byte histogram covers minSampleCount to maxSampleCount slices of sampleSize bytes, about 1/64 of a blob.
	sampleSize     = 64
	minSampleCount = 8
	maxSampleCount = 128
	// maxEntropyBits is the entropy per byte above which entropy coding would save less than 5%.
	maxEntropyBits = 7.6
	// Each of probeCount strings of probeSize bytes is sought in the probeDistance bytes before it, which
	// cover one row of a 4K frame.
	probeCount    = 4
	probeSize     = 6
	probeDistance = 32 << 10
)

// weightedLogarithms holds n ln n for the counts that a sample of random bytes has. Computing them took as long
// as hashing a 4 KiB chunk.
var weightedLogarithms = func() (table [64]float64) {
	for count := 2; count < len(table); count++ {
		table[count] = float64(count) * math.Log(float64(count))
	}
	return table
}()

// isLikelyCompressible tells text, audio and plain frames from compressed footage in a few microseconds. It
// misses bytes of high entropy that repeat only at long distances. journal/compression.md has the measurements.
func isLikelyCompressible(data []byte) bool {
	return estimateEntropy(data) < maxEntropyBits || hasNearbyRepeat(data)
}

// estimateEntropy returns the bits per byte of evenly spaced samples of data, which has at least minSize bytes.
func estimateEntropy(data []byte) float64 {
	sampleCount := min(max(len(data)/(64*sampleSize), minSampleCount), maxSampleCount)
	var histogram [256]uint16
	for index := range sampleCount {
		for _, value := range data[(len(data)-sampleSize)/(sampleCount-1)*index:][:sampleSize] {
			histogram[value]++
		}
	}
	byteCount, weightedSum := float64(sampleCount*sampleSize), 0.0
	for _, count := range histogram {
		if int(count) < len(weightedLogarithms) {
			weightedSum += weightedLogarithms[count]
		} else {
			weightedSum += float64(count) * math.Log(float64(count))
		}
	}
	// The last term is the Miller-Madow correction: a short sample of random bytes looks uneven.
	return (math.Log(byteCount) - weightedSum/byteCount + 255/(2*byteCount)) / math.Ln2
}

// hasNearbyRepeat finds data, such as a gradient, that uses all byte values evenly and still has matches.
func hasNearbyRepeat(data []byte) bool {
	for index := range probeCount {
		offset := (len(data) - probeSize) / probeCount * (index + 1)
		if bytes.Contains(data[max(0, offset-probeDistance):offset], data[offset:offset+probeSize]) {
			return true
		}
	}
	return false
}
