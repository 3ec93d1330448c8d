package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/model/namespace"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

var oldText, newText = []byte("version 1"), []byte("version 2")

// laggingMesh has three keepers of a file. laptop wrote newText, which holder has and lagging lacks.
// Only laptop is running, and backup precedes newText.
type laggingMesh struct {
	laptop, holder, lagging *simtest.Node
	project                 claim.ProjectID
	backup                  simtest.Backup
}

func newLaggingMesh(mesh *simtest.Mesh) laggingMesh {
	m := laggingMesh{laptop: mesh.Nodes[0], holder: mesh.Nodes[1], lagging: mesh.Nodes[2], project: mesh.CreateProject("film")}
	m.laptop.PutFile(m.project, "script", oldText)
	mesh.WaitUntilSynced(m.project, mesh.Nodes...)
	m.backup = m.laptop.CreateBackup()
	m.lagging.Stop()
	m.laptop.PutFile(m.project, "script", newText)
	mesh.WaitUntilSynced(m.project, m.laptop, m.holder)
	m.holder.Stop()
	return m
}

func setSubscription(t *testing.T, node *simtest.Node, name string, mode catalog.Mode) {
	t.Helper()
	if project := node.Subscribe(name, mode); mode == catalog.ModeNone {
		testutil.RequireNoError(t, node.Engine.ForgetProject(project))
	}
}

func requireCatchingUp(t *testing.T, node *simtest.Node, project claim.ProjectID) {
	t.Helper()
	_, err := node.ReadFile(project, "script")
	testutil.RequireErrorIs(t, errcode.CatchingUp, err)
	testutil.RequireEqual(t, apitype.StateCatchingUp, node.Engine.GetState(project))
}

func TestLostWriteIsAwaitedAlthoughALaggingKeeperIsReady(t *testing.T) {
	losses := map[string]func(*testing.T, laggingMesh){
		"wipe":          func(_ *testing.T, m laggingMesh) { m.laptop.WipeStore() },
		"store restore": func(_ *testing.T, m laggingMesh) { m.backup.RestoreStore() },
		"drop": func(t *testing.T, m laggingMesh) {
			setSubscription(t, m.laptop, "film", catalog.ModeNone)
			m.laptop.WipeStore()
			m.laptop.Start()
			setSubscription(t, m.laptop, "film", catalog.ModeKeep)
			m.laptop.Stop()
		},
	}
	for name, loseClaims := range losses {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
				m := newLaggingMesh(mesh)
				loseClaims(t, m)
				m.lagging.Start()
				mesh.Advance(5 * time.Second)
				m.laptop.Start()
				mesh.Advance(50 * time.Second)
				requireCatchingUp(t, m.laptop, m.project)
				m.holder.Start()
				m.laptop.WaitForFile(5*time.Second, m.project, "script", newText)
			})
		})
	}
}

func TestRestoreByCopyCatchesUpBeforeItAnswers(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		m := newLaggingMesh(mesh)
		m.backup.RestoreAllFiles()
		for range 2 {
			m.laptop.Restart()
			mesh.Advance(time.Minute)
			requireCatchingUp(t, m.laptop, m.project)
		}
		m.holder.Start()
		m.laptop.WaitForFile(5*time.Second, m.project, "script", newText)
	})
}

func TestCatchingUpTakesTheSlowNeighborToo(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		m := newLaggingMesh(mesh)
		m.backup.RestoreAllFiles()
		// The holder's claims reach the lagging keeper even later than the laptop.
		for destination, delay := range map[*simtest.Node]time.Duration{m.laptop: 200 * time.Millisecond, m.lagging: time.Hour} {
			mesh.SetConditions(m.holder, destination, simtest.Conditions{Delay: delay})
		}
		m.lagging.Start()
		m.holder.Start()
		mesh.Advance(5 * time.Second)
		m.laptop.Start()
		mesh.WaitUntil(10*time.Second, "the laptop answers", func() bool { return m.laptop.Engine.WaitUntilReady(t.Context(), m.project) == nil })
		actual, err := m.laptop.ReadFile(m.project, "script")
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, string(newText), string(actual))
	})
}

func damageClaim(t *testing.T, node *simtest.Node, entry namespace.Entry) {
	t.Helper()
	data, err := node.Store.Read(entry.Claim)
	testutil.RequireNoError(t, err)
	node.DamageStoredBytes(data)
	_, err = node.Store.Read(entry.Claim)
	testutil.RequireErrorIs(t, errcode.NotFound, err)
}

func TestNewKeeperCatchesUpWithASoleKeeperThatLostAClaim(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		sole, added := mesh.Nodes[0], mesh.Nodes[1]
		project := mesh.CreateProject("film", sole)
		sole.PutFile(project, "intact", oldText)
		damageClaim(t, sole, sole.PutFile(project, "damaged", newText))
		mesh.Advance(5 * time.Second)
		sole.Restart()
		added.Subscribe("film", catalog.ModeKeep)
		added.WaitForFile(90*time.Second, project, "intact", oldText)
		mesh.WaitUntilSynced(project, sole, added)
	})
}

func TestAcceptedEmptyProjectDoesNotLookCompleteToOthers(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		shelved, keeper, follower := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
		project := mesh.CreateProject("film", shelved)
		shelved.PutFile(project, "script", oldText)
		mesh.WaitUntilSynced(shelved.Catalog.ProjectID(), mesh.Nodes...)
		shelved.Stop()
		keeper.Subscribe("film", catalog.ModeKeep)
		testutil.RequireNoError(t, keeper.Engine.AcceptProject(project))
		keeper.PutFile(project, "note", newText)
		keeper.Restart()
		follower.Subscribe("film", catalog.ModeFollow)
		mesh.Advance(5 * time.Minute)
		requireCatchingUp(t, follower, project)

		// The keeper vouches for the project once it has caught up itself.
		follower.Stop()
		shelved.Start()
		keeper.WaitForFile(90*time.Second, project, "script", oldText)
		mesh.Advance(5 * time.Second)
		shelved.Stop()
		follower.Start()
		mesh.WaitUntilSynced(project, keeper, follower)
	})
}

func TestFullDiskDoesNotDownloadClaimsAgain(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, full, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		full.SetOffline(true)
		bodies := make([]claim.Body, 2000)
		for index := range bodies {
			bodies[index] = claim.Body{Project: project, Operations: []claim.Operation{{Key: claim.KeyPrefixTag + claim.Key(fmt.Sprint(index)), Value: oldText}}}
		}
		author.CommitClaims(bodies...)
		full.Disk.SetCapacity(full.Disk.CountUsedBytes() + 4<<10)
		full.SetOffline(false)
		mesh.Advance(15 * time.Second)
		firstByteCount := full.ReceivedBytes()
		mesh.Advance(30 * time.Second)
		if actual := full.ReceivedBytes() - firstByteCount; actual > 100<<10 {
			t.Fatalf("received %d bytes in 30 s on a full disk", actual)
		}
		testutil.RequireEqual(t, apitype.StateSyncing, full.Engine.GetState(project))
		full.Disk.SetCapacity(1 << 30)
		mesh.WaitUntilSynced(project, author, full)
	})
}

func TestContentOnIdleFollowersIsFound(t *testing.T) {
	const followerCount = 40
	simtest.Run(t, 1+followerCount, func(t *testing.T, mesh *simtest.Mesh) {
		keeper, followers := mesh.Nodes[0], mesh.Nodes[1:]
		project := mesh.CreateProject("film", keeper)
		getData := func(index int) []byte { return testutil.GenerateBytes(index, 100<<10) }
		for index, follower := range followers {
			follower.Subscribe("film", catalog.ModeFollow)
			entry := keeper.PutFile(project, fmt.Sprint(index), getData(index))
			mesh.WaitUntilSynced(project, keeper, follower)
			testutil.RequireNoError(t, follower.Engine.FetchTree(t.Context(), project, entry.Content.Root))
		}
		mesh.Advance(6 * time.Minute)
		keeper.WipeStore()
		keeper.Start()
		elapsed := mesh.WaitUntil(90*time.Second, "the keeper is synced", func() bool { return keeper.Engine.GetState(project) == apitype.StateSynced })
		t.Log("synced after", elapsed)
		for index := range followers {
			keeper.WaitForFile(0, project, fmt.Sprint(index), getData(index))
		}
	})
}

func TestGapIsReportedUntilTheClaimReturnsOrIsAccepted(t *testing.T) {
	for _, isAccepted := range []bool{false, true} {
		t.Run(fmt.Sprint("accepted: ", isAccepted), func(t *testing.T) {
			simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
				m := newLaggingMesh(mesh)
				m.laptop.WipeStore()
				m.lagging.Start()
				mesh.Advance(5 * time.Second)
				m.laptop.Start()
				mesh.Advance(59 * time.Second)
				requireCatchingUp(t, m.laptop, m.project)
				m.laptop.WaitForFile(5*time.Second, m.project, "script", oldText)

				// Later claims and a restart do not displace the missing one from the record.
				for index := range 10 {
					m.laptop.PutFile(m.project, fmt.Sprint(index), oldText)
				}
				m.laptop.Restart()
				m.laptop.WaitForFile(5*time.Second, m.project, "script", oldText)
				testutil.RequireEqual(t, 1, m.laptop.Engine.CountMissingClaims(m.project))
				testutil.RequireErrorIs(t, errcode.CatchingUp, m.laptop.Engine.CheckNoLostClaims(t.Context()))
				if isAccepted {
					testutil.RequireNoError(t, m.laptop.Engine.AcceptProject(m.project))
					m.laptop.Restart()
					testutil.RequireEqual(t, 0, m.laptop.Engine.CountMissingClaims(m.project))
				}
				m.holder.Start()
				m.laptop.WaitForFile(90*time.Second, m.project, "script", newText)
				testutil.RequireEqual(t, 0, m.laptop.Engine.CountMissingClaims(m.project))
				testutil.RequireNoError(t, m.laptop.Engine.CheckNoLostClaims(t.Context()))
			})
		})
	}
}

func TestSubscribersThatAllLostAClaimAnswerWithAGap(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		project := mesh.CreateProject("film")
		mesh.Nodes[0].PutFile(project, "script", oldText)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		for _, node := range mesh.Nodes {
			node.WipeStore()
		}
		for _, node := range mesh.Nodes {
			node.Start()
		}
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		for _, node := range mesh.Nodes {
			testutil.RequireEqual(t, 1, node.Engine.CountMissingClaims(project))
		}
	})
}

func TestDamagedClaimOutsideTheRecordIsAGap(t *testing.T) {
	simtest.Run(t, 1, func(t *testing.T, mesh *simtest.Mesh) {
		node, project := mesh.Nodes[0], mesh.CreateProject("film")
		damaged := node.PutFile(project, "script", oldText)
		for index := range 10 {
			node.PutFile(project, fmt.Sprint(index), newText)
		}
		incarnation := node.CatchUp.Incarnation()
		damageClaim(t, node, damaged)
		mesh.WaitUntilSynced(project, node)
		testutil.RequireEqual(t, false, node.CatchUp.Incarnation() == incarnation)
		testutil.RequireEqual(t, 1, node.Engine.CountMissingClaims(project))
	})
}

func TestNewSubscriptionIsNoLossOfClaims(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		shelved, follower := mesh.Nodes[0], mesh.Nodes[1]
		project := mesh.CreateProject("film", shelved)
		mesh.WaitUntilSynced(shelved.Catalog.ProjectID(), mesh.Nodes...)
		shelved.Stop()
		follower.Subscribe("film", catalog.ModeFollow)
		for range 2 {
			requireCatchingUp(t, follower, project)
			testutil.RequireNoError(t, follower.Engine.CheckNoLostClaims(t.Context()))
			follower.Restart()
		}
	})
}

func TestSearchForLostContentSlowsDownOnceAllWereAsked(t *testing.T) {
	const nodeCount = 20
	simtest.Run(t, nodeCount, func(t *testing.T, mesh *simtest.Mesh) {
		keeper := mesh.Nodes[0]
		project := mesh.CreateProject("film", keeper)
		for _, follower := range mesh.Nodes[1:] {
			follower.Subscribe("film", catalog.ModeFollow)
		}
		keeper.PutFile(project, "clip", testutil.GenerateBytes(1, 100<<10))
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		keeper.WipeStore()
		keeper.Start()
		mesh.Advance(6 * time.Minute)
		linkCount := keeper.LinkCount()
		mesh.Advance(30 * time.Minute)
		if actual := keeper.LinkCount() - linkCount; actual == 0 || actual > 4*nodeCount {
			t.Fatalf("the keeper opened %d links to %d followers in 30 minutes", actual, nodeCount-1)
		}
	})
}

func TestRevertedUnsubscriptionNeedsNoCatchingUp(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		node, project := mesh.Nodes[0], mesh.CreateProject("film")
		node.PutFile(project, "script", oldText)
		node.SetOffline(true)
		node.Subscribe("film", catalog.ModeNone)
		testutil.RequireErrorIs(t, errcode.NotSubscribed, node.Engine.WaitUntilReady(t.Context(), project))
		node.Subscribe("film", catalog.ModeKeep)
		node.WaitForFile(time.Second, project, "script", oldText)
	})
}

func TestPutOnARestoredStoreDoesNotOverwriteAMovedFile(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		server, laptop, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		laptop.PutFile(project, "inbox", oldText)
		backup := laptop.CreateBackup()
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		_, err := laptop.Namespace.Move(t.Context(), project, "inbox", project, "day1", namespace.MoveOptions{})
		testutil.RequireNoError(t, err)
		mesh.WaitUntilSynced(project, mesh.Nodes...)
		server.Stop()
		backup.RestoreStore()
		laptop.Start()
		laptop.PutFile(project, "inbox", newText)
		server.Start()
		server.WaitForFile(90*time.Second, project, "inbox", newText)
		server.WaitForFile(0, project, "day1", oldText)
	})
}

func TestRestoreOfAnOlderStoreAfterAnAcceptCatchesUp(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		server, laptop, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		var backups []simtest.Backup
		for index := range 3 {
			server.PutFile(project, "script", fmt.Append(nil, index))
			mesh.WaitUntilSynced(project, mesh.Nodes...)
			backups = append(backups, laptop.CreateBackup())
		}
		server.Stop()
		backups[1].RestoreStore()
		laptop.Start()
		testutil.RequireNoError(t, laptop.Engine.AcceptProject(project))
		backups[0].RestoreStore()
		laptop.Start()
		mesh.Advance(5 * time.Second)
		requireCatchingUp(t, laptop, project)
	})
}

func TestExchangeWithAnEmptySubscriberExpiresWhenTheHolderLeaves(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		oldServer, newServer, laptop := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
		project := mesh.CreateProject("film", oldServer)
		oldServer.PutFile(project, "script", oldText)
		mesh.WaitUntilSynced(oldServer.Catalog.ProjectID(), mesh.Nodes...)
		oldServer.Stop()
		newServer.Subscribe("film", catalog.ModeKeep)
		laptop.Subscribe("film", catalog.ModeKeep)
		mesh.Advance(10 * time.Second)
		laptop.SetOffline(true)
		oldServer.Start()
		newServer.WaitForFile(90*time.Second, project, "script", oldText)
		setSubscription(t, oldServer, "film", catalog.ModeNone)
		newServer.Stop()
		laptop.SetOffline(false)
		mesh.Advance(2 * time.Minute)
		requireCatchingUp(t, laptop, project)
		newServer.Start()
		laptop.WaitForFile(90*time.Second, project, "script", oldText)
	})
}
