// Command linkbench measures bulk throughput, and the round trip of control messages meanwhile, over
// an emulated uplink. It needs what package netlab needs.
//
//	go run ./internal/network/transport/linkbench -mbit 20 -round-trip 40ms -receivers 6
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"time"

	"github.com/permanode-mesh/pmesh/internal/tools/cluster/netlab"
	"github.com/permanode-mesh/pmesh/internal/tools/cluster/network"
)

type options struct {
	megabits, receiverCount, sendBufferSize int
	roundTrip, queueDelay, duration         time.Duration
	congestionControl, role                 string
	isSeparate                              bool
}

func main() {
	var o options
	flag.IntVar(&o.megabits, "mbit", 20, "rate of the sender's uplink in Mbit/s")
	flag.IntVar(&o.receiverCount, "receivers", 1, "number of links that share the uplink")
	flag.IntVar(&o.sendBufferSize, "send-buffer", 4<<20, "maximum TCP send buffer of the sender in bytes")
	flag.DurationVar(&o.roundTrip, "round-trip", 40*time.Millisecond, "round trip of the empty path")
	flag.DurationVar(&o.queueDelay, "buffer", time.Second, "buffer of the uplink")
	flag.DurationVar(&o.duration, "duration", 10*time.Second, "time to measure")
	flag.StringVar(&o.congestionControl, "congestion", "", "TCP congestion control of the sender (default: the system's)")
	flag.BoolVar(&o.isSeparate, "separate", false, "send control messages on a TCP connection of their own")
	flag.StringVar(&o.role, "role", "", "set in the child processes")
	flag.Parse()
	if err := o.runRole(); err != nil {
		log.Fatal(err)
	}
}

func (o options) runRole() error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	switch {
	case o.role == "sender":
		return o.runSender(ctx)
	case o.role == "receivers":
		return o.runReceivers(ctx)
	case network.IsInNamespace():
		return o.runLab(ctx)
	default:
		return network.RunInNamespace(newChild(ctx, ""))
	}
}

func newChild(ctx context.Context, role string) *exec.Cmd {
	child := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	child.Args = append(child.Args, "-role", role)
	child.Stdout, child.Stderr = os.Stdout, os.Stderr
	return child
}

// runLab puts the sender behind a router, because Linux keeps a socket from filling a local queue.
func (o options) runLab(ctx context.Context) error {
	lab, err := netlab.New()
	if err != nil {
		return err
	}
	defer lab.Close()
	senderHost, senderErr := lab.AddHost()
	receiverHost, receiverErr := lab.AddHost()
	router, routerErr := lab.AddRouter(netlab.PortPreservingNAT,
		netlab.Uplink{BitsPerSecond: int64(o.megabits) * 1e6, QueueDelay: o.queueDelay, Delay: o.roundTrip / 2})
	if err := cmp.Or(senderErr, receiverErr, routerErr); err != nil {
		return err
	}
	err = cmp.Or(senderHost.JoinLAN(router), receiverHost.ConnectToInternet(netlab.Uplink{}),
		senderHost.SetParameter("ipv4/tcp_wmem", fmt.Sprint("4096 16384 ", o.sendBufferSize)))
	if err == nil && o.congestionControl != "" {
		err = senderHost.SetParameter("ipv4/tcp_congestion_control", o.congestionControl)
	}
	sender, receivers := newChild(ctx, "sender"), newChild(ctx, "receivers")
	receivers.Stdout = nil
	addresses, pipeErr := receivers.StdoutPipe()
	if err := cmp.Or(err, pipeErr); err != nil {
		return err
	}
	if err := receiverHost.RunInside(receivers.Start); err != nil {
		return err
	}
	sender.Stdin = addresses
	return cmp.Or(senderHost.RunInside(sender.Run), receivers.Process.Kill())
}
