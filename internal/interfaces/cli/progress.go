package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/term"
)

const (
	progressInterval     = 200 * time.Millisecond
	progressBarWidth     = 20
	defaultTerminalWidth = 80
)

// progressBar counts the bytes of a transfer and, if stderr is a terminal, draws them.
type progressBar struct {
	doneBytes  atomic.Int64
	totalBytes atomic.Int64
	cancel     context.CancelFunc
	workers    sync.WaitGroup
}

// startProgress returns a bar that the caller stops. measureTotal runs in the background, and only if the bar is
// visible. It returns 0 if the total is unknown.
func (a *application) startProgress(ctx context.Context, measureTotal func(context.Context) int64) *progressBar {
	ctx, cancel := context.WithCancel(ctx)
	bar := &progressBar{cancel: cancel}
	if terminal, isFile := a.Stderr.(*os.File); isFile && term.IsTerminal(int(terminal.Fd())) {
		bar.workers.Go(func() { bar.totalBytes.Store(measureTotal(ctx)) })
		bar.workers.Go(func() { bar.drawUntilDone(ctx, terminal) })
	}
	return bar
}

// startSizedProgress is startProgress for a known total.
func (a *application) startSizedProgress(ctx context.Context, totalBytes int64) *progressBar {
	return a.startProgress(ctx, func(context.Context) int64 { return totalBytes })
}

func (b *progressBar) addBytes(byteCount int64) { b.doneBytes.Add(byteCount) }

// stop erases the bar.
func (b *progressBar) stop() {
	b.cancel()
	b.workers.Wait()
}

func (b *progressBar) drawUntilDone(ctx context.Context, terminal *os.File) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	start, lineWidth := time.Now(), 0
	for {
		select {
		case <-ctx.Done():
			fmt.Fprintf(terminal, "\r%*s\r", lineWidth, "")
			return
		case <-ticker.C:
			width, _, err := term.GetSize(int(terminal.Fd()))
			if err != nil || width == 0 {
				width = defaultTerminalWidth
			}
			lineWidth = width - 1
			fmt.Fprintf(terminal, "\r%-*.*s", lineWidth, lineWidth, formatProgress(b.doneBytes.Load(), b.totalBytes.Load(), time.Since(start)))
		}
	}
}

func formatProgress(doneBytes, totalBytes int64, elapsed time.Duration) string {
	rate := float64(doneBytes) / elapsed.Seconds()
	if totalBytes <= 0 || doneBytes == 0 {
		return fmt.Sprintf("%s  %s/s", formatSize(doneBytes), formatSize(int64(rate)))
	}
	totalBytes = max(totalBytes, doneBytes)
	remaining := time.Duration(float64(totalBytes-doneBytes)/rate) * time.Second
	return fmt.Sprintf("[%-*s] %3d%%  %s of %s  %s/s  ETA %s", progressBarWidth, strings.Repeat("=", int(doneBytes*progressBarWidth/totalBytes)),
		doneBytes*100/totalBytes, formatSize(doneBytes), formatSize(totalBytes), formatSize(int64(rate)), remaining)
}
