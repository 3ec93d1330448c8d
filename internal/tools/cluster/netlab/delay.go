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
	outer, err := l.internet.addTunnel(name)
	if err != nil {
		return err
	}
	inner, err := node.addTunnel("uplink")
	if err != nil {
		return err
	}
	l.delayPackets(inner, outer, uplink)
	l.delayPackets(outer, inner, Uplink{Delay: uplink.Delay})
	return nil
}

func (n *Node) addTunnel(name string) (tunnel *os.File, err error) {
	err = n.RunInside(func() error {
		tunnel, err = openTunnel(name)
		return err
	})
	if err != nil {
		return nil, err
	}
	n.lab.addResource(tunnel)
	return tunnel, n.runScript("ip", fmt.Sprintf("link set %s txqueuelen %d", name, maxDelayedPacketCount))
}

func (l *Lab) delayPackets(source, destination *os.File, uplink Uplink) {
	type packet struct {
		data    []byte
		dueTime time.Time
	}
	packets := make(chan packet, maxDelayedPacketCount)
	l.tasks.Go(func() {
		defer close(packets)
		buffer := make([]byte, 1<<16)
		var idleTime time.Time // When the modem will have sent the packets in its buffer.
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			sendTime := time.Now()
			if uplink.HasModem {
				queueDelay := max(idleTime.Sub(sendTime), 0)
				if queueDelay > cmp.Or(uplink.QueueDelay, time.Second) {
					continue
				}
				idleTime = sendTime.Add(queueDelay + time.Duration(8*int64(size)*int64(time.Second)/uplink.BitsPerSecond))
				sendTime = idleTime
			}
			if rand.Float64() >= uplink.LossRate {
				packets <- packet{data: bytes.Clone(buffer[:size]), dueTime: sendTime.Add(uplink.Delay + rand.N(uplink.Jitter+1))}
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
