// Command pmesh runs a peer of a permanode mesh and is the command-line client of its API.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/permanode-mesh/pmesh/internal/interfaces/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal has started the shutdown, a second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], cli.Streams{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}))
}
