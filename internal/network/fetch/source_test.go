package fetch

import (
	"testing"
	"testing/synctest"
	"time"
)

type distantLink struct {
	Link
	roundTrip time.Duration
}

func (l distantLink) RoundTrip() time.Duration { return l.roundTrip }

func TestNextChunkIsRequestedEarlyOnlyIfTheSourceWouldIdleLong(t *testing.T) {
	const chunkSize = 3 << 20
	for name, test := range map[string]struct {
		roundTrip, chunkDuration time.Duration
		expected                 bool
	}{
		"distant":       {150 * time.Millisecond, 1300 * time.Millisecond, true},
		"very distant":  {600 * time.Millisecond, 1300 * time.Millisecond, true},
		"near and slow": {40 * time.Millisecond, 10 * time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, sendTime := (&Downloader{}).newSource(distantLink{roundTrip: test.roundTrip}), time.Now()
			time.Sleep(test.chunkDuration)
			s.recordDeliveryLocked(chunkSize, sendTime)
			s.requestedBytes[priorityCurrent] = chunkSize
			if actual := s.hasRoomLocked(priorityCurrent); actual != test.expected {
				t.Errorf("%s: expected room %v beside one open chunk, actual %v", name, test.expected, actual)
			}
			if !s.hasRoomLocked(priorityRead) {
				t.Errorf("%s: expected room for a read, which overtakes that chunk", name)
			}
		})
	}
}
