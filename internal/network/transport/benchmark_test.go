package transport

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func BenchmarkBulk(b *testing.B) {
	for _, size := range []int{4 << 10, 2 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			sender, receiver := startPeer(b, 0), startPeer(b, 1)
			link, message := sender.connectTo(b, receiver), make([]byte, size)
			b.SetBytes(int64(size))
			b.ResetTimer()
			go func() {
				for index := 0; index < b.N && link.WaitForCapacity(b.Context(), ClassBulk) == nil; index++ {
					link.Send(ClassBulk, message)
				}
			}()
			for range b.N {
				<-receiver.messages
			}
		})
	}
}

func BenchmarkControlRoundTrip(b *testing.B) {
	first, second := startPeer(b, 0), startPeer(b, 1)
	link, message := first.connectTo(b, second), make([]byte, 300)
	b.ReportAllocs()
	for b.Loop() {
		link.Send(ClassControl, message)
		(<-second.messages).link.Send(ClassControl, message)
		<-first.messages
	}
}

func BenchmarkConnect(b *testing.B) {
	dialer, listener := startPeer(b, 0), startPeer(b, 1)
	dialer.learnAddress(b, listener)
	b.ReportAllocs()
	for b.Loop() {
		link, err := dialer.Connect(b.Context(), listener.self)
		testutil.RequireNoError(b, err)
		link.Close(nil)
	}
}

func measureMemory() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The second cycle empties the buffer pools.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkIdleLinkMemory reports the heap and stacks of one end of a link that has carried both classes.
func BenchmarkIdleLinkMemory(b *testing.B) {
	const peerCount = 24
	for b.Loop() {
		var peers []*testPeer
		for index := range peerCount {
			peers = append(peers, startPeer(b, index))
		}
		before := measureMemory()
		for index, dialer := range peers {
			for _, listener := range peers[:index] {
				requireDelivery(b, dialer.connectTo(b, listener), listener)
				requireDelivery(b, listener.waitForLink(b, dialer), dialer)
			}
		}
		b.ReportMetric((measureMemory()-before)/(peerCount*(peerCount-1)), "B/link")
	}
}
