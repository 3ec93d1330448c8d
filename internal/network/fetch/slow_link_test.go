package fetch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// lowestRate is the lowest rate limit that a user can set, in bytes per second.
const lowestRate = 16_000

var slowestPath = simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: lowestRate}

// createFollowedProject returns a project that the first node keeps and all others follow.
func createFollowedProject(mesh *simtest.Mesh) claim.ProjectID {
	project := mesh.CreateProject("film", mesh.Nodes[0])
	for _, follower := range mesh.Nodes[1:] {
		follower.Subscribe("film", catalog.ModeFollow)
	}
	mesh.WaitUntilSynced(project, mesh.Nodes...)
	return project
}

func TestUrgentFileCrossesASlowLinkOnce(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, keeper, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		photo, note, linkCount := testutil.GenerateBytes(1, 60_000), testutil.GenerateBytes(2, 10_000), keeper.LinkCount()
		mesh.SetConditions(author, keeper, simtest.Conditions{Delay: simtest.DefaultDelay, BytesPerSecond: 1000})
		author.PutFile(project, "photo", photo)
		mesh.Advance(time.Second)
		keeper.PutFile(project, "note", note) // The request for it waits behind the photo.
		keeper.WaitForFile(70*time.Second, project, "photo", photo)
		author.WaitForFile(time.Second, project, "note", note)
		mesh.Advance(2 * time.Minute)
		testutil.RequireEqual(t, linkCount, keeper.LinkCount())
		requireAtMost(t, "received bytes", 66_000, keeper.ReceivedBytes())
	})
}

func TestDownloadLimitCausesNoRepeatedRequests(t *testing.T) {
	for _, size := range []int{200_000, 1_500_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simtest.Run(t, 6, func(t *testing.T, mesh *simtest.Mesh) {
				laptop, project, data, path := mesh.Nodes[0], mesh.CreateProject("film"), testutil.GenerateBytes(1, size), slowestPath
				path.IsThrottled = true
				for _, holder := range mesh.Nodes[1:] {
					mesh.SetConditions(holder, laptop, path)
				}
				initialBytes := laptop.ReceivedBytes()
				mesh.Nodes[1].PutFile(project, "clip", data)
				mesh.Advance(3 * time.Minute)
				laptop.WaitForFile(0, project, "clip", data)
				requireAtMost(t, "received bytes", int64(size)*12/10, laptop.ReceivedBytes()-initialBytes)
			})
		})
	}
}

func TestPushThatPrecedesItsClaimIsNotPulled(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		const size, typeClaims = 1_500_000, 0x02
		author, laptop, project, data := mesh.Nodes[0], mesh.Nodes[2], mesh.CreateProject("film"), testutil.GenerateBytes(1, size)
		withoutClaims := slowestPath
		withoutClaims.Filter = func(message []byte) []byte {
			if message[0] == typeClaims {
				return nil
			}
			return message
		}
		setPaths := func(path simtest.Conditions) {
			mesh.SetConditions(author, laptop, path)
			mesh.SetConditions(mesh.Nodes[1], laptop, path)
		}
		setPaths(withoutClaims)
		initialBytes := laptop.ReceivedBytes()
		author.PutFile(project, "clip", data)
		mesh.Advance(time.Second)
		setPaths(slowestPath) // The next exchange brings the claim, long before the last block.
		mesh.Advance(3 * time.Minute)
		laptop.WaitForFile(0, project, "clip", data)
		requireAtMost(t, "received bytes", size*105/100, laptop.ReceivedBytes()-initialBytes)
	})
}

func TestRangeTimesOutOnlyIfNothingArrives(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		for index, test := range []struct {
			path     simtest.Conditions
			expected error
		}{{slowestPath, nil}, {filterReplies(func([]byte) []byte { return nil }), errcode.Incomplete}} {
			root := keeper.PutFile(project, fmt.Sprint(index), testutil.GenerateBytes(index, 1<<20)).Content.Root
			mesh.WaitUntilSynced(project, mesh.Nodes...)
			mesh.SetConditions(keeper, follower, test.path)
			request := fetch.RangeRequest{Project: project, Root: root, Length: root.Size, IdleTimeout: 5 * time.Second}
			testutil.RequireErrorIs(t, test.expected, follower.Engine.FetchRange(t.Context(), request))
		}
	})
}

func TestReadAheadArrivesInFileOrder(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, follower, project := mesh.Nodes[0], mesh.Nodes[1], createFollowedProject(mesh)
		storeBlob := func(root tree.Root, data []byte) tree.Root {
			records := []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: data}}
			testutil.RequireNoError(t, keeper.Store.Write(t.Context(), store.WriteRequest{Records: records}))
			return root
		}
		var chunks []tree.Root
		for index := range 24 { // Each takes a second.
			data := testutil.GenerateBytes(index, slowRate)
			chunks = append(chunks, storeBlob(tree.ComputeChunkRoot(data), data))
		}
		mesh.SetConditions(keeper, follower, slowPath)
		request := fetch.RangeRequest{Project: project, Root: storeBlob(tree.EncodeNode(chunks)), Length: 22 * slowRate, IdleTimeout: time.Minute, SkipsRest: true}
		result := make(chan error, 1)
		go func() { result <- follower.Engine.FetchRange(t.Context(), request) }()
		mesh.Advance(10 * time.Second)
		isComplete, err := follower.Content.AreComplete(project, chunks[:6])
		testutil.RequireNoError(t, errors.Join(err, <-result))
		testutil.RequireEqual(t, slices.Repeat([]bool{true}, 6), isComplete)
	})
}
