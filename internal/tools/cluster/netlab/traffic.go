package netlab

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/timing"
)

// StartUpload sends on one TCP connection to a public host until ctx ends or the lab closes. It returns the
// counter of the bytes that have arrived.
func (n *Node) StartUpload(ctx context.Context, destination *Node) (*atomic.Int64, error) {
	var listener *net.TCPListener
	err := destination.RunInside(func() (err error) {
		listener, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: destination.PublicIP.AsSlice()})
		return err
	})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	sender, err := n.dialAddress(ctx, listener.Addr())
	if err != nil {
		return nil, err
	}
	receiver, err := listener.AcceptTCP()
	if err != nil {
		return nil, err
	}
	n.lab.addResource(receiver)
	context.AfterFunc(ctx, func() { _ = receiver.Close() }) // The reset discards what the sender's kernel has queued.
	var receivedBytes atomic.Int64
	n.lab.tasks.Go(func() {
		buffer := make([]byte, 1<<16)
		for err := error(nil); err == nil; {
			_, err = sender.Write(buffer)
		}
	})
	n.lab.tasks.Go(func() {
		buffer := make([]byte, 1<<16)
		for count, err := receiver.Read(buffer); err == nil; count, err = receiver.Read(buffer) {
			receivedBytes.Add(int64(count))
		}
	})
	return &receivedBytes, nil
}

// MeasurePings sends a UDP packet to a public host every interval until ctx ends, and returns the round trips
// of the answered ones in milliseconds.
func (n *Node) MeasurePings(ctx context.Context, destination *Node, interval time.Duration) (roundTrips []float64, err error) {
	var server *net.UDPConn
	err = destination.RunInside(func() (err error) {
		server, err = net.ListenUDP("udp4", &net.UDPAddr{IP: destination.PublicIP.AsSlice()})
		return err
	})
	if err != nil {
		return nil, err
	}
	defer server.Close()
	client, err := n.dialAddress(ctx, server.LocalAddr())
	if err != nil {
		return nil, err
	}
	n.lab.tasks.Go(func() {
		var packet [8]byte
		for _, source, err := server.ReadFromUDP(packet[:]); err == nil; _, source, err = server.ReadFromUDP(packet[:]) {
			_, _ = server.WriteToUDP(packet[:], source)
		}
	})
	startTime := time.Now()
	n.lab.tasks.Go(func() {
		for err := error(nil); err == nil && timing.Sleep(ctx, interval) == nil; {
			_, err = client.Write(binary.BigEndian.AppendUint64(nil, uint64(time.Since(startTime))))
		}
	})
	var packet [8]byte
	for _, err = client.Read(packet[:]); err == nil; _, err = client.Read(packet[:]) {
		roundTrips = append(roundTrips, (time.Since(startTime)-time.Duration(binary.BigEndian.Uint64(packet[:]))).Seconds()*1000)
	}
	if ctx.Err() == nil {
		return nil, err
	}
	return roundTrips, nil
}

// dialAddress returns a connection from the node that is closed when ctx ends or the lab closes.
func (n *Node) dialAddress(ctx context.Context, address net.Addr) (conn net.Conn, err error) {
	err = n.RunInside(func() (err error) {
		conn, err = (&net.Dialer{}).DialContext(ctx, address.Network(), address.String())
		return err
	})
	if err == nil {
		n.lab.addResource(conn)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
	}
	return conn, err
}
