package bench

import (
	"context"
	"errors"
)

func getChunkRateMetric() Metric {
	return Metric{"T3", "New chunks with a small-edit p99 under 1 s", "/s", "6000 /s, or ratio 0.7 to the disk",
		"The disk limit is the rate of 4 KiB chunks, at 7 copies each, that one writer for each peer makes durable."}
}

// searchHighestRate returns the highest sustainable rate among probeCount probes, or 0. It doubles
// initialRate until a probe fails, and then bisects.
func searchHighestRate(initialRate float64, probeCount int, isSustainable func(rate float64) (bool, error)) (float64, error) {
	var highestPassed, lowestFailed float64
	rate := initialRate
	for range probeCount {
		hasPassed, err := isSustainable(rate)
		if err != nil {
			return 0, err
		}
		if hasPassed {
			highestPassed = rate
		} else {
			lowestFailed = rate
		}
		if rate = 2 * highestPassed; lowestFailed > 0 {
			rate = (highestPassed + lowestFailed) / 2
		}
	}
	return highestPassed, nil
}

func measureChunkRate(ctx context.Context, t *Trial) error {
	const targetRatePerPeer, probeCount, maxP99MS = 6, 4, 1000
	options := t.getWorkloadOptions(workloadPeerCount)
	achievedRates := map[float64]float64{}
	rate, err := searchHighestRate(float64(targetRatePerPeer*options.PeerCount), probeCount, func(rate float64) (bool, error) {
		options.ChunkRate = rate
		result, err := t.runWorkload(ctx, "shoot-week", options)
		if err != nil {
			return false, err
		}
		if result.SmallEditP99MS == nil {
			return false, errors.New("the report of shoot-week has no sample of a small edit")
		}
		t.options.Cluster.Logger.Info("probed", "chunk_rate", rate, "achieved_rate", result.NewChunksPerSecond, "p99_ms", *result.SmallEditP99MS)
		achievedRates[rate] = result.NewChunksPerSecond
		return *result.SmallEditP99MS < maxP99MS, nil
	})
	t.RecordValue(getChunkRateMetric(), achievedRates[rate])
	return err
}

func measureDiskChunkRate(ctx context.Context, t *Trial) error {
	const bytesPerWriter, chunkSize, copyCount = 4 * mebibyte, 4096, 7
	writerCount := t.ScaleCount(workloadPeerCount, minWorkloadPeers)
	seconds, err := measureDiskWriters(ctx, t, writerCount, bytesPerWriter)
	t.RecordValue(getChunkRateMetric(), float64(writerCount)*bytesPerWriter/chunkSize/copyCount/seconds)
	return err
}
