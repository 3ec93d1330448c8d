package fetch_test

import (
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/completeness"
	"github.com/permanode-mesh/pmesh/internal/network/fetch"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestHolderWithoutAShareSendsOnlyIfTheSenderFailsOrIsFarSlower(t *testing.T) {
	const size = 4 << 20
	for name, test := range map[string]struct {
		spareRate          int
		isSenderLost       bool
		minShare, maxShare float64
	}{
		"equal sender": {spareRate: homeRate / 4, maxShare: 0.05},
		"lost sender":  {spareRate: homeRate / 4, isSenderLost: true, minShare: 0.5, maxShare: 1.1},
		"slow sender":  {spareRate: 2 * homeRate, minShare: 0.5, maxShare: 1.1},
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunWithChunkSize(t, 3, tree.DefaultMeanChunkSize/8, func(t *testing.T, mesh *simtest.Mesh) {
				sender, spare, host := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
				project := mesh.CreateProject("film", sender, spare)
				host.Subscribe("film", catalog.ModeFollow)
				root := sender.PutFile(project, "clip", testutil.GenerateBytes(1, size)).Content.Root
				mesh.WaitUntilSynced(project, mesh.Nodes...)
				mesh.CreateHousehold(homeRate/4, sender)
				spareHome := mesh.CreateHousehold(test.spareRate, spare)
				mesh.CreateHousehold(8*homeRate, host)
				for _, node := range mesh.Nodes {
					node.Restart()
				}
				mesh.Advance(time.Minute)
				testutil.RequireNoError(t, host.Engine.SubmitDownload(t.Context(), fetch.Request{
					Project: project, Version: completeness.Version{Root: root}, Class: fetch.ClassHostCopy,
					Holders: []claim.DeviceID{sender.ID, spare.ID}, Senders: []claim.DeviceID{sender.ID},
				}))
				if mesh.Advance(2 * time.Second); test.isSenderLost {
					sender.FallAsleep()
				}
				mesh.WaitUntil(time.Minute, "the host has the clip", func() bool {
					isComplete, err := host.Content.IsComplete(project, root)
					return isComplete && err == nil
				})
				if actual := float64(spareHome.SentBytes()) / size; actual < test.minShare || actual > test.maxShare {
					t.Errorf("share of the holder that is no sender: expected %v to %v, actual %v", test.minShare, test.maxShare, actual)
				}
			})
		})
	}
}
