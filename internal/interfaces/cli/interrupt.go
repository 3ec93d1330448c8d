package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
)

// makeInterruptible returns the bytes of stream, and fails once ctx ends. A read of a terminal or a pipe cannot
// be canceled, so the goroutine that waits in one ends with that read or with the process.
//
// Ctrl-C also kills the producer of a pipe, whose end of file usually arrives before the signal has canceled ctx.
// So the end of stream counts only once the signals that were sent before it have been delivered.
func makeInterruptible(ctx context.Context, stream io.Reader) io.ReadCloser {
	reader, writer := io.Pipe()
	interrupts := make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	stop := context.AfterFunc(ctx, func() {
		writer.CloseWithError(context.Cause(ctx))
		signal.Stop(interrupts)
	})
	go func() {
		defer stop()
		defer signal.Stop(interrupts)
		_, err := io.Copy(writer, stream)
		if err == nil {
			err = waitForPendingSignals(ctx)
		}
		if len(interrupts) > 0 {
			err = errors.New("the input was interrupted by a signal")
		}
		writer.CloseWithError(cmp.Or(context.Cause(ctx), err))
	}()
	return reader
}
