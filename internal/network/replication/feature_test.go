package replication_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

const laterFeature = "holograms"

func buildRequirement(project claim.ProjectID) claim.Body {
	return claim.Body{Project: project, Timestamp: time.Now().UnixNano(), Operations: []claim.Operation{{Key: claim.KeyPrefixRequires + laterFeature}}}
}

func upgradeNode(node *simtest.Node) {
	node.Features = []string{laterFeature}
	node.Restart()
}

func requireUpgradeRequired(t *testing.T, mesh *simtest.Mesh, node *simtest.Node, project claim.ProjectID, feature string) {
	t.Helper()
	mesh.WaitUntil(5*time.Second, node.Name+" asks for an upgrade", func() bool { return node.Engine.GetState(project) == apitype.StateUpgradeRequired })
	_, err := node.ReadFile(project, "script")
	testutil.RequireErrorIs(t, errcode.UpgradeRequired, err)
	testutil.RequireContains(t, err.Error(), `project "film"`, feature)
	testutil.RequireErrorIs(t, errcode.UpgradeRequired, node.Engine.AcceptProject(project))
}

func TestOlderNodeAsksForAnUpgradeForOneProjectAlone(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		newer, older, film, notes := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film"), mesh.CreateProject("notes")
		upgradeNode(newer)
		newer.PutFile(film, "script", oldText)
		older.WaitForFile(5*time.Second, film, "script", oldText)
		linkCount := older.LinkCount()
		newer.CommitClaims(buildRequirement(film))
		newer.PutFile(film, "script", newText)
		requireUpgradeRequired(t, mesh, older, film, laterFeature)
		older.PutFile(notes, "note", newText)
		newer.WaitForFile(time.Second, notes, "note", newText)
		receivedBytes := older.ReceivedBytes()
		mesh.Advance(time.Hour)
		testutil.RequireEqual(t, linkCount, older.LinkCount())
		if actual := older.ReceivedBytes() - receivedBytes; actual > 10<<10 {
			t.Fatalf("received %d bytes in an idle hour", actual)
		}

		newer.Stop()
		older.Restart()
		requireUpgradeRequired(t, mesh, older, film, laterFeature)
		upgradeNode(older)
		requireCatchingUp(t, older, film)
		newer.Start()
		older.WaitForFile(5*time.Second, film, "script", newText)
	})
}

func TestUpgradedNodesReachEachOtherPastOlderOnes(t *testing.T) {
	simtest.Run(t, 24, func(t *testing.T, mesh *simtest.Mesh) {
		film, upgraded := mesh.CreateProject("film"), mesh.Nodes[:3]
		for _, node := range upgraded {
			upgradeNode(node)
		}
		upgraded[0].CommitClaims(buildRequirement(film))
		upgraded[0].PutFile(film, "script", newText)
		for _, node := range upgraded {
			node.WaitForFile(90*time.Second, film, "script", newText)
		}
		mesh.Advance(90 * time.Second)
		for _, node := range mesh.Nodes[len(upgraded):] {
			requireUpgradeRequired(t, mesh, node, film, laterFeature)
		}
	})
}

// pushLaterVersionClaim sends a claim whose format version is 3.
func pushLaterVersionClaim(t *testing.T, sender, receiver *simtest.Node, project claim.ProjectID) {
	t.Helper()
	signed, err := claim.Sign(claim.Body{Project: project}, sender.Key)
	testutil.RequireNoError(t, err)
	data := append(slices.Clone(signed.Data[:len(signed.Data)-ed25519.SignatureSize]), "fields of a later version"...)
	data[len("PMC")] = 3
	data = append(data, ed25519.Sign(sender.Key, data)...)
	sender.SendMessage(receiver, codec.AppendBytes(codec.AppendBytes([]byte{typeClaims, 1}, data), ""))
}

func TestLaterFormatsNeverLeaveOldBytesServed(t *testing.T) {
	for _, feature := range []string{"claim-format-3", "later-content-format"} {
		t.Run(feature, func(t *testing.T) {
			simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
				newer, older, film := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
				entry := newer.PutFile(film, "script", oldText)
				older.WaitForFile(time.Second, film, "script", oldText)
				linkCount := older.LinkCount()
				if feature == "claim-format-3" {
					pushLaterVersionClaim(t, newer, older, film)
				} else {
					value := protowire.AppendVarint(protowire.AppendTag(entry.Content.Encode(), 99, protowire.VarintType), 1)
					newer.CommitClaims(claim.Body{Project: film, Operations: []claim.Operation{{Permanode: entry.Permanode, Key: claim.KeyContent, Value: value}}})
				}
				requireUpgradeRequired(t, mesh, older, film, feature)
				mesh.Advance(time.Minute)
				testutil.RequireEqual(t, linkCount, older.LinkCount())
			})
		})
	}
}

func TestRevokingItsSenderEndsARequirement(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		founder, victim, faulty, film := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.CreateProject("film")
		founder.PutFile(film, "script", oldText)
		mesh.WaitUntilSynced(film, mesh.Nodes...)
		founder.Stop()
		mesh.Advance(10 * time.Second)
		pushLaterVersionClaim(t, faulty, victim, film)
		requireUpgradeRequired(t, mesh, victim, film, "claim-format-3")
		faulty.Stop()
		founder.Start()
		revocation, err := founder.Catalog.BuildRevocation(catalog.RevocationOptions{Device: faulty.ID}, time.Now())
		testutil.RequireNoError(t, err)
		founder.CommitClaims(revocation)
		mesh.WaitUntilSynced(film, founder, victim)
		victim.WaitForFile(0, film, "script", oldText)
	})
}

func TestCatalogKeepsSyncingDespiteALaterFeature(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		newer, older, catalogID := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[0].Catalog.ProjectID()
		newer.CommitClaims(buildRequirement(catalogID))
		older.WipeStore()
		older.Start()
		film := newer.Subscribe("film", catalog.ModeKeep)
		older.Subscribe("film", catalog.ModeKeep)
		mesh.Advance(5 * time.Second)
		newer.PutFile(film, "script", oldText)
		older.WaitForFile(time.Second, film, "script", oldText)
		testutil.RequireEqual(t, []string{laterFeature}, older.Engine.ListUnsupportedFeatures(catalogID))
	})
}

func TestOnlyMessagesOfFeaturesAreIgnored(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		linkCount := mesh.Nodes[1].LinkCount()
		mesh.Nodes[0].SendMessage(mesh.Nodes[1], []byte{0x20, 1, 2, 3})
		mesh.Advance(5 * time.Second)
		testutil.RequireEqual(t, linkCount, mesh.Nodes[1].LinkCount())
		mesh.Nodes[0].SendMessage(mesh.Nodes[1], []byte{0x0f, 1, 2, 3})
		mesh.Advance(5 * time.Second)
		testutil.RequireEqual(t, linkCount+1, mesh.Nodes[1].LinkCount())
	})
}
