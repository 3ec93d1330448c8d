package uplink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const testRate = 2_000_000

// recordingSource sums the pauses that a Source is sent.
type recordingSource struct {
	*Source
	pauseSum time.Duration
}

func addRecordingSource(downlink *Downlink) *recordingSource {
	source := &recordingSource{}
	source.Source = downlink.NewSource(40*millisecond, func(pause Pause) { source.pauseSum += pause.Duration })
	source.HandleBlock(ClassEdit, Progress{SendClock: time.Since(downlink.epoch)})
	time.Sleep(4 * maxTransitError)
	return source
}

// receiveBlocks takes size bytes at testRate, all of which were sent at once.
func (s *recordingSource) receiveBlocks(class Class, size int, slack time.Duration) (status DownlinkStatus) {
	const blockSize = 10_000
	progress := Progress{Size: blockSize, SendClock: time.Since(s.downlink.epoch), Slack: slack}
	for progress.RemainingSize = size - blockSize; progress.RemainingSize >= 0; progress.RemainingSize -= blockSize {
		time.Sleep(getTransferTime(blockSize, testRate))
		status = s.HandleBlock(class, progress)
	}
	return status
}

func TestEditPausesLowerRanksForItsOwnTimeOnTheDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lanPauseSum time.Duration
		downlink := NewDownlink(func(report Report) { lanPauseSum += report.Pause.Duration })
		bulk, document, smallerEdit, edit := addRecordingSource(downlink), addRecordingSource(downlink), addRecordingSource(downlink), addRecordingSource(downlink)
		status := bulk.receiveBlocks(ClassBulk, 2_000_000, 0)
		testutil.RequireIdentical(t, "rate in percent", 99, status.Rate*100/testRate)
		status.Rate, status.RecentRate = 0, 0
		testutil.RequireIdentical(t, "status", DownlinkStatus{SourceCount: 1, IsSaturated: true, IsFull: true}, status)

		document.HandleBlock(ClassEdit, Progress{Size: 1, RemainingSize: 1, Slack: time.Minute, SendClock: time.Since(downlink.epoch)})
		smallerEdit.HandleBlock(ClassEdit, Progress{Size: 1, RemainingSize: 1, Slack: time.Second, SendClock: time.Since(downlink.epoch)})
		downlink.HandleReport(Report{Size: 1})
		edit.receiveBlocks(ClassEdit, 400_000, 10*time.Second)
		for name, sum := range map[string]time.Duration{"bulk data": bulk.pauseSum, "the document": document.pauseSum, "the LAN": lanPauseSum} {
			if sum < 192*millisecond || sum > 202*millisecond {
				t.Errorf("expected %s to pause for about 200 ms, actual %s", name, sum)
			}
		}
		testutil.RequireIdentical(t, "pauses of the smaller edit and the edit itself", 0, smallerEdit.pauseSum+edit.pauseSum)
	})
}

func TestQueueOfTheSendersUplinkDoesNotSaturateTheDownlink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := addRecordingSource(NewDownlink(func(Report) {}))
		for index := range time.Duration(200) {
			time.Sleep(5 * millisecond)
			status := source.HandleBlock(ClassBulk, Progress{Size: 10_000, SenderDelay: min(index*5*millisecond, MaxSenderDelay)})
			testutil.RequireIdentical(t, "IsSaturated", false, status.IsSaturated)
		}
	})
}

func TestBlocksThatAStallHasBunchedDoNotRaiseTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downlink := NewDownlink(func(Report) {})
		source := downlink.NewSource(40*millisecond, func(Pause) {})
		source.HandleBlock(ClassBulk, Progress{})
		time.Sleep(time.Second)
		for index := range time.Duration(200) {
			source.HandleBlock(ClassBulk, Progress{Size: 10_000, SendClock: index * 5 * millisecond})
		}
		if rate := downlink.GetMeasuredRate(); rate > testRate || rate < testRate*98/100 {
			t.Errorf("expected a rate just below %d, actual %d", testRate, rate)
		}
	})
}

func TestEditThatCongestionDelaysStopsBulkData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downlink := NewDownlink(func(Report) {})
		bulk, edit := addRecordingSource(downlink), addRecordingSource(downlink)
		edit.HandleBlock(ClassEdit, Progress{})
		bulk.receiveBlocks(ClassBulk, 2_000_000, 0)
		time.Sleep(millisecond)
		edit.HandleBlock(ClassEdit, Progress{Size: 1000})
		testutil.RequireIdentical(t, "pause", delayPauseDuration, bulk.pauseSum)
	})
}

func TestSourceCountIncludesTheOtherDevicesOfTheHousehold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downlink := NewDownlink(func(Report) {})
		source := addRecordingSource(downlink)
		for _, origin := range []uint64{1, 2, 2} {
			downlink.HandleReport(Report{Size: minUsageSize, Origin: origin, LinkCount: 5})
		}
		testutil.RequireIdentical(t, "source count", 11, source.receiveBlocks(ClassBulk, 10_000, 0).SourceCount)
		time.Sleep(usageLifetime)
		testutil.RequireIdentical(t, "later source count", 1, source.receiveBlocks(ClassBulk, 10_000, 0).SourceCount)
	})
}

func TestSlowStartOfAFastLinkDoesNotSaturateTheDownlink(t *testing.T) {
	t.Run("limited by the send window", func(t *testing.T) { runSlowStart(t, 2) })
	t.Run("limited by pacing", func(t *testing.T) { runSlowStart(t, 100) })
}

// runSlowStart has TCP report windowRatio times the bytes that it has just delivered as its send window.
func runSlowStart(t *testing.T, windowRatio int) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 40 * millisecond
		queue, _ := NewScheduler(noLimiter{}, func(Report) {}).AddLink(Path{IsShared: true, RoundTrip: roundTrip}, func() {}, func() {})
		queue.Start()
		source := addRecordingSource(NewDownlink(func(Report) {}))
		queue.Enqueue(&Message{Data: testData[:5<<20], Priority: Priority{Class: ClassEdit, Size: 5 << 20}})
		var unsent []Block
		var blockCount int64
		for congestionWindow := 24 << 10; congestionWindow < 1<<20; congestionWindow *= 2 {
			unsent = append(unsent, queue.TakeBlocks()...)
			time.Sleep(roundTrip / 2)
			ack := Ack{KernelRoundTrip: roundTrip, SendWindow: int64(windowRatio * congestionWindow)}
			for size := 0; size < congestionWindow && len(unsent) > 0; unsent = unsent[1:] {
				ack.Downlink = source.HandleBlock(ClassEdit, unsent[0].Progress)
				size, blockCount = size+unsent[0].Size, blockCount+1
			}
			testutil.RequireIdentical(t, "IsSaturated", false, ack.Downlink.IsSaturated)
			ack.BlockCount, ack.Clock = blockCount, time.Since(source.downlink.epoch)
			time.Sleep(roundTrip / 2)
			testutil.RequireNoError(t, queue.HandleAck(ack))
		}
		queue.Close()
	})
}

// A paused process reads ten seconds of the household's traffic at once, with or without earlier messages of their senders.
func TestBacklogOfAPausedProcessDoesNotRaiseTheRate(t *testing.T) {
	const interval, size = 200 * millisecond, testRate / 5
	deliveries := map[string]func(*Downlink, *Source, time.Duration){
		"reports": func(downlink *Downlink, _ *Source, clock time.Duration) {
			downlink.HandleReport(Report{Size: size, Age: interval, Clock: clock})
		},
		"blocks": func(_ *Downlink, source *Source, clock time.Duration) {
			for index := range time.Duration(20) {
				source.HandleBlock(ClassEdit, Progress{Size: size / 20, SendClock: clock - interval + index*interval/20})
			}
		},
	}
	for name, deliver := range deliveries {
		for _, promptCount := range []time.Duration{0, 10} {
			synctest.Test(t, func(t *testing.T) {
				downlink := NewDownlink(func(Report) {})
				source := downlink.NewSource(40*millisecond, func(Pause) {})
				for index := range promptCount + 50 {
					if index < promptCount {
						time.Sleep(interval)
					} else if index == promptCount {
						time.Sleep(50 * interval)
					}
					deliver(downlink, source, (index+1)*interval)
				}
				if rate := downlink.GetMeasuredRate(); rate > testRate*11/10 || (promptCount > 0 && rate < testRate*85/100) {
					t.Errorf("%s after %d prompt ones: expected a rate of at most about %d, actual %d", name, promptCount, testRate, rate)
				}
			})
		}
	}
}
