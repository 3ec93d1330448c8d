package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	chunkSize     = 2 << 20
	probeInterval = 50 * time.Millisecond
)

// endpoint admits everybody. With nil replies it echoes control messages.
type endpoint struct {
	transport.Authenticator
	link    *transport.Link
	replies chan []byte
}

func (endpoint) GetProof() []byte                         { return nil }
func (endpoint) VerifyProof(claim.DeviceID, []byte) error { return nil }
func (endpoint) IsMember(claim.DeviceID) bool             { return true }
func (endpoint) Close()                                   {}

func (e endpoint) OpenSession(link *transport.Link) transport.Session {
	link.SetNeeded(true)
	return endpoint{link: link, replies: e.replies}
}

func (e endpoint) HandleMessages(class transport.Class, messages [][]byte) error {
	for _, message := range messages {
		if e.replies != nil {
			e.replies <- message
		} else if class == transport.ClassControl {
			e.link.Send(class, message)
		}
	}
	return nil
}

func createKey(index int) ed25519.PrivateKey {
	seed := blob.ComputeRef(fmt.Append(nil, "linkbench", index))
	return ed25519.NewKeyFromSeed(seed[:])
}

// startEndpoint starts device index, which knows the address of each device in addresses.
func startEndpoint(index int, addresses []netip.AddrPort, replies chan []byte) (*transport.Transport, error) {
	directory, err := os.MkdirTemp("", "linkbench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	book, err := addressbook.Open(directory, addressbook.AcceptAll)
	if err != nil {
		return nil, err
	}
	for remote, address := range addresses {
		if err := cmp.Or(book.Publish(createKey(remote), addressbook.Location{Addresses: []netip.AddrPort{address}}), book.Save()); err != nil {
			return nil, err
		}
	}
	started, err := transport.New(transport.Options{Key: createKey(index), ListenAddress: "0.0.0.0:0", Directory: directory, Authenticator: endpoint{}})
	if err != nil {
		return nil, err
	}
	return started, started.Start(endpoint{replies: replies})
}

// runReceivers prints the address of each receiver. The last one is for separate control traffic,
// and reports the bytes that all have received.
func (o options) runReceivers(ctx context.Context) error {
	receivers := make([]*transport.Transport, o.receiverCount+1)
	for index := range receivers {
		var err error
		if receivers[index], err = startEndpoint(index, nil, nil); err != nil {
			return err
		}
	}
	receivers[o.receiverCount].HandleCalls("count", func(context.Context, claim.DeviceID, []byte) ([]byte, error) {
		var total int64
		for _, receiver := range receivers {
			_, receivedBytes := receiver.Stats()
			total += receivedBytes
		}
		return fmt.Append(nil, total, time.Now().UnixNano()), nil
	})
	for _, receiver := range receivers {
		fmt.Println(receiver.GetLocation().Addresses[0])
	}
	<-ctx.Done()
	return nil
}

func (o options) runSender(ctx context.Context) error {
	addresses, replies := make([]netip.AddrPort, o.receiverCount+1), make(chan []byte, 1)
	for index := range addresses {
		var text []byte
		if _, err := fmt.Scan(&text); cmp.Or(err, addresses[index].UnmarshalText(text)) != nil {
			return fmt.Errorf("receiver %d printed the address %q", index, text)
		}
	}
	sender, err := startEndpoint(len(addresses), addresses, replies)
	links := make([]*transport.Link, len(addresses))
	for index := 0; index < len(links) && err == nil; index++ {
		links[index], err = sender.Connect(ctx, claim.GetDeviceID(createKey(index)))
	}
	if err != nil {
		return err
	}
	start, probeLink := time.Now(), links[0]
	for _, link := range links[:o.receiverCount] {
		go sendBulk(ctx, link)
	}
	if o.isSeparate {
		probeLink = links[o.receiverCount]
	}
	roundTrips := measureRoundTrips(probeLink, replies, start.Add(o.duration))
	var receivedBytes, endTime int64
	response, err := sender.Call(ctx, links[o.receiverCount].Remote(), "count", nil)
	if _, scanErr := fmt.Sscan(string(response), &receivedBytes, &endTime); err != nil || scanErr != nil {
		return cmp.Or(err, scanErr)
	}
	fmt.Printf("%.1f Mbit/s; control round trip: median %s, maximum %s of %d; %d of %d links open\n",
		float64(receivedBytes)*8/1e6/time.Unix(0, endTime).Sub(start).Seconds(),
		roundTrips[len(roundTrips)/2], slices.Max(roundTrips), len(roundTrips), len(sender.ListLinks()), len(links))
	return sender.Close()
}

func sendBulk(ctx context.Context, link *transport.Link) {
	for chunk := make([]byte, chunkSize); link.WaitForCapacity(ctx, transport.ClassBulk) == nil; {
		link.Send(transport.ClassBulk, chunk)
	}
}

func measureRoundTrips(link *transport.Link, replies <-chan []byte, deadline time.Time) (sorted []time.Duration) {
	for len(sorted) == 0 || time.Now().Before(deadline) {
		time.Sleep(probeInterval)
		sendTime := time.Now()
		link.Send(transport.ClassControl, make([]byte, 300))
		select {
		case <-replies:
		case <-link.Done():
		}
		sorted = append(sorted, time.Since(sendTime).Round(time.Millisecond))
	}
	slices.Sort(sorted)
	return sorted
}
