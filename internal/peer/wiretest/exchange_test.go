package wiretest_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/store/faultfs"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// A start after its refusal would leave the remote with an exchange that nothing answers or ends.
func TestExchangeThatEndsWhileQueuedIsNeverStarted(t *testing.T) {
	t.Parallel()
	member, disk := wiretest.NewMember(t), faultfs.New()
	member.Target.Stop()
	member.Target.Options.FS = disk
	member.Target.Start()
	ref := member.Target.PutFile(member.Project, "file", []byte("text")).Claim
	member.Neighbor.WaitForFile(member.Project, "file", []byte("text"))
	waitForSynced(t, member)
	member.Neighbor.Stop()

	// The handlers of one link run serially.
	refusedIDs := map[uint64]bool{}
	member.SetHandler(wiretest.TypeExchangeRefuse, func(_ *transport.Link, decoder *codec.Decoder) {
		refusedIDs[decoder.ReadUvarint()] = true
	})
	member.SetHandler(wiretest.TypeExchangeStart, func(link *transport.Link, decoder *codec.Decoder) {
		id := decoder.ReadUvarint()
		if refusedIDs[id] {
			t.Errorf("exchange %d started after its refusal", id)
		}
		link.Send(transport.ClassControl, wiretest.EncodeWithID(wiretest.TypeExchangeRefuse, id^1))
	})
	link := member.Connect(t)

	// A blocked read of a requested claim delays the later tasks of the link.
	blocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	readStarted := make(chan struct{})
	notifyRead := sync.OnceFunc(func() { close(readStarted) })
	disk.SetInjector(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.OperationRead && strings.HasSuffix(operation.Path, ".pack") {
			notifyRead()
			<-blocked.Done()
		}
		return nil
	})
	request := wiretest.EncodeWithProject(wiretest.TypeRequestClaims, member.Project, ref[:]...)
	link.Send(transport.ClassControl, request)
	<-readStarted

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireEqual(t, context.Canceled, member.Target.Replication().SyncProject(canceled, member.Project))
	refusalCount := member.CountMessages(wiretest.TypeExchangeRefuse)
	link.Send(transport.ClassControl, wiretest.EncodeWithProject(wiretest.TypeSelect, member.Project, 0))
	member.WaitForMessages(wiretest.TypeExchangeRefuse, refusalCount+1)
	unblock()
	link.Send(transport.ClassControl, request)
	member.WaitForMessages(wiretest.TypeClaims, 2)
}
