package uplink

import "time"

const (
	maxWindowSize = 16 << 20
)

// The uplink's targets are lower than a link's, so that its windows are the limit when it is the bottleneck. The
// windows of edits rest at a large size, so only a queue that has been measured holds an edit back.
var (
	uplinkSettings = [ClassCount]windowSettings{
		ClassEdit: {
			targetDelay: 50 * time.Millisecond, roundTripDivisor: 4, increment: 32 << 10,
			minSize: 160 << 10, restSize: maxWindowSize, maxSize: 4 * maxWindowSize, halfLife: 4 * time.Second,
		},
		ClassBulk: {
			targetDelay: 9 * time.Millisecond, roundTripDivisor: 10, increment: 8 << 10, canCompete: true,
			minSize: 4 << 10, restSize: 64 << 10, maxSize: 4 * maxWindowSize, halfLife: 2 * time.Second,
		},
	}
	linkSettings = [ClassCount]windowSettings{
		ClassEdit: {
			targetDelay: 70 * time.Millisecond, roundTripDivisor: 3, increment: 32 << 10,
			minSize: 64 << 10, restSize: 512 << 10, maxSize: maxWindowSize, halfLife: 4 * time.Second,
		},
		ClassBulk: {
			targetDelay: 11 * time.Millisecond, roundTripDivisor: 8, increment: 8 << 10, canCompete: true,
			minSize: 512, restSize: 24 << 10, maxSize: maxWindowSize, halfLife: 2 * time.Second,
		},
	}
	// localSettings are for both classes of a link that does not share the uplink.
	localSettings = windowSettings{
		targetDelay: 60 * time.Millisecond, roundTripDivisor: 1, increment: 256 << 10,
		minSize: 2 << 20, restSize: 2 << 20, maxSize: maxWindowSize, halfLife: 2 * time.Second,
	}
)
