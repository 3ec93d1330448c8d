package purge

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestDelayCountsOnlyRunningTime(t *testing.T) {
	directory, logger, now := t.TempDir(), slog.New(slog.DiscardHandler), time.Now()
	first, second := blob.Ref{1}, blob.Ref{2}
	table, isApplied := loadDelayTable(directory, time.Hour, logger), map[blob.Ref]bool{first: true, second: false}
	advanceTime := func(step, expectedFirst, expectedSecond time.Duration) {
		t.Helper()
		now = now.Add(step)
		table.countTime(now, now, isApplied)
		testutil.RequireEqual(t, [2]time.Duration{expectedFirst, expectedSecond}, [2]time.Duration{table.getRemaining(first), table.getRemaining(second)})
	}
	advanceTime(0, time.Hour, time.Hour)
	advanceTime(time.Minute, 59*time.Minute, time.Hour)
	isApplied[second] = true
	// A jump of the clock or a suspension counts as two ticks, and a jump back as none.
	advanceTime(365*24*time.Hour, 57*time.Minute, time.Hour)
	advanceTime(-24*time.Hour, 57*time.Minute, time.Hour)
	advanceTime(time.Minute, 56*time.Minute, 59*time.Minute)

	table.saveChanges(0)
	table = loadDelayTable(directory, time.Hour, logger)
	advanceTime(24*time.Hour, 56*time.Minute, 59*time.Minute)
	table.resetDelay(first)
	advanceTime(time.Minute, time.Hour, 58*time.Minute)

	data, err := os.ReadFile(table.path)
	testutil.RequireNoError(t, err)
	data[len(data)-blob.RefSize-1] ^= 0x40
	for _, damaged := range [][]byte{data, data[:5], nil} {
		testutil.RequireNoError(t, os.WriteFile(table.path, damaged, 0o600))
		table = loadDelayTable(directory, time.Hour, logger)
		advanceTime(0, time.Hour, time.Hour)
	}
}
