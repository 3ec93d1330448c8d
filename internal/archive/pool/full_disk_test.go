package pool_test

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/apitype"
	"github.com/permanode-mesh/pmesh/internal/interfaces/api/apitest"
	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// replaceDisk restarts server with an empty disk in memory.
func replaceDisk(server *apitest.Server, capacityBytes int64) (*apitest.Server, *faultfs.FS) {
	disk := faultfs.New()
	disk.SetCapacity(capacityBytes)
	server.Stop()
	server.Node.WipeStore()
	server.Node.Options.FS = disk
	server = server.Restart()
	server.SyncProjects()
	return server, disk
}

// writeUntilRefused has author save files until server, whose disk is full, cannot store their claims.
func (f *fixture) writeUntilRefused(author, server *apitest.Server) {
	f.t.Helper()
	testutil.WaitUntil(f.t, func() error {
		if author.Node.PutFile(f.project, fmt.Sprint(time.Now().UnixNano()), nil); server.Node.Replication().GetStoreError(f.project) == nil {
			return errors.New("the device still stores claims")
		}
		return nil
	})
}

func TestDeviceThatCannotStoreClaimsDoesNotCountCopies(t *testing.T) {
	f := newFixture(t)
	host, disk := replaceDisk(f.addHosts("a", ample)[0], ample)
	f.setCopies(1)
	f.writeFiles(1)
	f.waitForOwnCount(host)
	disk.SetCapacity(1)
	defer disk.SetCapacity(ample)
	f.writeUntilRefused(f.writer, host)
	f.writeFiles(1)
	testutil.RequireEqual(t, 1, len(host.Node.Pool().ListProjectsAtRisk(t.Context(), []claim.DeviceID{f.writer.Node.DeviceID()})))
	health, err := host.GetHealth(t.Context(), apitype.HealthRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, apitype.HealthUnknown, health.State)
}

func TestOtherHostsTakeTheVersionsThatAHostCannotWrite(t *testing.T) {
	f := newFixture(t)
	hosts := f.addHosts("abcd", ample)
	var disk *faultfs.FS
	hosts[0], disk = replaceDisk(hosts[0], 100*ample)
	f.waitForHosts(hosts)
	disk.SetInjector(faultfs.FailAlways(faultfs.OperationCreate, "bulk", syscall.EIO))
	for index := range 8 {
		f.writeFile(fmt.Sprint("clip", index), 8*fileSize)
	}
	f.waitForCopies(hosts[1:], 3, 3)
	f.setCopies(4)
	f.waitForHealth(f.writer, apitype.HealthShort, apitype.HealthTooFewHosts)
	testutil.WaitUntil(t, func() error {
		if status, err := hosts[0].GetStatus(t.Context()); !strings.Contains(fmt.Sprint(status.Warnings), "are failing") {
			return errors.Join(err, fmt.Errorf("expected a warning about the writes, actual %q", status.Warnings))
		}
		return nil
	})
}

func TestHostResumesADownloadWhoseRestFitsItsDisk(t *testing.T) {
	const clipSize = 16 << 20
	f := newFixture(t)
	f.setCopies(1)
	f.writeFile("clip", clipSize)
	host, disk := replaceDisk(f.addSubscriber("a", apitype.ModeFollow), 100*ample)
	// An interrupted download leaves the root and some of the chunks.
	root := f.files["clip"].Content.Root
	node, readErr := f.writer.Node.Store().Read(root.Ref)
	writer := host.Node.Content().NewWriter(f.project)
	_, err := writer.WriteFile(t.Context(), bytes.NewReader(f.content["clip"][:clipSize*3/4]))
	testutil.RequireNoError(t, errors.Join(readErr, err, writer.Flush(t.Context()),
		host.Node.Store().Write(t.Context(), store.WriteRequest{PackClass: store.PackClassBulk, Records: []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: node}}})))
	writer.Close()
	defer host.Node.Retention().ReserveTree(f.project, root)() // Otherwise the cache may free the part.
	disk.SetCapacity(disk.CountUsedBytes() + host.Node.Store().ReserveBytes() + clipSize*3/4)
	f.waitForCopies([]*apitest.Server{f.join(host, ample)}, 1, 1)
}
