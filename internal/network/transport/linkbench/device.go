package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/endpoint"
	"github.com/permanode-mesh/pmesh/internal/base/timing"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

// A message starts with its kind and its send time.
const (
	kindControl = iota
	kindEdit
	kindDocument
	kindBulk
	kindReturnBulk
	kindForeign
	kindCount
)

const (
	// bulkMessageSize is below a chunk's, so that the bytes of unfinished messages matter little.
	bulkMessageSize = 256 << 10
	controlRate     = 20
	drainDuration   = 5 * time.Second
)

// report covers the messages that were sent during the measurement, and the bytes that arrived during it.
type report struct {
	Latencies                 [kindCount][]time.Duration
	SentCounts, ReceivedBytes [kindCount]int64
	ClosedLinkCount           int
	UploadRate                int64
}

// device admits everybody, and records what it receives.
type device struct {
	transport.Authenticator
	options
	transport                     *transport.Transport
	loadStart, startTime, endTime time.Time

	mutex  sync.Mutex
	report report
}

func (*device) GetProof() []byte                         { return nil }
func (*device) VerifyProof(claim.DeviceID, []byte) error { return nil }
func (*device) IsMember(claim.DeviceID) bool             { return true }

func (d *device) OpenSession(link *transport.Link) transport.Session {
	link.SetNeeded(true)
	return d
}

func (d *device) Close() {
	if d.isMeasured(time.Now()) {
		d.updateReport(func(r *report) { r.ClosedLinkCount++ })
	}
}

func (d *device) isMeasured(at time.Time) bool { return at.After(d.startTime) && at.Before(d.endTime) }

func (d *device) updateReport(change func(*report)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change(&d.report)
}

func (d *device) HandleMessages(_ transport.Class, messages [][]byte) error {
	for _, message := range messages {
		kind, sendTime := message[0], time.Unix(0, int64(binary.BigEndian.Uint64(message[1:])))
		if d.countReceived(int(kind), len(message)); kind < kindBulk && d.isMeasured(sendTime) {
			d.updateReport(func(r *report) { r.Latencies[kind] = append(r.Latencies[kind], time.Since(sendTime)) })
		}
	}
	return nil
}

func (d *device) countReceived(kind, byteCount int) {
	if d.isMeasured(time.Now()) {
		d.updateReport(func(r *report) { r.ReceivedBytes[kind] += int64(byteCount) })
	}
}

func createKey(index int) ed25519.PrivateKey {
	seed := blob.ComputeRef(fmt.Append(nil, "linkbench", index))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (o options) runDevice(ctx context.Context) error {
	d := &device{options: o, loadStart: time.Unix(0, o.startNanos)}
	d.startTime, d.endTime = d.loadStart.Add(o.warmUp), d.loadStart.Add(o.warmUp+o.duration)
	directory, err := os.MkdirTemp("", "linkbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	addresses := strings.Split(o.addresses, ",")
	if err := d.startTransport(directory, addresses); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, d.endTime)
	defer cancel()
	if o.hasForeignTraffic {
		go d.runForeignTraffic(ctx, netip.MustParseAddrPort(addresses[len(addresses)-1]))
	}
	if o.index < o.deviceCount-1 { // The devices of a household form a chain, as on the ring of their LAN.
		go d.connectTo(ctx, o.index+1)
	}
	for remote := o.index + 1; o.index >= o.deviceCount && remote < len(addresses)-o.countForeignHosts(); remote++ {
		go d.connectTo(ctx, remote) // The remote devices measure their rates on these links.
	}
	for remote := o.deviceCount; o.hasReturnBulk && remote < len(addresses)-o.countForeignHosts(); remote++ {
		if o.index == 0 && !o.isUpload {
			go d.sendBulk(ctx, remote, kindReturnBulk)
		} else if o.index == remote && o.isUpload {
			go d.sendBulk(ctx, 0, kindReturnBulk)
		}
	}
	if isHome := o.index < o.deviceCount; (o.isMesh || isHome == o.isUpload) && o.index < len(addresses)-o.countForeignHosts() {
		d.sendLoad(ctx)
	}
	time.Sleep(time.Until(d.endTime.Add(drainDuration)))
	d.updateReport(func(r *report) {
		r.UploadRate = d.transport.GetProfile(claim.GetDeviceID(createKey(o.index))).UploadRate
		err = json.NewEncoder(os.Stdout).Encode(r)
	})
	return err
}

// countForeignHosts returns the number of remote devices, at the end of the list, that only serve the foreign traffic.
func (o options) countForeignHosts() int {
	if o.hasForeignTraffic {
		return 1
	}
	return 0
}

func (d *device) startTransport(directory string, addresses []string) error {
	book, err := addressbook.Open(directory, addressbook.AcceptAll)
	if err != nil {
		return err
	}
	for index, address := range addresses[:len(addresses)-d.countForeignHosts()] {
		location := addressbook.Location{Addresses: []netip.AddrPort{netip.MustParseAddrPort(address)}}
		if lanAddresses := strings.Split(d.lanAddresses, ","); index < d.deviceCount && d.index < d.deviceCount {
			location.Addresses = append(location.Addresses, netip.MustParseAddrPort(lanAddresses[index]))
		}
		if err := cmp.Or(book.Publish(createKey(index), location), book.Save()); err != nil {
			return err
		}
	}
	public, err := endpoint.Parse(addresses[d.index])
	if err != nil {
		return err
	}
	listenAddress := fmt.Sprint("0.0.0.0:", public.Port)
	if d.index >= len(addresses)-d.countForeignHosts() {
		listenAddress = "127.0.0.1:0"
	}
	d.transport, err = transport.New(transport.Options{
		Key: createKey(d.index), ListenAddress: listenAddress, PublicAddress: public, Directory: directory, Authenticator: d,
	})
	if err != nil {
		return err
	}
	return d.transport.Start(d)
}

// connectTo redials until ctx ends, and then returns nil.
func (d *device) connectTo(ctx context.Context, index int) *transport.Link {
	for ctx.Err() == nil {
		if link, err := d.transport.Connect(ctx, claim.GetDeviceID(createKey(index))); err == nil {
			return link
		}
		_ = timing.Sleep(ctx, 100*time.Millisecond) // The loop checks ctx.
	}
	return nil
}

func (d *device) sendLoad(ctx context.Context) {
	remoteCount := d.remoteCount - d.countForeignHosts()
	first, count, linkCount := 0, d.deviceCount, float64(d.deviceCount*remoteCount)
	if d.isUpload {
		first, count = d.deviceCount, remoteCount
	}
	if d.isMesh {
		first, count = 0, d.deviceCount+remoteCount
	}
	for receiver := first; receiver < first+count; receiver++ {
		if receiver == d.index {
			continue
		}
		go func() {
			if d.connectTo(ctx, receiver) == nil || timing.SleepUntil(ctx, d.loadStart) != nil {
				return
			}
			go d.sendAtRandomTimes(ctx, receiver, kindControl, controlRate/linkCount)
			go d.sendAtRandomTimes(ctx, receiver, kindEdit, d.editRate/linkCount)
			go d.sendAtRandomTimes(ctx, receiver, kindDocument, d.documentRate/linkCount)
			if d.hasBulk {
				d.sendBulk(ctx, receiver, kindBulk)
			}
		}()
	}
	<-ctx.Done()
}

func (d *device) sendBulk(ctx context.Context, receiver int, kind byte) {
	for timing.SleepUntil(ctx, d.loadStart) == nil && ctx.Err() == nil {
		if link := d.connectTo(ctx, receiver); link != nil && link.WaitForCapacity(ctx, transport.ClassBulk) == nil {
			link.SendContent(createMessage(kind, bulkMessageSize, time.Now()), transport.Priority{Class: transport.ClassBulk}, nil)
		}
	}
}

func createMessage(kind byte, size int, sendTime time.Time) []byte {
	message := make([]byte, size)
	binary.BigEndian.PutUint64(message[1:], uint64(sendTime.UnixNano()))
	message[0] = kind
	return message
}

func (d *device) sendAtRandomTimes(ctx context.Context, receiver int, kind byte, rate float64) {
	random := rand.New(rand.NewPCG(uint64(d.index)<<8|uint64(kind), uint64(receiver)))
	for sendTime := d.loadStart; rate > 0; {
		sendTime = sendTime.Add(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
		if timing.SleepUntil(ctx, sendTime) != nil {
			return
		}
		if d.isMeasured(sendTime) {
			d.updateReport(func(r *report) { r.SentCounts[kind]++ })
		}
		size := [...]int{kindControl: 300, kindEdit: int(4000 * math.Pow(75, random.Float64())), kindDocument: 3_000_000}[kind]
		link := d.connectTo(ctx, receiver)
		if link != nil && kind == kindControl {
			link.Send(transport.ClassControl, createMessage(kind, size, sendTime))
		} else if link != nil {
			link.SendContent(createMessage(kind, size, sendTime), transport.Priority{Class: transport.ClassEdit, Size: int64(size)}, nil)
		}
	}
}

// runForeignTraffic joins device 0 and the last remote device, at server, by plain TCP. A failure shows as a share of 0.
func (d *device) runForeignTraffic(ctx context.Context, server netip.AddrPort) {
	var conn net.Conn
	switch d.index {
	case 0:
		_ = timing.SleepUntil(ctx, d.loadStart.Add(-time.Second))
		conn, _ = new(net.Dialer).DialContext(ctx, "tcp", server.String())
	case d.deviceCount + d.remoteCount - 1:
		if listener, err := net.Listen("tcp", fmt.Sprint(":", server.Port())); err == nil {
			conn, _ = listener.Accept()
		}
	}
	var err error
	for buffer := make([]byte, 64<<10); conn != nil && err == nil && ctx.Err() == nil; {
		if (d.index == 0) == d.isUpload {
			_, err = conn.Write(buffer)
			continue
		}
		var count int
		count, err = conn.Read(buffer)
		d.countReceived(kindForeign, count)
	}
}
