package netlab

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// maxDelayedPacketCount is more than 100 ms of packets at 1 Gbit/s.
const maxDelayedPacketCount = 16384

// addDelayLine joins the internet's interface name to the uplink of node through this process, which
// holds each packet for uplink.Delay. It works on kernels without netem.
func (l *Lab) addDelayLine(name string, node *Node, uplink Uplink) error {
	outer, err := l.internet.addTunnel(name, tunnelOptions{})
	if err != nil {
		return err
	}
	inner, err := node.addTunnel("uplink", tunnelOptions{})
	if err != nil {
		return err
	}
	l.delayPackets(inner, outer, uplink)
	l.delayPackets(outer, inner, Uplink{Delay: uplink.Delay})
	return nil
}

type tunnelOptions struct {
	// isPolled makes a read fail instead of waiting for a packet.
	isPolled bool
	// hasOffloadHeader puts offloadHeaderSize bytes before each packet. hasSegmentOffload, which needs it, lets
	// one packet stand for several TCP segments.
	hasOffloadHeader, hasSegmentOffload bool
}

func (n *Node) addTunnel(name string, options tunnelOptions) (tunnel *os.File, err error) {
	err = n.RunInside(func() error {
		tunnel, err = openTunnel(name, options)
		return err
	})
	if err != nil {
		return nil, err
	}
	n.lab.addResource(tunnel)
	return tunnel, n.runScript("ip", fmt.Sprintf("link set %s txqueuelen %d", name, maxDelayedPacketCount))
}

func (l *Lab) delayPackets(source, destination *os.File, uplink Uplink) {
	packets := make(chan timedPacket, maxDelayedPacketCount)
	l.tasks.Go(func() {
		defer close(packets)
		buffer := make([]byte, 1<<16)
		modem := linkQueue{maxDelay: cmp.Or(uplink.QueueDelay, time.Second)}
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			sendTime, isAccepted := time.Now(), true
			if uplink.HasModem {
				sendTime, isAccepted = modem.addPacket(sendTime, time.Duration(8*int64(size)*int64(time.Second)/uplink.BitsPerSecond))
			}
			if isAccepted && rand.Float64() >= uplink.LossRate {
				packets <- timedPacket{data: bytes.Clone(buffer[:size]), dueTime: sendTime.Add(uplink.Delay + rand.N(uplink.Jitter+1))}
			}
		}
	})
	l.tasks.Go(func() {
		for delayed := range packets {
			time.Sleep(time.Until(delayed.dueTime))
			_, _ = destination.Write(delayed.data)
		}
	})
}
