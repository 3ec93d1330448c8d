package fetch_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
)

func TestRequestIsNotMovedWithinTheSameRelay(t *testing.T) {
	for name, isShared := range map[string]bool{"one relay": true, "two relays": false} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
				project, data := storeOnTwoOfThree(mesh)
				receiver, fastRelay, slowRelay := mesh.Nodes[2], claim.DeviceID{1}, claim.DeviceID{2}
				if isShared {
					slowRelay = fastRelay
				}
				mesh.SetConditions(mesh.Nodes[0], receiver, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: largeFileSize, Relay: fastRelay})
				mesh.SetConditions(mesh.Nodes[1], receiver, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: largeFileSize / 48, Relay: slowRelay})
				previousBytes := mesh.Nodes[0].Engine.FetchStats().SentBytes
				receiver.Start()
				mesh.Advance(30 * time.Second) // A read would use every source.
				receiver.WaitForFile(0, project, "clip", data)
				requireAtMost(t, "bytes of whole replies", largeFileSize*102/100, receiver.Engine.FetchStats().ReceivedBytes)
				fastBytes := mesh.Nodes[0].Engine.FetchStats().SentBytes - previousBytes
				if isMoved := fastBytes > largeFileSize-partSize/2; isMoved == isShared {
					t.Fatalf("the fast source sent %d bytes of a file of %d", fastBytes, largeFileSize)
				}
			})
		})
	}
}

func TestRelayedSourceIsUsedOnlyBesideASlowerDirectOne(t *testing.T) {
	for directRate, isRelayExpected := range map[int]bool{4 * largeFileSize: false, largeFileSize / 48: true} {
		simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
			project, data := storeOnTwoOfThree(mesh)
			receiver := mesh.Nodes[2]
			mesh.SetConditions(mesh.Nodes[0], receiver, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: directRate})
			mesh.SetConditions(mesh.Nodes[1], receiver, simtest.Conditions{Delay: 2 * simtest.DefaultDelay, BytesPerSecond: largeFileSize / 2, Relay: claim.DeviceID{1}})
			previousBytes := mesh.Nodes[1].Engine.FetchStats().SentBytes
			receiver.Start()
			mesh.Advance(20 * time.Second) // A read would use every source.
			receiver.WaitForFile(0, project, "clip", data)
			if actual := mesh.Nodes[1].Engine.FetchStats().SentBytes - previousBytes; (actual > 64<<10) != isRelayExpected {
				t.Errorf("direct rate %d: the relayed source sent %d bytes", directRate, actual)
			}
		})
	}
}
