package fetch_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// uplinkCounters sums the content replies that enter and leave a LAN.
type uplinkCounters struct{ inboundBytes, outboundBytes atomic.Int64 }

func newSlowPath(filter func(message []byte) []byte) simtest.Conditions {
	return simtest.Conditions{Delay: 20 * time.Millisecond, BytesPerSecond: largeFileSize / 4, Filter: filter}
}

// createLAN puts the first lanCount nodes on one LAN, and makes all other paths slow.
func createLAN(mesh *simtest.Mesh, lanCount int) *uplinkCounters {
	counters := &uplinkCounters{}
	for sourceIndex, source := range mesh.Nodes {
		for destinationIndex, destination := range mesh.Nodes {
			isFromLAN, isToLAN := sourceIndex < lanCount, destinationIndex < lanCount
			conditions := newSlowPath(func(message []byte) []byte {
				if isContent(message) && isFromLAN {
					counters.outboundBytes.Add(int64(len(message)))
				} else if isContent(message) && isToLAN {
					counters.inboundBytes.Add(int64(len(message)))
				}
				return message
			})
			// Real requests rarely reach two devices within the LAN's latency, but with equal delays all would.
			conditions.Delay += time.Duration(sourceIndex*len(mesh.Nodes)*2+destinationIndex*destinationIndex) * 370 * time.Microsecond
			if isFromLAN && isToLAN {
				conditions = simtest.Conditions{Delay: 20 * time.Microsecond, IsLAN: true}
			}
			mesh.SetConditions(source, destination, conditions)
		}
	}
	return counters
}

func TestFileCrossesTheUplinkOfALANOnce(t *testing.T) {
	for name, authorIndex := range map[string]int{"author on the LAN": 0, "author elsewhere": 6} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 7, func(t *testing.T, mesh *simtest.Mesh) {
				counters := createLAN(mesh, 3)
				project, data := mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
				mesh.Nodes[authorIndex].PutFile(project, "clip", data)
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				inbound, outbound := float64(counters.inboundBytes.Load())/largeFileSize, float64(counters.outboundBytes.Load())/largeFileSize
				if largest := max(inbound, outbound); largest < 1 || largest > 1.3 {
					t.Errorf("expected 1 to 1.3 copies on the uplink, actual %.2f inbound and %.2f outbound", inbound, outbound)
				}
			})
		})
	}
}

func TestKeepersThatCannotShareGetAllPartsFromTheLAN(t *testing.T) {
	simtest.Run(t, 4, func(_ *testing.T, mesh *simtest.Mesh) {
		const typeOffer = 0x16
		createLAN(mesh, 2)
		withoutOffers := newSlowPath(func(message []byte) []byte {
			if message[0] == typeOffer {
				return nil
			}
			return message
		})
		mesh.SetConditions(mesh.Nodes[2], mesh.Nodes[3], withoutOffers)
		mesh.SetConditions(mesh.Nodes[3], mesh.Nodes[2], withoutOffers)
		project := mesh.CreateProject("film")
		mesh.Nodes[0].PutFile(project, "clip", testutil.GenerateBytes(1, largeFileSize))
		mesh.Advance(time.Second)
		mesh.WaitUntil(40*time.Second, "both keepers have the clip", func() bool {
			return mesh.Nodes[2].Content.CountMissing(project)+mesh.Nodes[3].Content.CountMissing(project) == 0
		})
	})
}

func TestPartsThatLeftTheLANThroughAClosedLinkAreSentAgain(t *testing.T) {
	simtest.Run(t, 5, func(_ *testing.T, mesh *simtest.Mesh) {
		createLAN(mesh, 2)
		project := mesh.CreateProject("film")
		mesh.Nodes[0].PutFile(project, "clip", testutil.GenerateBytes(1, largeFileSize))
		mesh.Advance(600 * time.Millisecond) // Parts are requested, but none has arrived.
		mesh.Nodes[2].Stop()
		mesh.WaitUntil(15*time.Second, "the other keepers have the clip", func() bool {
			return mesh.Nodes[3].Content.CountMissing(project)+mesh.Nodes[4].Content.CountMissing(project) == 0
		})
	})
}

func TestSilentLANNeighborIsBypassed(t *testing.T) {
	simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
		project, data := storeOnTwoOfThree(mesh)
		silent := filterReplies(func([]byte) []byte { return nil })
		silent.IsLAN = true
		mesh.SetConditions(mesh.Nodes[0], mesh.Nodes[2], silent)
		mesh.SetConditions(mesh.Nodes[1], mesh.Nodes[2], newSlowPath(nil))
		mesh.Nodes[2].Start()
		mesh.Nodes[2].WaitForFile(20*time.Second, project, "clip", data)
	})
}

func TestLANNeighborThatGetsNothingDoesNotHoldUpTheOthers(t *testing.T) {
	for stuckIndex := range 2 { // Either has the lower id.
		simtest.Run(t, 3, func(_ *testing.T, mesh *simtest.Mesh) {
			createLAN(mesh, 2)
			author, project, data := mesh.Nodes[2], mesh.CreateProject("film"), testutil.GenerateBytes(1, largeFileSize)
			mesh.SetConditions(author, mesh.Nodes[stuckIndex], simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: lowestRate, IsThrottled: true})
			author.PutFile(project, "clip", data)
			mesh.Advance(50 * time.Second) // A read would not wait for the neighbor.
			mesh.Nodes[1-stuckIndex].WaitForFile(0, project, "clip", data)
		})
	}
}

func TestAuthorWithManyWatchersSendsEachPartOnce(t *testing.T) {
	testutil.RequireNoError(t, checkUploadToManyWatchers(t, 4))
}

func TestKeepersAwaitPartsThatASlowAuthorIsStillSending(t *testing.T) {
	testutil.RequireNoError(t, checkUploadToManyWatchers(t, 40))
}

// checkUploadToManyWatchers returns an error if an author whose links need transferSeconds for a file sends over two copies.
func checkUploadToManyWatchers(t *testing.T, transferSeconds int) (violation error) {
	simtest.Run(t, 20, func(_ *testing.T, mesh *simtest.Mesh) {
		const fileSize = largeFileSize
		createLAN(mesh, 0)
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		var sentBytes atomic.Int64
		for _, keeper := range mesh.Nodes[1:] {
			// With this delay, all keepers have linked to the author before the first one requests a part.
			mesh.SetConditions(author, keeper, simtest.Conditions{Delay: 900 * time.Millisecond, BytesPerSecond: fileSize / transferSeconds, Filter: func(message []byte) []byte {
				sentBytes.Add(int64(len(message)))
				return message
			}})
		}
		author.PutFile(project, "clip", testutil.GenerateBytes(1, fileSize))
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		if actual := sentBytes.Load(); actual > 2*fileSize {
			violation = fmt.Errorf("expected the author to send at most %d bytes, actual %d", 2*fileSize, actual)
		}
	})
	return violation
}

// Parts that share the uplink all arrive at the end, so none spreads while the others are sent.
func TestSlowAuthorSendsFewPartsAtOnce(t *testing.T) {
	simtest.RunWithChunkSize(t, 20, partSize, func(t *testing.T, mesh *simtest.Mesh) {
		const maxReplyCount, secondsPerPart = 4, 10
		author, project := mesh.Nodes[0], mesh.CreateProject("film")
		var replyCount atomic.Int64
		mesh.CreateHousehold(partSize/secondsPerPart, author)
		for _, keeper := range mesh.Nodes[1:] {
			mesh.CreateHousehold(homeRate, keeper)
			mesh.SetConditions(author, keeper, filterReplies(func(reply []byte) []byte {
				if len(reply) > 64<<10 {
					replyCount.Add(1)
				}
				return reply
			}))
		}
		author.PutFile(project, "clip", testutil.GenerateBytes(1, 8<<20))
		mesh.Advance(secondsPerPart * time.Second / 2)
		if actual := replyCount.Load(); actual == 0 || actual > maxReplyCount {
			t.Errorf("expected 1 to %d parts in transit, actual %d", maxReplyCount, actual)
		}
	})
}

func TestOneDeviceOfASlowHouseholdOffersItsParts(t *testing.T) {
	const typeOffer, partCount = 0x16, 32
	simtest.Run(t, 4, func(t *testing.T, mesh *simtest.Mesh) {
		author, outsider, keepers := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2:]
		var offerCounts [2]atomic.Int64
		for index, keeper := range keepers {
			mesh.SetConditions(keeper, outsider, simtest.Conditions{Delay: simtest.DefaultDelay, Filter: func(message []byte) []byte {
				if message[0] == typeOffer {
					offerCounts[index].Add(1)
				}
				return message
			}})
		}
		mesh.CreateHousehold(homeRate, author)
		mesh.CreateHousehold(homeRate, outsider)
		mesh.CreateHousehold(homeRate, keepers...)
		project := mesh.CreateProject("film")
		author.PutFile(project, "clip", testutil.GenerateBytes(1, partCount*512<<10))
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		requireAtMost(t, "offers of the second device", partCount/2, min(offerCounts[0].Load(), offerCounts[1].Load()))
	})
}
