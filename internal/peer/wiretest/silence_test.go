package wiretest_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/reconcile"
	"github.com/permanode-mesh/pmesh/internal/network/transport"
	"github.com/permanode-mesh/pmesh/internal/peer/wiretest"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
	"github.com/permanode-mesh/pmesh/internal/storage/store"
	"github.com/permanode-mesh/pmesh/internal/storage/tree"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// repeatMessage sends a message every 100 ms until the link closes or the test ends.
func repeatMessage(t *testing.T, link *transport.Link, class transport.Class, encode func(index uint64) []byte) {
	var sender sync.WaitGroup
	sender.Go(func() {
		for index := uint64(0); t.Context().Err() == nil && link.Err() == nil; index++ {
			link.Send(class, encode(index))
			time.Sleep(100 * time.Millisecond)
		}
	})
	t.Cleanup(sender.Wait)
}

func TestSilenceBeforeTheHandshakeClosesTheConnection(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	connection, err := net.Dial("tcp", member.Target.Transport().ListAddresses()[0])
	testutil.RequireNoError(t, err)
	defer connection.Close()
	member.RequireReplication()
	testutil.RequireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("expected the target to close the connection, but it is still open")
	}
}

func TestSilenceInAnExchangeDoesNotBlockARestartedPeer(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	member.Target.PutFile(member.Project, "file", []byte("text"))
	member.Neighbor.Stop()
	member.Target.Stop()
	member.SetHandler(wiretest.TypeExchangeStart, nil)
	exchangeCount := member.CountMessages(wiretest.TypeExchangeStart)
	member.Target.Start()
	link := member.Connect(t)
	member.WaitForMessages(wiretest.TypeExchangeStart, exchangeCount+1)
	member.Target.WaitForFile(member.Project, "file", []byte("text"))
	testutil.RequireNoError(t, link.Err())
	member.Neighbor.Start()
	member.RequireReplication()
	if testutil.IsFullSize() { // The timeout of an exchange is a minute.
		requireClosed(t, link)
	}
}

func TestAnnouncedClaimThatNeverArrivesIsGivenUp(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	member.Connect(t).Send(transport.ClassControl, wiretest.EncodeWithProject(wiretest.TypeAnnounce, member.Project, make([]byte, claim.RankSize)...))
	member.WaitForMessages(wiretest.TypeRequestClaims, 1)
	member.RequireReplication()
	waitForSynced(t, member)
}

func TestWithheldClaimIsRequestedFromAnotherHolder(t *testing.T) {
	t.Parallel()
	for _, isBusy := range []bool{false, true} {
		t.Run(fmt.Sprint("other exchanges continue: ", isBusy), func(t *testing.T) {
			t.Parallel()
			member := wiretest.NewMember(t)
			// The long name makes the neighbor announce the claim instead of pushing it.
			link, withheld := member.Connect(t), member.SignFile(strings.Repeat("x", 512<<10), tree.GetEmptyRoot())
			if isBusy {
				_, payload, err := reconcile.StartExchange(member.Target.Sets().GetContentSet(member.Project), reconcile.Options{})
				testutil.RequireNoError(t, err)
				repeatMessage(t, link, transport.ClassControl, func(index uint64) []byte {
					return wiretest.EncodeWithID(wiretest.TypeExchangeStart, 2*index+1, member.Project[:], []byte{1, 1}, payload)
				})
			}
			link.Send(transport.ClassControl, wiretest.EncodeWithProject(wiretest.TypeAnnounce, member.Project, claim.AppendRank(nil, withheld.Rank())...))
			member.WaitForMessages(wiretest.TypeRequestClaims, 1)
			testutil.RequireNoError(t, member.Neighbor.Replica().ImportClaims(t.Context(), []*claim.Claim{withheld}))
			testutil.WaitUntil(t, func() error {
				_, err := member.Target.Replica().ReadClaim(withheld.Ref)
				return err
			})
		})
	}
}

func TestSilentSourceIsReplacedAndThenDisconnected(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	member.SetHandler(wiretest.TypeWatch, offerEveryTree)
	link := member.Connect(t)
	// The small file is first, because a source that has just stalled is not asked for one without an offer.
	for _, file := range []struct {
		requestType byte
		size        int
	}{{wiretest.TypeRequestTree, 20 << 10}, {wiretest.TypeRequestBlobs, 2 << 20}} {
		requestType, size := file.requestType, file.size
		data, path := testutil.GenerateBytes(int(requestType), size), fmt.Sprint(size)
		root := tree.ComputeChunkRoot(data)
		request := store.WriteRequest{Records: []store.Record{{Kind: store.KindContent, Ref: root.Ref, Data: data}}}
		storeContent := sync.OnceFunc(func() { testutil.RequireNoError(t, member.Neighbor.Store().Write(t.Context(), request)) })
		// The target asks the sender of the claim for a small file, and any holder for a large one. A direct
		// write to the store sends no offer, so the small file must be there before the target's watch.
		if requestType == wiretest.TypeRequestTree {
			storeContent()
		}
		pushFile(member, link, path, root)
		member.WaitForMessages(requestType, 1)
		storeContent()
		member.Target.WaitForFile(member.Project, path, data)
	}
	testutil.RequireNoError(t, link.Err())
	pushFile(member, link, "nowhere", tree.Root{Size: 1 << 20})
	member.RequireReplication()
	requireClosed(t, link)
}

func TestOtherBulkMessagesDoNotHideASilentSource(t *testing.T) {
	t.Parallel()
	member := wiretest.NewMember(t)
	member.SetHandler(wiretest.TypeWatch, offerEveryTree)
	link := member.Connect(t)
	const fileCount = 200 // More than the large downloads that run at once.
	for index := range fileCount {
		pushFile(member, link, fmt.Sprint(index), tree.Root{Ref: blob.Ref{byte(index)}, Size: 100 << 10})
	}
	member.WaitForMessages(wiretest.TypeWatch, fileCount)
	member.WaitForMessages(wiretest.TypeRequestBlobs, 1)
	repeatMessage(t, link, transport.ClassBulk, func(index uint64) []byte { return wiretest.EncodeWithID(wiretest.TypeUnwatch, index) })
	member.RequireReplication()
	requireClosed(t, link)
}
