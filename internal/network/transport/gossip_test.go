package transport

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/permanode-mesh/pmesh/internal/model/claim"
	"github.com/permanode-mesh/pmesh/internal/network/transport/addressbook"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func (p *testPeer) waitForAddress(t *testing.T, other *testPeer) {
	t.Helper()
	waitUntil(t, "an address record", func() bool { return slices.Contains(p.book.Lookup(other.self).Addresses, other.host.ListenAddress()) })
}

func TestRecordsSpreadAndSurviveRestart(t *testing.T) {
	t.Parallel()
	a, b, c := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2)
	var reported sync.Map
	a.SetReachabilityHandler(func(device claim.DeviceID) { reported.Store(device, true) })
	a.connectTo(t, b).SetGossip(true)
	b.waitForLink(t, a).SetGossip(true)
	c.connectTo(t, b).SetGossip(true)
	c.waitForAddress(t, a)
	a.waitForAddress(t, c)
	waitUntil(t, "the reachability report", func() bool {
		_, isReported := reported.Load(c.self)
		return isReported
	})

	testutil.RequireNoError(t, a.Close())
	restarted := startPeer(t, 0, func(options *Options) {
		options.Directory, options.ListenAddress = a.options.Directory, a.host.ListenAddress().String()
	})
	testutil.RequireIdentical(t, "book after a restart", string(a.book.StartExchange()), string(restarted.book.StartExchange()))
	_, err := restarted.Connect(t.Context(), c.self)
	testutil.RequireNoError(t, err)
}

func TestDeviceWithoutCacheReplacesItsOldRecord(t *testing.T) {
	t.Parallel()
	before, neighbor := startPeer(t, 0), startPeer(t, 1)
	testutil.RequireNoError(t, before.book.Publish(before.options.Key, before.location.getPublished()))
	before.connectTo(t, neighbor)
	testutil.RequireNoError(t, before.Close())
	after := startPeer(t, 0)
	after.connectTo(t, neighbor).SetGossip(true)
	neighbor.waitForAddress(t, after)
}

func TestReceivedRecordsSurviveAKillBeforeTheFirstSweep(t *testing.T) {
	t.Parallel()
	founder, first, second := startPeer(t, 0), startPeer(t, 1), startPeer(t, 2, useManualSweeps)
	var isReported atomic.Bool
	second.SetReachabilityHandler(func(device claim.DeviceID) { isReported.CompareAndSwap(false, device == first.self) })
	first.connectTo(t, founder)
	second.connectTo(t, founder).SetGossip(true)
	waitUntil(t, "the reachability report", isReported.Load)
	saved, err := addressbook.Open(second.options.Directory, addressbook.AcceptAll)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "address is saved", true, slices.Contains(saved.Lookup(first.self).Addresses, first.host.ListenAddress()))
}

func TestFailedSaveOfRecordsIsRepeated(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "absent")
	peer, other := startPeer(t, 0, useManualSweeps, func(options *Options) { options.Directory = directory }), startPeer(t, 1)
	peer.learnAddress(t, other)
	peer.saveAddresses()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(directory, 0o700), peer.Close()))
	saved, err := addressbook.Open(directory, addressbook.AcceptAll)
	testutil.RequireNoError(t, err)
	testutil.RequireIdentical(t, "saved records", 2, len(saved.ListDevices()))
}

func TestCallWaitsForAnAddressRecord(t *testing.T) {
	// With this interval only the arrival of the record can end the wait.
	caller := startPeer(t, 0, func(options *Options) { options.sweepInterval = time.Hour })
	neighbor, newcomer := startPeer(t, 1), startPeer(t, 2)
	newcomer.HandleCalls("test", func(context.Context, claim.DeviceID, []byte) ([]byte, error) { return nil, nil })
	newcomer.connectTo(t, neighbor)
	link := caller.connectTo(t, neighbor)
	time.AfterFunc(100*time.Millisecond, func() { link.SetGossip(true) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := caller.Call(ctx, newcomer.self, "test", nil)
	testutil.RequireNoError(t, err)
}
