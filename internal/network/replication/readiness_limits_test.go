package replication_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/model/catalog"
	"github.com/permanode-mesh/pmesh/internal/network/replication/simtest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestCatalogWithAGapDoesNotProveThatALostProjectHasNoSubscriber(t *testing.T) {
	simtest.Run(t, 3, func(t *testing.T, mesh *simtest.Mesh) {
		laptop, holder, lagging := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2]
		catalogID := laptop.Catalog.ProjectID()
		mesh.WaitUntilSynced(catalogID, mesh.Nodes...)
		lagging.Stop()
		project := mesh.CreateProject("film", laptop, holder)
		laptop.PutFile(project, "script", oldText)
		mesh.WaitUntilSynced(project, laptop, holder)
		holder.Stop()
		laptop.WipeStore()
		lagging.Start()
		laptop.Start()
		mesh.Advance(2 * time.Minute)
		testutil.RequireEqual(t, false, laptop.Engine.IsCatchingUp(catalogID))
		requireCatchingUp(t, laptop, project)
		holder.Start()
		laptop.WaitForFile(90*time.Second, project, "script", oldText)
	})
}

func TestNewSubscriberCatchesUpWithAFullDiskThatBecameReadyLater(t *testing.T) {
	simtest.Run(t, 4, func(_ *testing.T, mesh *simtest.Mesh) {
		author, full, subscriber, other := mesh.Nodes[0], mesh.Nodes[1], mesh.Nodes[2], mesh.Nodes[3]
		catalogID := author.Catalog.ProjectID()
		project := mesh.CreateProject("film", author, full)
		author.PutFile(project, "script", oldText)
		mesh.WaitUntilSynced(project, author, full)
		author.Stop()
		full.Stop()
		subscriber.Subscribe("film", catalog.ModeKeep)
		mesh.WaitUntilSynced(catalogID, subscriber, other)
		subscriber.Stop()
		author.Start()
		full.Start()
		mesh.WaitUntilSynced(catalogID, author, full, other)
		full.SetOffline(true)
		author.PutFile(project, "note", newText)
		full.Restart()
		full.Disk.SetInjector(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.OperationWrite && strings.HasSuffix(operation.Path, ".pack") {
				return syscall.ENOSPC
			}
			return nil
		})
		full.SetOffline(false)
		mesh.WaitUntil(2*time.Second, "the store refuses a claim", func() bool { return full.Engine.GetStoreError(project) != nil })
		author.Stop()
		subscriber.Start()
		mesh.WaitUntil(90*time.Second, "the subscriber is ready", func() bool { return subscriber.Engine.GetState(project) != apitype.StateCatchingUp })
		subscriber.WaitForFile(time.Second, project, "script", oldText)
	})
}

func TestSyncProjectDoesNotCountAnExchangeThatTheRemoteBeganBeforeTheCall(t *testing.T) {
	simtest.Run(t, 2, func(t *testing.T, mesh *simtest.Mesh) {
		author, reader, project := mesh.Nodes[0], mesh.Nodes[1], mesh.CreateProject("film")
		mesh.Advance(5 * time.Second)
		mesh.SetConditions(author, reader, simtest.Conditions{Delay: 500 * time.Millisecond})
		go func() { _ = author.Engine.SyncProject(t.Context(), project) }()
		mesh.Advance(100 * time.Millisecond)
		go func() { _ = reader.Engine.SyncProject(t.Context(), project) }() // Its exchange delays that of the next call.
		mesh.Advance(100 * time.Millisecond)
		author.PutFile(project, "script", oldText)
		mesh.Advance(100 * time.Millisecond)
		testutil.RequireNoError(t, reader.Engine.SyncProject(t.Context(), project))
		_, err := reader.ReadFile(project, "script")
		testutil.RequireNoError(t, err)
	})
}
